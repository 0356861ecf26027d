add_executable(shardkeep-probe probe_main.cc)
target_link_libraries(shardkeep-probe PRIVATE sk_client)

add_executable(shardkeep-arena arena_main.cc disk_reader.cc ledger.cc mapped_file.cc)
target_link_libraries(shardkeep-arena PRIVATE rig_arena sk_disk ${ROCKSDB_LIBRARIES} Boost::json)
