#include <fmt/core.h>

#include "app/cli/ask.h"
#include "app/cli/commands.h"
#include "app/client/settings.h"
#include "app/daemon/fatal_error.h"
#include "core/repair/steward/safety.h"
#include "core/session/context/catalog_client.h"

namespace shardkeep::cli {
namespace {

bool is_called(const wire::Member& member, const std::string& name) {
  return member.name() == name || member.rack() == name;
}

FatalError no_such_name() {
  return {ErrorCode::kNotFound, "no node or rack has that name; `shardkeep status` lists them"};
}

void send(EventLoop& loop, const ClientOptions& cluster, const wire::Members& members,
          const wire::Steer& steer) {
  // Ask one node at a time, because a late copy of this request could undo the operator's next one.
  wire::Request request;
  *request.mutable_steer() = steer;
  Error error{ErrorCode::kUnavailable, "no node is up"};
  int tries = 3;
  for (const auto& entry : members.entries()) {
    if (!entry.up() || tries-- <= 0) continue;
    request = addressed(request, NodeId{entry.member().node()}, ClusterId{members.cluster()});
    const auto reply = ask_all(loop, {entry.member().address()}, request, cluster.timeout / 3)[0];
    if (reply.status() == wire::Reply::INVALID) throw FatalError(error_of(reply));
    if (reply.status() == wire::Reply::OK) {
      if (steer.has_drain()) fmt::print("draining; `shardkeep status` says when it is empty\n");
      return;
    }
    error = {ErrorCode::kInDoubt,
             "the change needs etcd, and may or may not have been made; try again"};
  }
  throw FatalError(error);
}

}  // namespace

void run_admin(const ClientOptions& cluster, const wire::Steer& steer) {
  EventLoop loop(or_throw(find_credentials(cluster)));
  const wire::Members members = list_members(loop, cluster);
  send(loop, cluster, members, steer);
}

void run_forget(const ClientOptions& cluster, const std::string& name) {
  EventLoop loop(or_throw(find_credentials(cluster)));
  const wire::Members members = list_members(loop, cluster);
  std::vector<wire::Steer> changes;
  for (const auto& entry : members.entries()) {
    const wire::Member& member = entry.member();
    if (!is_called(member, name)) continue;
    if (entry.up()) {
      throw FatalError(ErrorCode::kInvalid,
                       member.name() +
                           " still counts as up: drain it, stop it, and give the "
                           "others a few seconds to notice");
    }
    changes.emplace_back().set_forget(member.name());
  }
  if (changes.empty()) throw no_such_name();
  for (const wire::Steer& change : changes) {
    send(loop, cluster, members, change);
    fmt::print("{} is forgotten\n", change.forget());
  }
}

void run_ok_to_stop(const ClientOptions& cluster, const std::string& name) {
  EventLoop loop(or_throw(find_credentials(cluster)));
  const wire::Members members = list_members(loop, cluster);
  const auto is_meant = [&](const auto& entry) { return is_called(entry.member(), name); };
  if (std::ranges::none_of(members.entries(), is_meant)) throw no_such_name();

  wire::Safety safety;
  const Pending survey = repair::survey_safety(loop.runtime(), loop.transport(), members, name,
                                               [&](wire::Safety result) {
                                                 safety = std::move(result);
                                                 loop.stop();
                                               });
  loop.run();
  if (!repair::is_safe(safety)) {
    fmt::print("{}\n", repair::why_not_safe(safety, /*with_names=*/true));
    std::fflush(stdout);
    throw FatalError(ErrorCode::kUnavailable, "it is not safe to stop " + name + " now");
  }
  fmt::print("{} may be stopped: every session that it holds is whole\n", name);
}

}  // namespace shardkeep::cli
