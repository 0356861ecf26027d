#include "shardkeep/result.h"

namespace shardkeep {

std::string_view name_of(ErrorCode code) {
  switch (code) {
    case ErrorCode::kLost:
      return "lost";
    case ErrorCode::kLostForNow:
      return "lost_for_now";
    case ErrorCode::kFenced:
      return "fenced";
    case ErrorCode::kUnavailable:
      return "unavailable";
    case ErrorCode::kInDoubt:
      return "in_doubt";
    case ErrorCode::kNotFound:
      return "not_found";
    case ErrorCode::kExists:
      return "exists";
    case ErrorCode::kFull:
      return "full";
    case ErrorCode::kInvalid:
      return "invalid";
    case ErrorCode::kDenied:
      return "denied";
    case ErrorCode::kConflict:
      return "conflict";
  }
  return "unknown";
}

}  // namespace shardkeep
