# The programs that tools/lab starts.
find_package(Boost 1.81 REQUIRED COMPONENTS json)

add_subdirectory(backends/local/programs)
add_subdirectory(bare)
add_subdirectory(check/programs)
add_subdirectory(compare/clients)
add_subdirectory(fleet)
add_subdirectory(loadgen)
