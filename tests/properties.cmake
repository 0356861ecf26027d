# ctest reads this once it has listed the tests of each program.

# Sets properties of the tests whose names match.
function(set_for_tests pattern)
  set(names ${scenarios_test_TESTS} ${bugs_test_TESTS} ${api_test_TESTS} ${repair_test_TESTS})
  list(FILTER names INCLUDE REGEX "${pattern}")
  foreach(name ${names})
    set_tests_properties(${name} PROPERTIES ${ARGN})
  endforeach()
endfunction()

# These take up to 5.5 GB, and one job is meant to have 2 GB.
set_for_tests("^(PowerFailure|CrowdOfWriters)\\." PROCESSORS 3)

# These take minutes, so they start first.
set_for_tests("^(FormerMembers|Crowd)\\." COST 300)

# The preset `asan` leaves these out, because they would take minutes there.
set_for_tests("^(PowerFailure|CrowdOfWriters|CrawlingRepair|FormerMembers)\\." LABELS unsanitized)
set_for_tests("^(FullCache|FullCluster|MovesInVain|RisingLoad|ShortFragments|Zones)\\." LABELS unsanitized)
# And these, because they fork beside other threads, which may hold a lock of the sanitizer's.
set_for_tests("^(PlacedStream.MayBeDropped|Api.AHandleThatAChild|Api.AnEmptyCallback)"
  LABELS unsanitized)
