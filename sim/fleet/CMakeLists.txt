# The production core with sizes for bytes. stand_ins/ takes the place of coding/ and of the buffer
# pool when linking, and of store/store.h when compiling: so the store's users are compiled again.
find_package(Boost 1.81 REQUIRED COMPONENTS json)
find_library(JEMALLOC_LIBRARY jemalloc)

set(core ${PROJECT_SOURCE_DIR}/src)
file(GLOB sources CONFIGURE_DEPENDS *.cc stand_ins/*.cc
  ${core}/holder/*.cc ${core}/repair/*.cc ${core}/server/*.cc)
add_executable(shardkeep-fleet ${sources} ../etcd/key_space.cc ${PROJECT_SOURCE_DIR}/tools/load/plan.cc)
target_include_directories(shardkeep-fleet BEFORE PRIVATE stand_ins ${PROJECT_SOURCE_DIR})
target_link_libraries(shardkeep-fleet PRIVATE sk_session sk_gateway Boost::json Threads::Threads)
if(JEMALLOC_LIBRARY AND NOT SHARDKEEP_SANITIZE)
  target_link_libraries(shardkeep-fleet PRIVATE ${JEMALLOC_LIBRARY})
endif()
