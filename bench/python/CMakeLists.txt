add_executable(shardkeep-throughput throughput.cc)
target_link_libraries(shardkeep-throughput PRIVATE sk_client)

add_executable(shardkeep-batches batches.cc)
target_link_libraries(shardkeep-batches PRIVATE sk_client)
