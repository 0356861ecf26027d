add_executable(shardkeep-many load.cc)
target_link_libraries(shardkeep-many PRIVATE sk_client)
