add_executable(shardkeep-codingbench main.cc)
target_link_libraries(shardkeep-codingbench PRIVATE sk_coding)
