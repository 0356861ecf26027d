# `make fuzz` runs them for as long as you like.
function(fuzzer name brief_runs)
  add_executable(fuzz-${name} ${name}.cc)
  target_link_libraries(fuzz-${name} PRIVATE fuzz_parts ${ARGN})
  target_link_options(fuzz-${name} PRIVATE -fsanitize=fuzzer)
  add_test(NAME Fuzz.${name}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run $<TARGET_FILE:fuzz-${name}> ${brief_runs})
  add_dependencies(fuzzers fuzz-${name})
endfunction()

add_custom_target(fuzzers)
add_library(fuzz_parts STATIC samples.cc small_cluster.cc tamper.cc tape.cc used_disk.cc)
target_link_libraries(fuzz_parts PUBLIC sim_cluster)

# Tracing comparisons is slow, and helps only where the input is parsed as it is.
foreach(parser sk_net sk_crypto)
  target_compile_options(${parser} PRIVATE -fsanitize-coverage=trace-cmp)
endforeach()

# Paths through the simulator and through generated code are not worth steering by.
foreach(scenery sim_world sim_etcd sim_cluster)
  target_compile_options(${scenery} PRIVATE -fno-sanitize=fuzzer-no-link)
endforeach()
get_target_property(generated sk_wire SOURCES)
list(FILTER generated INCLUDE REGEX "[.]pb[.]cc$")
set_source_files_properties(${generated} TARGET_DIRECTORY sk_wire
  PROPERTIES COMPILE_OPTIONS -fno-sanitize=fuzzer-no-link)

fuzzer(frames 100000 sk_net)
fuzzer(nesting 50000)
fuzzer(tokens 100000 sk_crypto)
fuzzer(handshakes 20000 sk_crypto)
fuzzer(certificates 10000 sk_crypto)
fuzzer(http 100000)
target_sources(fuzz-http PRIVATE ${PROJECT_SOURCE_DIR}/src/io/monitor/web_request.cc)
target_compile_options(fuzz-http PRIVATE -fsanitize-coverage=trace-cmp)
fuzzer(exports 100000)
target_sources(fuzz-exports PRIVATE ${PROJECT_SOURCE_DIR}/src/app/client/export_format.cc)
fuzzer(manifests 10000)
fuzzer(arena 10000)
fuzzer(index 3000)
fuzzer(drive 100 sk_drive)
fuzzer(requests 10000 sk_access)
fuzzer(replies 10000)
