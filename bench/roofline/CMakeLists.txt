add_executable(shardkeep-roofline bare.cc main.cc memory.cc)
target_link_libraries(shardkeep-roofline PRIVATE sk_client sk_load_content CLI11::CLI11)

add_executable(shardkeep-bare-calls calls.cc memory.cc)
target_link_libraries(shardkeep-bare-calls PRIVATE sk_coding Threads::Threads)
