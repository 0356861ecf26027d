// What the measuring programs share: any failure ends the program with its message.
#pragma once

#include <cstdlib>
#include <iostream>
#include <stdexcept>
#include <string>
#include <vector>

#include "shardkeep/result.h"

namespace shardkeep::bench {

template <typename T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

inline int run_main(int argc, char** argv, void (*run)(const std::vector<std::string>& words)) {
  try {
    run({argv + 1, argv + argc});
    return EXIT_SUCCESS;
  } catch (const std::exception& failure) {
    std::cerr << argv[0] << ": " << failure.what() << std::endl;
    return EXIT_FAILURE;
  }
}

}  // namespace shardkeep::bench
