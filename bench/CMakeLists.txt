# Micro-benchmarks, each of one part of the system.
add_subdirectory(python)
add_subdirectory(resume)
add_subdirectory(roofline)
add_subdirectory(scale)
add_subdirectory(crowd)
