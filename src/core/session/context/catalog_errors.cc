// What callers are told of a gateway's refusals. catalog_client.h declares these.
#include "core/session/context/catalog_client.h"

namespace shardkeep {

Error expired_error() {
  return {.code = ErrorCode::kNotFound,
          .message = "the session has expired: it was not used within its time to live",
          .expired = true};
}

Error no_room_yet() {
  return {ErrorCode::kUnavailable, "there is no room until idle sessions have been evicted"};
}

Error undone_end() {
  return {
      ErrorCode::kLost,
      "the session moved on after the snapshot to which etcd was rolled back, so the end of its "
      "log is unknown; open it with `salvage` to read what is left, or `shardkeep recover` it"};
}

Error error_of(const wire::Reply& reply) {
  const auto error = [&](ErrorCode code, const char* fallback) {
    return Error{code, reply.detail().empty() ? fallback : reply.detail()};
  };
  switch (reply.status()) {
    case wire::Reply::NOT_FOUND:
      if (reply.expired()) return expired_error();
      return error(ErrorCode::kNotFound, "there is no session of that name");
    case wire::Reply::EXISTS:
      return error(ErrorCode::kExists, "a session of that name exists: resume it or delete it");
    case wire::Reply::FULL:
      return error(ErrorCode::kFull, "the cluster is full: delete sessions or add nodes");
    case wire::Reply::DENIED:
      return error(ErrorCode::kDenied, "not permitted");
    case wire::Reply::INVALID:
      return error(ErrorCode::kInvalid, "the node rejected the request");
    case wire::Reply::TOO_FEW_RACKS:
      return error(ErrorCode::kUnavailable, "too few racks are up");
    default:
      return error(ErrorCode::kUnavailable, "the node gave an unexpected answer");
  }
}

}  // namespace shardkeep
