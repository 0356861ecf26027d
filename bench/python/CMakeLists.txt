add_executable(shardkeep-batches batches.cc)
target_link_libraries(shardkeep-batches PRIVATE sk_client)

add_executable(shardkeep-reads reads.cc)
target_link_libraries(shardkeep-reads PRIVATE sk_client)

add_executable(shardkeep-commits commits.cc)
target_link_libraries(shardkeep-commits PRIVATE sk_client)
