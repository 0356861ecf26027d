# From the bottom up. A folder includes only folders that come before it.

shardkeep_layer(base ${FMT_LIBRARIES} ${SPDLOG_LIBRARIES} Boost::headers)

shardkeep_layer(coding sk_base ${ISAL_LIBRARIES})

file(GLOB protos CONFIGURE_DEPENDS wire/*.proto)
shardkeep_layer(wire sk_base ${PROTOBUF_RUNTIME})
protobuf_generate(TARGET sk_wire PROTOS ${protos})
target_include_directories(sk_wire SYSTEM PUBLIC $<BUILD_INTERFACE:${CMAKE_CURRENT_BINARY_DIR}>)

shardkeep_layer(core/store sk_wire sk_coding)

shardkeep_layer(core/disk sk_store)

shardkeep_layer(core/flow sk_wire)

shardkeep_layer(core/catalog sk_flow)

shardkeep_layer(core/membership sk_catalog)

shardkeep_layer(core/paxos sk_flow)

shardkeep_layer(core/manifests sk_membership sk_paxos)

shardkeep_layer(core/stripe sk_flow sk_coding)

shardkeep_layer(core/placement sk_manifests)

shardkeep_layer(core/gateway sk_placement sk_paxos)

shardkeep_layer(core/session sk_paxos sk_stripe)

shardkeep_layer(core/holder sk_store sk_paxos sk_manifests)

shardkeep_layer(core/relay sk_stripe sk_membership)

shardkeep_layer(core/repair sk_holder sk_session sk_placement)

shardkeep_layer(core/epoch sk_holder sk_session)

shardkeep_layer(core/server sk_relay sk_repair sk_gateway sk_epoch sk_disk)

shardkeep_layer(io/file sk_base)

shardkeep_layer(io/crypto sk_file ${TLS_LIBRARIES})
if(IPSEC_MB)
  include(CheckLibraryExists)
  check_library_exists(${IPSEC_MB} aes_gcm_pre_128_vaes_avx512 "" IPSEC_MB_EXPORTS_VAES)
endif()
if(IPSEC_MB AND IPSEC_MB_HEADERS AND IPSEC_MB_EXPORTS_VAES)
  target_include_directories(sk_crypto SYSTEM PRIVATE ${IPSEC_MB_HEADERS})
  target_link_libraries(sk_crypto PUBLIC ${IPSEC_MB})
  target_compile_definitions(sk_crypto PRIVATE SHARDKEEP_HAS_IPSEC_MB)
endif()

shardkeep_layer(io/net sk_wire sk_crypto Threads::Threads)

shardkeep_layer(io/etcd sk_net ${NGHTTP2_LIBRARY})
protobuf_generate(TARGET sk_etcd PROTOS io/etcd/api.proto)
target_include_directories(sk_etcd SYSTEM PUBLIC $<BUILD_INTERFACE:${CMAKE_CURRENT_BINARY_DIR}>)

shardkeep_layer(io/access sk_store sk_net)

shardkeep_layer(io/drive sk_file sk_net ${ROCKSDB_LIBRARIES})

shardkeep_layer(app/client sk_session sk_net)

shardkeep_layer(io/monitor sk_repair sk_net prometheus-cpp::core)
# The status page is a part of the program.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS io/monitor/page.html)
file(READ io/monitor/page.html page)
file(CONFIGURE OUTPUT io/monitor/page.inc CONTENT "R\"page(@page@)page\"" @ONLY)

shardkeep_layer(app/daemon sk_access sk_server sk_monitor sk_net sk_etcd sk_drive)

shardkeep_layer(app/serve sk_client sk_daemon ${BOOST_CONTEXT_LIBRARY})

shardkeep_layer(app/cli sk_serve sk_client sk_daemon CLI11::CLI11 tomlplusplus::tomlplusplus)

add_executable(shardkeep-program app/cli/main.cc)
set_target_properties(shardkeep-program PROPERTIES OUTPUT_NAME shardkeep)
set_property(SOURCE app/cli/main.cc core/server/server.cc APPEND
  PROPERTY COMPILE_DEFINITIONS SHARDKEEP_VERSION="${PROJECT_VERSION}")
target_link_libraries(shardkeep-program PRIVATE sk_cli)
