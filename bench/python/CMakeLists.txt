add_executable(shardkeep-batches batches.cc)
target_link_libraries(shardkeep-batches PRIVATE sk_client)
