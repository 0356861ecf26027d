# The production core with sizes in place of bytes. Each file in fakes/ defines all the functions
# of one source file of the core, so the linker leaves that file out of the libraries.
find_library(JEMALLOC_LIBRARY jemalloc)

file(GLOB sources CONFIGURE_DEPENDS *.cc fakes/*.cc)
add_executable(shardkeep-fleet ${sources} ${PROJECT_SOURCE_DIR}/sim/etcd/key_space.cc)
target_include_directories(shardkeep-fleet PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(shardkeep-fleet PRIVATE sk_server sk_session sk_load_traffic Threads::Threads)
if(JEMALLOC_LIBRARY AND NOT SHARDKEEP_SANITIZE)
  target_link_libraries(shardkeep-fleet PRIVATE ${JEMALLOC_LIBRARY})
endif()
