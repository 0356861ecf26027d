# For the client of Mooncake Store, whose only packaged interface is Python's.
add_library(shardkeep-content MODULE content_module.cc)
set_target_properties(shardkeep-content PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(shardkeep-content PRIVATE sk_load_content)

find_library(HIREDIS_LIBRARY hiredis)
if(HIREDIS_LIBRARY)
  add_executable(redis-load redis_client.cc redis_link.cc redis_main.cc slot_map.cc
    ../../loadgen/buffers.cc)
  target_link_libraries(redis-load PRIVATE
    sk_load_content ${HIREDIS_LIBRARY} Boost::json fmt::fmt Threads::Threads)
endif()
