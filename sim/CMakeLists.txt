# Makes the library `sim_<folder>` from sim/<folder>, which may use the libraries listed after it.
function(simulator_layer folder)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cc)
  add_library(sim_${folder} STATIC ${sources})
  target_include_directories(sim_${folder} PUBLIC ${PROJECT_SOURCE_DIR})
  target_link_libraries(sim_${folder} PUBLIC ${ARGN})
endfunction()

simulator_layer(world sk_wire)
simulator_layer(etcd sim_world)
simulator_layer(model fmt::fmt)
simulator_layer(cluster sim_etcd sk_server sk_session)
simulator_layer(campaign sim_cluster sim_model sk_monitor rig_arena)
simulator_layer(histories sim_campaign)
simulator_layer(disks sim_campaign)
simulator_layer(rollbacks sim_campaign)

add_executable(shardkeep-sim main.cc)
target_link_libraries(shardkeep-sim PRIVATE sim_histories sim_disks sim_rollbacks CLI11::CLI11)
# The allocator takes about a quarter of a seed's time, and jemalloc halves that.
find_library(JEMALLOC_LIBRARY jemalloc)
if(JEMALLOC_LIBRARY AND NOT SHARDKEEP_SANITIZE)
  target_link_libraries(shardkeep-sim PRIVATE ${JEMALLOC_LIBRARY})
endif()
