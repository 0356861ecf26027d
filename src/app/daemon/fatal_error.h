// How a command of the `shardkeep` program gives up. Nothing can be done about such an error but to
// report it, so it is thrown, and `main` prints it and turns its code into the exit code. The
// library and the core return their errors instead.
#pragma once

#include <stdexcept>

#include "shardkeep/result.h"

namespace shardkeep {

struct FatalError : std::runtime_error {
  FatalError(ErrorCode code, const std::string& message) : runtime_error(message), code(code) {}
  explicit FatalError(const Error& error) : FatalError(error.code, error.message) {}

  ErrorCode code;
};

template <typename T>
T or_throw(Result<T> result) {
  if (!result) throw FatalError(result.error());
  return *std::move(result);
}

}  // namespace shardkeep
