find_package(Boost 1.81 REQUIRED COMPONENTS json)

add_library(sk_load_content STATIC content.cc)
target_include_directories(sk_load_content PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})

add_executable(shardkeep-load
  buffers.cc generator.cc history.cc main.cc owner.cc plan.cc read_back.cc streamer.cc tenant.cc
  traffic.cc)
target_link_libraries(shardkeep-load PRIVATE sk_load_content sk_client Boost::json)

add_executable(shardkeep-arena arena_main.cc ledger.cc mapped_file.cc)
target_link_libraries(shardkeep-arena PRIVATE sk_store Boost::json)
