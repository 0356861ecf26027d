add_executable(shardkeep-crowd main.cc)
target_link_libraries(shardkeep-crowd PRIVATE sk_client CLI11::CLI11)
