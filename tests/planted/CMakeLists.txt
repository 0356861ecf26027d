# Tests of the tests. Each planted bug is a copy of one source file with one substitution, linked
# ahead of the libraries so that it takes the original's place. Nothing of this is in what ships.

# Only the tests build these, so that a substitution which no longer applies stops nothing else.
add_custom_target(planted-bugs)
add_test(NAME Planted.EveryBugStillApplies
  COMMAND ${CMAKE_COMMAND} --build ${PROJECT_BINARY_DIR} --target planted-bugs)
set_tests_properties(Planted.EveryBugStillApplies PROPERTIES
  FIXTURES_SETUP planted RUN_SERIAL ON LABELS planted)

# The scenarios are linked as their own test programs compiled them.
add_library(planted_scenarios INTERFACE)
target_sources(planted_scenarios INTERFACE
  $<TARGET_OBJECTS:scenarios_test> $<TARGET_OBJECTS:repair_test> $<TARGET_OBJECTS:flow_test>)
target_link_libraries(planted_scenarios INTERFACE ${scenario_libraries} GTest::gmock_main)
add_library(planted_campaign OBJECT EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/sim/main.cc)
target_link_libraries(planted_campaign PUBLIC sim_histories sim_disks sim_rollbacks CLI11::CLI11)

# Call this again for a bug that needs a change in a second file.
function(substitute program name file old new)
  set(bug ${CMAKE_CURRENT_BINARY_DIR}/${name})
  file(CONFIGURE OUTPUT ${bug}.old CONTENT "@old@" @ONLY)
  file(CONFIGURE OUTPUT ${bug}.new CONTENT "@new@" @ONLY)
  set(source ${PROJECT_SOURCE_DIR}/src/${file})
  set(script ${CMAKE_CURRENT_SOURCE_DIR}/substitute.cmake)
  add_custom_command(OUTPUT ${bug}.cc DEPENDS ${source} ${script} ${bug}.old ${bug}.new
    COMMAND ${CMAKE_COMMAND} -DSOURCE=${source} -DBUG=${bug} -DOUTPUT=${bug}.cc -P ${script})
  target_sources(${program} PRIVATE ${bug}.cc)
endfunction()

# `catcher` is "campaign", for its first 2,000 seeds, "histories", "disks", "heirs" or "rollbacks", for the first 400,
# or the name of a scenario.
# It may also be "wear", or "with:" and features that every seed must draw, for the first 1,000.
# A sixth argument is the text of an assertion that must stop that scenario.
function(plant name catcher file old new)
  set(program planted-${name})
  add_executable(${program} EXCLUDE_FROM_ALL)
  substitute(${program} ${name} ${file} "${old}" "${new}")
  add_dependencies(planted-bugs ${program})
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_compile_options(${program} PRIVATE -w -O1 -g0)
  target_compile_definitions(${program} PRIVATE SHARDKEEP_VERSION="${PROJECT_VERSION}")
  target_link_options(${program} PRIVATE -s)
  if(catcher STREQUAL campaign)
    target_link_libraries(${program} PRIVATE planted_campaign)
    add_test(NAME Planted.${name} COMMAND ${program} --seeds 2000 --max-failures 1)
    set(caught "seed [0-9]+ fails")
  elseif(catcher STREQUAL histories)
    target_link_libraries(${program} PRIVATE planted_campaign)
    add_test(NAME Planted.${name} COMMAND ${program} --histories --seeds 400 --max-failures 1
      --ignore status,stop,verdict)
    set(caught "seed [0-9]+ fails: (destroyed|lost|returned)")
  elseif(catcher STREQUAL wear)
    target_link_libraries(${program} PRIVATE planted_campaign)
    add_test(NAME Planted.${name} COMMAND ${program} --wear --seeds 1000 --max-failures 1)
    set(caught "seed [0-9]+ fails")
  elseif(catcher MATCHES "^(disks|heirs|rollbacks)$")
    target_link_libraries(${program} PRIVATE planted_campaign)
    add_test(NAME Planted.${name} COMMAND ${program} --${catcher} --seeds 400 --max-failures 1)
    set(caught "seed [0-9]+ fails")
  elseif(catcher MATCHES "^with:(.*)$")
    target_link_libraries(${program} PRIVATE planted_campaign)
    add_test(NAME Planted.${name} COMMAND ${program} --with ${CMAKE_MATCH_1} --without duels
      --seeds 1000 --max-failures 1)
    set(caught "seed [0-9]+ fails")
  elseif(ARGN)
    target_link_libraries(${program} PRIVATE planted_scenarios)
    # Without the shell, ctest would fail the test for its abort, whatever it has printed.
    add_test(NAME Planted.${name}
      COMMAND sh -c [["$@" || true]] - $<TARGET_FILE:${program}> --gtest_filter=*.${catcher})
    set(caught "and does not: ${ARGN}")
  else()
    target_link_libraries(${program} PRIVATE planted_scenarios)
    add_test(NAME Planted.${name} COMMAND ${program} --gtest_filter=*.${catcher})
    set(caught "FAILED  . [A-Za-z/]+.${catcher}")
  endif()
  set_tests_properties(Planted.${name} PROPERTIES
    PASS_REGULAR_EXPRESSION ${caught} FIXTURES_REQUIRED planted LABELS planted)
endfunction()

include(bugs.cmake)
