// Builds a reply from a status.
#pragma once

#include <string>
#include <utility>

#include "wire/message.pb.h"

namespace shardkeep {

// `detail` is a message for people, and must be UTF-8.
inline wire::Reply reply_of(wire::Reply::Status status, std::string detail = "") {
  wire::Reply reply;
  reply.set_status(status);
  if (!detail.empty()) reply.set_detail(std::move(detail));  // Even an empty one would allocate.
  return reply;
}

// The answer to a request that names another node or cluster (R15).
inline wire::Reply not_the_addressee() {
  return reply_of(wire::Reply::UNREACHABLE,
                  "another node has that address now, or the seeds have another cluster's id");
}

// The detail of UNAVAILABLE, for a request that a node has not even parsed.
inline constexpr const char* kNoHeapLeft =
    "this tenant's unanswered requests and unread replies take too much of this node's memory";

// Whether a node says that it has no vote in the slot, and never will again (R8).
inline bool says_gone(const wire::Reply& reply) {
  return reply.status() == wire::Reply::NO_SLOT || reply.status() == wire::Reply::WRONG_INCARNATION;
}

// Whether a request to a gateway may write to etcd, for which it has to wait its turn.
inline bool changes_a_manifest(const wire::Request& request) {
  return request.has_prepare() || request.has_create() || request.has_seal() ||
         request.has_drop() || request.has_remove() || request.has_copy_ttl() ||
         request.has_publish() || request.has_take_snapshot() || request.has_drop_snapshot();
}

}  // namespace shardkeep
