// How a request fails. The error is thrown, and the connection answers with its status and JSON.
#pragma once

#include <boost/json/object.hpp>
#include <exception>
#include <string>

#include "shardkeep/result.h"

namespace shardkeep::serve {

struct Refusal : std::exception {
  explicit Refusal(Error error);  // With the usual status of its code.
  Refusal(unsigned status, Error error) : status(status), error(std::move(error)) {}
  const char* what() const noexcept override { return error.message.c_str(); }

  boost::json::object json() const;

  unsigned status;
  Error error;
};

Refusal invalid(std::string message, unsigned status = 400);
// A limit of this process is reached. The request has had no effect.
Refusal overloaded(std::string message);
// The caller's generation is no longer the session's.
Refusal fenced_by(const Claim& claim);

template <typename T>
T or_refuse(Result<T> result) {
  if (!result) throw Refusal(result.error());
  return *std::move(result);
}

}  // namespace shardkeep::serve
