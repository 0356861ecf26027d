option(SHARDKEEP_WERROR "Treat warnings as errors" ON)
# These two find bugs in the use of memory and threads. They are off because sanitizers make a
# simulated seed some ten times slower, and fuzzing needs clang. `make test-asan`, `test-tsan` and
# `test-fuzz` turn them on. The gain was not measured, but journal/bugs/testing/bugs.md lists what
# they found.
set(SHARDKEEP_SANITIZE "" CACHE STRING "What to give to -fsanitize=")
option(SHARDKEEP_FUZZ "Build the libFuzzer targets, and no other tests; needs clang" OFF)

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
if(SHARDKEEP_WERROR)
  add_compile_options(-Werror)
endif()

# Line tables are enough for stack traces and profiles, and full symbols double the time to build.
set(CMAKE_CXX_FLAGS_RELWITHDEBINFO "-O2 -g1 -DNDEBUG")

if(SHARDKEEP_SANITIZE)
  # GCC's flow warnings are mostly wrong about instrumented code, and Asio uses fences.
  add_compile_options(-fsanitize=${SHARDKEEP_SANITIZE} -fno-sanitize-recover=all -O1
    -fno-omit-frame-pointer
    "$<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized;-Wno-array-bounds;-Wno-restrict;-Wno-tsan>")
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=${SHARDKEEP_SANITIZE})
endif()

if(SHARDKEEP_FUZZ)
  add_compile_options(-O2 -fsanitize=fuzzer-no-link
    -fno-sanitize-coverage=trace-cmp,stack-depth,indirect-calls)
endif()

if(SHARDKEEP_PORTABLE)
  add_compile_options(-include ${CMAKE_CURRENT_LIST_DIR}/old_libstdcxx.h)
endif()
