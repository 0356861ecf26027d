# Micro-benchmarks, each of one part of the system.
include_directories(${PROJECT_SOURCE_DIR})

add_subdirectory(python)
add_subdirectory(resume)
