# These make a workload's conditions. They use nothing of the system under test.
find_package(Threads REQUIRED)

add_executable(shardkeep-delay delay_main.cc)
target_link_libraries(shardkeep-delay PRIVATE Threads::Threads)

add_executable(shardkeep-spin spin_main.cc)
target_link_libraries(shardkeep-spin PRIVATE Threads::Threads)
