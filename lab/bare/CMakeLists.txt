# The yardstick of resumes. It uses nothing of the system under test.
find_package(Threads REQUIRED)

add_library(sk_bare_tcp STATIC sockets.cc)
target_include_directories(sk_bare_tcp INTERFACE ${CMAKE_CURRENT_SOURCE_DIR}/..)

add_executable(shardkeep-bare main.cc)
target_link_libraries(shardkeep-bare PRIVATE sk_bare_tcp Threads::Threads)
