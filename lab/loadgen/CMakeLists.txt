# What real and simulated runs share: which calls are made, and when.
add_library(sk_load_traffic STATIC owner.cc plan.cc session_driver.cc traffic.cc)
target_link_libraries(sk_load_traffic PUBLIC sk_base Boost::json)

add_library(sk_load_content STATIC content.cc)
target_include_directories(sk_load_content PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})

add_executable(shardkeep-load buffers.cc generator.cc history.cc main.cc read_back.cc
  real_backend.cc real_session.cc standby.cc stream_reader.cc)
target_link_libraries(shardkeep-load PRIVATE sk_load_traffic sk_load_content sk_client)
