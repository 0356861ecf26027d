# The production core with sizes in place of bytes. Each file in fakes/ defines all the functions
# of one source file of the core, so the linker leaves that file out of the libraries.
find_library(JEMALLOC_LIBRARY jemalloc)

# Virtual time, the network and processes, which tests/fleet checks by themselves.
set(world connections.cc cpu.cc engine.cc network.cc process.cc slow_start.cc)
add_library(fleet_world STATIC ${world} ${PROJECT_SOURCE_DIR}/src/io/net/scheduler.cc)
target_include_directories(fleet_world PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(fleet_world PUBLIC sk_wire Threads::Threads)

file(GLOB sources RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CONFIGURE_DEPENDS *.cc fakes/*.cc)
list(REMOVE_ITEM sources ${world})
add_executable(shardkeep-fleet ${sources} ${PROJECT_SOURCE_DIR}/sim/etcd/key_space.cc)
target_link_libraries(shardkeep-fleet PRIVATE fleet_world sk_server sk_session sk_load_traffic)
if(JEMALLOC_LIBRARY AND NOT SHARDKEEP_SANITIZE)
  target_link_libraries(shardkeep-fleet PRIVATE ${JEMALLOC_LIBRARY})
endif()
