#include "app/cli/admin.h"

#include <fmt/core.h>

#include "app/cli/ask.h"
#include "app/client/credentials.h"
#include "app/client/seeds.h"
#include "core/repair/steward/safety.h"
#include "core/session/context/catalog_client.h"

namespace shardkeep::cli {
namespace {

bool is_called(const wire::Member& member, const std::string& name) {
  return member.name() == name || member.rack() == name;
}

Error no_such_name() {
  return {ErrorCode::kNotFound, "no node or rack has that name; `shardkeep status` lists them"};
}

Result<wire::Members> list_members(EventLoop& loop, const ClientOptions& cluster) {
  const auto seeds = find_seeds(cluster.seeds);
  if (!seeds) return seeds.error();
  wire::Request request;
  request.mutable_list_members();
  const auto reply = ask_any(loop, *seeds, request, cluster.timeout);
  if (!reply) return reply.error();
  return reply->members();
}

Status send(EventLoop& loop, const ClientOptions& cluster, const wire::Members& members,
            const wire::Steer& steer) {
  // Ask one node at a time, because a late copy of this request could undo the operator's next one.
  wire::Request request;
  *request.mutable_steer() = steer;
  Error error{ErrorCode::kUnavailable, "no node is up"};
  int tries = 3;
  for (const auto& entry : members.entries()) {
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

}  // namespace

Status run_admin(const ClientOptions& cluster, const wire::Steer& steer) {
  const auto credentials = find_credentials(cluster);
  if (!credentials) return credentials.error();
  EventLoop loop(*credentials);
  const auto members = list_members(loop, cluster);
  return members ? send(loop, cluster, *members, steer) : members.error();
}

Status run_forget(const ClientOptions& cluster, const std::string& name) {
  const auto credentials = find_credentials(cluster);
  if (!credentials) return credentials.error();
  EventLoop loop(*credentials);
  const auto members = list_members(loop, cluster);
  if (!members) return members.error();
  std::vector<wire::Steer> changes;
  for (const auto& entry : members->entries()) {
    const wire::Member& member = entry.member();
    if (!is_called(member, name)) continue;
    if (entry.up()) {
      return Error{ErrorCode::kInvalid, member.name() +
                                            " still counts as up: drain it, stop it, and give the "
                                            "others a few seconds to notice"};
    }
    changes.emplace_back().set_forget(member.name());
  }
  if (changes.empty()) return no_such_name();
  for (const wire::Steer& change : changes) {
    if (auto sent = send(loop, cluster, *members, change); !sent) return sent;
    fmt::print("{} is forgotten\n", change.forget());
  }
  return Ok{};
}

Status run_ok_to_stop(const ClientOptions& cluster, const std::string& name) {
  const auto credentials = find_credentials(cluster);
  if (!credentials) return credentials.error();
  EventLoop loop(*credentials);
  const auto members = list_members(loop, cluster);
  if (!members) return members.error();
  const auto is_meant = [&](const auto& entry) { return is_called(entry.member(), name); };
  if (std::ranges::none_of(members->entries(), is_meant)) return no_such_name();

  wire::Safety safety;
  const Pending survey = repair::survey_safety(loop.runtime(), loop.transport(), *members, name,
                                               [&](wire::Safety result) {
                                                 safety = std::move(result);
                                                 loop.stop();
                                               });
  loop.run();
  if (!repair::is_safe(safety)) {
    fmt::print("{}\n", repair::why_not_safe(safety, /*with_names=*/true));
    std::fflush(stdout);
    return Error{ErrorCode::kUnavailable, "it is not safe to stop " + name + " now"};
  }
  fmt::print("{} may be stopped: every session that it holds is whole\n", name);
  return Ok{};
}

}  // namespace shardkeep::cli
