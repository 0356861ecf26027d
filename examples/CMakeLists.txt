# Builds by itself, against an installed shardkeep:
#   cmake -S examples -B build-examples -DCMAKE_PREFIX_PATH=PREFIX && cmake --build build-examples
cmake_minimum_required(VERSION 3.16)
project(shardkeep_examples LANGUAGES CXX)

find_package(shardkeep 0.3 REQUIRED)

add_executable(hand_over hand_over.cc)
target_link_libraries(hand_over PRIVATE shardkeep::shardkeep)
