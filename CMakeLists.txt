cmake_minimum_required(VERSION 3.25)
project(shardkeep VERSION 0.1.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE RelWithDebInfo CACHE STRING "" FORCE)
endif()

option(SHARDKEEP_TESTS "Build the tests, the simulator and the lab's programs" ON)

include(cmake/dependencies.cmake)
include(cmake/flags.cmake)
include(cmake/layers.cmake)

add_subdirectory(src)

if(SHARDKEEP_TESTS)
  enable_testing()
  add_subdirectory(sim)
  add_subdirectory(tools/load)
  add_subdirectory(tests)
  add_subdirectory(tools/probe)
endif()
