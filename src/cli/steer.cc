#include "cli/steer.h"

#include <fmt/core.h>

#include "cli/ask.h"
#include "client/seeds.h"
#include "session/directory.h"

namespace shardkeep::cli {

Status run_steer(const ClientOptions& cluster, const wire::Steer& steer) {
  const auto seeds = find_seeds(cluster.seeds);
  if (!seeds) return seeds.error();
  EventLoop loop;
  wire::Request request;
  request.mutable_list_members();
  const auto members = ask_any(loop, *seeds, request, cluster.timeout);
  if (!members) return members.error();

  // One node at a time: a late copy of this order could undo the operator's next one.
  *request.mutable_steer() = steer;
  Error error{ErrorCode::kUnavailable, "no node is up"};
  int tries = 3;
  for (const auto& entry : members->members().entries()) {
    if (!entry.up() || tries-- <= 0) continue;
    const auto reply = ask_all(loop, {entry.member().address()}, request, cluster.timeout / 3)[0];
    if (reply.status() == wire::Reply::INVALID) return error_of(reply);
    if (reply.status() == wire::Reply::OK) {
      if (steer.has_drain()) fmt::print("draining; `shardkeep status` says when it is empty\n");
      return Ok{};
    }
    error = {ErrorCode::kInDoubt,
             "the change needs etcd, and may or may not have been made; try again"};
  }
  return error;
}

}  // namespace shardkeep::cli
