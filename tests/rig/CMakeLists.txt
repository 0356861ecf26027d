add_library(rig STATIC cluster.cc)
target_include_directories(rig PUBLIC ${PROJECT_SOURCE_DIR})
target_compile_definitions(rig PRIVATE SHARDKEEP_PROGRAM="$<TARGET_FILE:shardkeep-program>")
target_link_libraries(rig PUBLIC sk_cli)
add_dependencies(rig shardkeep-program)

add_library(rig_etcd STATIC real_etcd.cc)
target_include_directories(rig_etcd PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(rig_etcd PUBLIC sk_etcd sk_net)

add_library(rig_arena STATIC arena.cc)
target_include_directories(rig_arena PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(rig_arena PUBLIC sk_store)
