add_library(sk_load_content STATIC content.cc)
target_include_directories(sk_load_content PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})

add_executable(shardkeep-load
  buffers.cc generator.cc history.cc main.cc owner.cc plan.cc read_back.cc streamer.cc tenant.cc
  traffic.cc)
target_link_libraries(shardkeep-load PRIVATE sk_load_content sk_client Boost::json)
