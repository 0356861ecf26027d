# From the bottom up. A folder includes only folders that come before it.

shardkeep_layer(base fmt::fmt spdlog::spdlog Boost::headers)

shardkeep_layer(coding sk_base ${ISAL_LIBRARY})

file(GLOB protos CONFIGURE_DEPENDS wire/*.proto)
shardkeep_layer(wire sk_base protobuf::libprotobuf)
protobuf_generate(TARGET sk_wire PROTOS ${protos})
target_include_directories(sk_wire SYSTEM PUBLIC $<BUILD_INTERFACE:${CMAKE_CURRENT_BINARY_DIR}>)

shardkeep_layer(store sk_wire sk_coding)

shardkeep_layer(catalog sk_wire)

shardkeep_layer(peers sk_wire)

shardkeep_layer(mark sk_peers)

shardkeep_layer(stripe sk_peers sk_coding)

shardkeep_layer(placement sk_catalog)

shardkeep_layer(gateway sk_placement sk_mark)

shardkeep_layer(session sk_mark sk_stripe)

shardkeep_layer(holder sk_store sk_mark sk_catalog)

shardkeep_layer(repair sk_holder sk_session sk_placement)

shardkeep_layer(server sk_repair sk_gateway)

shardkeep_layer(trust sk_base OpenSSL::SSL)

shardkeep_layer(net sk_wire sk_trust Threads::Threads)

shardkeep_layer(etcd sk_trust protobuf::libprotobuf Threads::Threads ${NGHTTP2_LIBRARY})
protobuf_generate(TARGET sk_etcd PROTOS etcd/api.proto)
target_include_directories(sk_etcd SYSTEM PUBLIC $<BUILD_INTERFACE:${CMAKE_CURRENT_BINARY_DIR}>)

shardkeep_layer(access sk_store sk_net)

shardkeep_layer(client sk_session sk_net)

shardkeep_layer(monitor sk_placement sk_net prometheus-cpp::core)
# The status page is a part of the program.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS monitor/page.html)
file(READ monitor/page.html page)
file(CONFIGURE OUTPUT monitor/page.inc CONTENT "R\"page(@page@)page\"" @ONLY)

shardkeep_layer(node sk_access sk_server sk_monitor sk_net sk_etcd)

shardkeep_layer(cli sk_client sk_node CLI11::CLI11 tomlplusplus::tomlplusplus)

add_executable(shardkeep-program cli/main.cc)
set_target_properties(shardkeep-program PROPERTIES OUTPUT_NAME shardkeep)
target_compile_definitions(shardkeep-program PRIVATE SHARDKEEP_VERSION="${PROJECT_VERSION}")
target_link_libraries(shardkeep-program PRIVATE sk_cli)
