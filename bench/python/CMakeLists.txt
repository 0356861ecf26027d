add_executable(shardkeep-throughput throughput.cc)
target_link_libraries(shardkeep-throughput PRIVATE sk_client)
