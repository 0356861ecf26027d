add_executable(shardkeep-probe main.cc)
target_link_libraries(shardkeep-probe PRIVATE sk_client)
