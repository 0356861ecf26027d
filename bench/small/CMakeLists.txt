add_executable(shardkeep-smallbench main.cc)
target_link_libraries(shardkeep-smallbench PRIVATE sk_client)
