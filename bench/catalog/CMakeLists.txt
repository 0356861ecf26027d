add_executable(shardkeep-catalogbench main.cc fleet.cc sessions.cc)
target_link_libraries(shardkeep-catalogbench PRIVATE rig_etcd sk_catalog CLI11::CLI11)
