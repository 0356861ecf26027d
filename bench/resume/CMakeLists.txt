add_executable(shardkeep-resumebench bare_tcp.cc main.cc)
target_link_libraries(shardkeep-resumebench PRIVATE sk_bare_tcp sk_client sk_load_content)
