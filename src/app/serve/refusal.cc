#include "app/serve/refusal.h"

#include <boost/json/array.hpp>

#include "app/serve/descriptions.h"

namespace shardkeep::serve {
namespace {

unsigned status_of(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalid:
      return 400;
    case ErrorCode::kDenied:
      return 403;
    case ErrorCode::kNotFound:
      return 404;
    case ErrorCode::kExists:
    case ErrorCode::kConflict:
      return 409;
    case ErrorCode::kLost:
      return 410;
    case ErrorCode::kFenced:
      return 412;
    case ErrorCode::kLostForNow:
    case ErrorCode::kUnavailable:
      return 503;
    case ErrorCode::kInDoubt:
      return 504;
    case ErrorCode::kFull:
      return 507;
  }
  return 500;
}

}  // namespace

Refusal::Refusal(Error error) : status(status_of(error.code)), error(std::move(error)) {}

boost::json::object Refusal::json() const {
  boost::json::object json = error.claim ? described(*error.claim) : boost::json::object();
  json["error"] = name_of(error.code);
  json["message"] = error.message;
  if (error.overloaded) json["overloaded"] = true;
  if (error.expired) json["expired"] = true;
  if (error.is_loss()) {
    json["lost_blocks"] = boost::json::array(error.lost_blocks.begin(), error.lost_blocks.end());
  }
  return json;
}

Refusal invalid(std::string message, unsigned status) {
  return {status, {ErrorCode::kInvalid, std::move(message)}};
}

Refusal overloaded(std::string message) {
  return Refusal(
      {.code = ErrorCode::kUnavailable, .message = std::move(message), .overloaded = true});
}

Refusal fenced_by(const Claim& claim) {
  return Refusal({.code = ErrorCode::kFenced,
                  .message = "the session has another generation",
                  .claim = std::make_shared<Claim>(claim)});
}

}  // namespace shardkeep::serve
