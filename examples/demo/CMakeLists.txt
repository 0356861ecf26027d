add_executable(shardkeep-demo main.cc)
target_link_libraries(shardkeep-demo PRIVATE rig)
