#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "app/cli/ask.h"
#include "app/cli/commands.h"
#include "app/client/settings.h"
#include "app/daemon/fatal_error.h"
#include "core/placement/code.h"
#include "core/placement/topology.h"
#include "core/repair/steward/safety.h"
#include "core/session/context/catalog_client.h"

namespace shardkeep::cli {
namespace {

// It leaves time for a call to etcd to fail.
constexpr Duration kLongestWaitForANode = 4s;

bool is_called(const wire::Member& member, const std::string& name) {
  return member.name() == name || member.rack() == name;
}

FatalError no_such_name() {
  return {ErrorCode::kNotFound, "no node or rack has that name; `shardkeep status` lists them"};
}

FatalError still_up(const std::string& name) {
  return {
      ErrorCode::kInvalid,
      name + " still counts as up: drain it, stop it, and give the others a few seconds to notice"};
}

// The nodes that are up, in a random order that takes one of each rack before a second of any.
std::vector<wire::Member> whom_to_ask(const wire::Members& members, Random& random) {
  std::vector<std::pair<int, wire::Member>> ranked;
  for (const auto& entry : members.entries()) {
    if (entry.up()) ranked.emplace_back(0, entry.member());
  }
  std::ranges::shuffle(ranked, random.engine());
  std::map<std::string, int> taken;
  for (auto& [rank, member] : ranked) rank = taken[member.rack()]++;
  std::ranges::stable_sort(ranked, {}, [](const auto& each) { return each.first; });
  std::vector<wire::Member> nodes;
  nodes.reserve(ranked.size());
  for (auto& [rank, member] : ranked) nodes.push_back(std::move(member));
  return nodes;
}

// The revision of what the command would change. Nothing if its member is off the list already.
std::optional<int64_t> revision_for(const wire::Steer& steer, const wire::Members& members) {
  if (!steer.has_forget()) return members.settings_revision();
  for (const auto& entry : members.entries()) {
    if (entry.member().name() != steer.forget()) continue;
    if (entry.up()) throw still_up(steer.forget());
    return entry.registered_at();
  }
  return std::nullopt;
}

// Asks one node after another, and returns the members as they are after the change. Each copy
// names the revision that it follows, so one that a frozen node carries out later changes nothing.
wire::Members send(EventLoop& loop, const ClientOptions& cluster, wire::Members members,
                   const wire::Steer& steer) {
  const Clock& clock = loop.runtime().clock;
  const Time deadline = clock.now() + cluster.timeout;
  const std::vector<wire::Member> nodes = whom_to_ask(members, loop.runtime().random);
  if (nodes.empty()) throw FatalError(ErrorCode::kUnavailable, "no node is up");
  const Duration patience = std::min<Duration>(kLongestWaitForANode, cluster.timeout / 3);
  for (auto node = nodes.begin(); node != nodes.end() && clock.now() < deadline;) {
    const std::optional<int64_t> revision = revision_for(steer, members);
    if (!revision) return members;
    wire::Request request = addressed({}, NodeId{node->node()}, ClusterId{members.cluster()});
    *request.mutable_steer() = steer;
    request.mutable_steer()->set_unless_changed_after(*revision);
    const auto reply =
        ask_all(loop, {node->address()}, request, std::min(patience, deadline - clock.now()))[0];
    if (reply.status() == wire::Reply::INVALID) throw FatalError(error_of(reply));
    if (reply.status() == wire::Reply::OK) return reply.members();
    if (reply.status() == wire::Reply::CONFLICT) members = reply.members();
    if (revision_for(steer, members) == revision) ++node;
  }
  throw FatalError(ErrorCode::kInDoubt,
                   "the change needs etcd, and may or may not have been made; try again");
}

bool is_drained(const std::string& name, const wire::Members& members) {
  return std::ranges::count(members.settings().repair().drained(), name) > 0;
}

// With too few racks for a new extent, no session can leave a drained node.
void say_when_a_drain_ends(const wire::Members& members) {
  std::set<std::string> racks;
  std::vector<const wire::Member*> all;
  for (const auto& entry : members.entries()) {
    const wire::Member& member = entry.member();
    all.push_back(&member);
    if (!is_drained(member.name(), members) && !is_drained(member.rack(), members)) {
      racks.insert(member.rack());
    }
  }
  const wire::ClusterSettings settings = settings_for_extents(members);
  const int needed = fewest_racks(settings);
  const Topology topology(all);
  const auto is_left = [&](size_t rack) { return racks.contains(topology.racks()[rack].name); };
  if (code_for_zones(settings, topology.count_by_zone(is_left))) {
    return fmt::print("draining; `shardkeep status` says when it is empty\n");
  }
  if (std::ssize(racks) >= needed) {
    return fmt::print(
        "draining, but it cannot end before you start new nodes: {}. `shardkeep undrain` cancels "
        "it\n",
        kHowZonesCount);
  }
  fmt::print(
      "draining, but it cannot end before you start new nodes: a session needs {} racks, and {} "
      "are left. `shardkeep undrain` cancels it\n",
      needed, racks.size());
}

// A node is drained by its own name or by its rack's, and `undrain` removes only one name. It must
// not remove the other, which may be there for another reason.
void check_undrained(const std::string& name, const wire::Members& before,
                     const wire::Members& after) {
  std::set<std::string> obstacles;
  bool any_takes_data = false;
  for (const auto& entry : after.entries()) {
    const wire::Member& member = entry.member();
    if (!is_called(member, name)) continue;
    const std::string& other = member.name() == name ? member.rack() : member.name();
    if (is_drained(other, after)) {
      obstacles.insert(other);
    } else {
      any_takes_data = true;
    }
  }
  if (obstacles.empty()) return;
  const std::string advice = fmt::format("still drained, until `shardkeep undrain` names it: {}",
                                         fmt::join(obstacles, ", "));
  if (any_takes_data && is_drained(name, before)) return fmt::print("{}\n", advice);
  throw FatalError(ErrorCode::kInvalid, fmt::format("no further node takes data; {}", advice));
}

}  // namespace

void run_admin(const ClientOptions& cluster, const wire::Steer& steer) {
  EventLoop loop(or_throw(find_credentials(cluster)));
  const wire::Members before = list_members(loop, cluster);
  const wire::Members after = send(loop, cluster, before, steer);
  if (steer.has_drain()) say_when_a_drain_ends(after);
  if (steer.has_undrain()) check_undrained(steer.undrain(), before, after);
}

void run_forget(const ClientOptions& cluster, const std::string& name) {
  EventLoop loop(or_throw(find_credentials(cluster)));
  const wire::Members members = list_members(loop, cluster);
  std::vector<wire::Steer> changes;
  for (const auto& entry : members.entries()) {
    const wire::Member& member = entry.member();
    if (!is_called(member, name)) continue;
    if (entry.up()) throw still_up(member.name());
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
