# The production core with sizes for bytes. fakes/ takes the place of coding/ and of the buffer
# pool when linking, and of store/store.h when compiling: so the store's users are compiled again.
find_library(JEMALLOC_LIBRARY jemalloc)

set(core ${PROJECT_SOURCE_DIR}/src)
file(GLOB sources CONFIGURE_DEPENDS *.cc fakes/*.cc
  ${core}/holder/*.cc ${core}/repair/*.cc ${core}/server/*.cc)
add_executable(shardkeep-fleet ${sources} ../loadgen/plan.cc
  ${PROJECT_SOURCE_DIR}/sim/etcd/key_space.cc)
target_include_directories(shardkeep-fleet BEFORE PRIVATE fakes ${PROJECT_SOURCE_DIR})
target_link_libraries(shardkeep-fleet PRIVATE sk_session sk_gateway Boost::json Threads::Threads)
if(JEMALLOC_LIBRARY AND NOT SHARDKEEP_SANITIZE)
  target_link_libraries(shardkeep-fleet PRIVATE ${JEMALLOC_LIBRARY})
endif()
