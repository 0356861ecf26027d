add_executable(shardkeep-wirebench main.cc)
target_link_libraries(shardkeep-wirebench PRIVATE sk_net)
