#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "app/cli/ask.h"
#include "app/cli/commands.h"
#include "app/client/settings.h"
#include "app/daemon/fatal_error.h"
#include "core/membership/tuning.h"
#include "core/placement/code.h"
#include "core/placement/topology.h"
#include "core/repair/steward/places.h"
#include "core/repair/steward/safety.h"
#include "core/repair/tuning.h"
#include "core/session/context/catalog_client.h"

namespace shardkeep::cli {
namespace {

// It leaves time for a call to etcd to fail.
constexpr Duration kLongestWaitForANode = 4s;
// How long this machine waits for a node that is to be forgotten.
constexpr Duration kWaitForASignOfLife = 500ms;

bool is_called(const wire::Member& member, const std::string& name) {
  return member.name() == name || member.rack() == name;
}

FatalError no_such_name() {
  return {ErrorCode::kNotFound, "no node or rack has that name; `shardkeep status` lists them"};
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

bool is_to_be_forgotten(const wire::Member& member, const wire::Steer& steer) {
  return member.name() == steer.forget() ||
         std::ranges::count(steer.forget_too(), member.name()) > 0;
}

std::vector<wire::Members::Entry> forgettable(const wire::Members& members) {
  std::vector<wire::Members::Entry> entries(members.entries().begin(), members.entries().end());
  entries.insert(entries.end(), members.former().begin(), members.former().end());
  return entries;
}

// The revision of what the command would change. Nothing if its members are off the list already.
std::optional<int64_t> revision_for(const wire::Steer& steer, const wire::Members& members) {
  if (!steer.has_forget()) return members.settings_revision();
  std::optional<int64_t> latest;
  for (const auto& entry : forgettable(members)) {
    if (!is_to_be_forgotten(entry.member(), steer)) continue;
    latest = std::max(latest.value_or(0), entry.registered_at());
  }
  return latest;
}

// Asks one node after another, and returns the members as they are after the change. Each copy
// names the revision that it follows, so one that a frozen node carries out later changes nothing.
wire::Members send(EventLoop& loop, const ClientOptions& cluster, wire::Members members,
                   const wire::Steer& steer) {
  const Clock& clock = loop.runtime().clock;
  const Time deadline = clock.now() + cluster.timeout;
  std::vector<wire::Member> nodes = whom_to_ask(members, loop.runtime().random);
  std::erase_if(nodes, [&](const wire::Member& node) { return is_to_be_forgotten(node, steer); });
  if (nodes.empty()) throw FatalError(ErrorCode::kUnavailable, "no node is up");
  const Duration patience = std::min<Duration>(kLongestWaitForANode, cluster.timeout / 3) +
                            (steer.has_forget() ? kLongestWaitForSignsOfLife : 0s);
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

// This machine may hear a node that the others do not, and so may clients.
void check_that_none_answers(EventLoop& loop, const wire::Members& members,
                             const wire::Steer& steer) {
  std::vector<Address> addresses;
  std::set<uint64_t> nodes;
  for (const auto& entry : forgettable(members)) {
    if (is_to_be_forgotten(entry.member(), steer)) nodes.insert(entry.member().node());
  }
  for (const auto& entry : members.entries()) {
    if (is_to_be_forgotten(entry.member(), steer)) addresses.push_back(entry.member().address());
  }
  wire::Request request = addressed({}, {}, ClusterId{members.cluster()});
  request.mutable_node_status();
  for (const wire::Reply& reply : ask_all(loop, addresses, request, kWaitForASignOfLife)) {
    const wire::Member& heard = reply.report().member();
    // Another node of that name may be waiting for this very command.
    if (!reply.has_report() || !nodes.contains(heard.node())) continue;
    throw FatalError(ErrorCode::kInvalid,
                     heard.name() + " is running: drain it, and switch it off");
  }
}

}  // namespace

void run_admin(const ClientOptions& cluster, const wire::Steer& steer) {
  EventLoop loop(or_throw(find_credentials(cluster)));
  const wire::Members before = list_members(loop, cluster);
  const wire::Members after = send(loop, cluster, before, steer);
  if (steer.has_drain()) say_when_a_drain_ends(after);
  if (steer.has_undrain()) check_undrained(steer.undrain(), before, after);
}

void run_forget(const ClientOptions& cluster, const std::vector<std::string>& names) {
  EventLoop loop(or_throw(find_credentials(cluster)));
  const wire::Members members = list_members(loop, cluster);
  std::set<std::string> nodes;
  for (const std::string& name : names) {
    bool is_known = false;
    for (const auto& entry : forgettable(members)) {
      if (!is_called(entry.member(), name)) continue;
      nodes.insert(entry.member().name());
      is_known = true;
    }
    if (!is_known) throw FatalError(ErrorCode::kNotFound, name + ": " + no_such_name().what());
  }
  wire::Steer steer;
  steer.set_forget(*nodes.begin());
  steer.mutable_forget_too()->Assign(std::next(nodes.begin()), nodes.end());
  check_that_none_answers(loop, members, steer);
  send(loop, cluster, members, steer);
  for (const std::string& node : nodes) fmt::print("{} is forgotten\n", node);
  fmt::print(stderr, "Their data is given up for good: they erase it if they start again.\n");
}

void run_ok_to_stop(const ClientOptions& cluster, const std::string& name, bool only_asks) {
  EventLoop loop(or_throw(find_credentials(cluster)));
  const wire::Members members = list_members(loop, cluster);
  const auto is_meant = [&](const auto& entry) {
    return is_called(entry.member(), name) || (!name.empty() && entry.member().zone() == name);
  };
  if (std::ranges::none_of(members.entries(), is_meant)) throw no_such_name();

  wire::Safety safety;
  const auto ask = only_asks ? repair::survey_safety : repair::ask_for_a_place;
  const Pending survey =
      ask(loop.runtime(), loop.transport(), members, name, [&](wire::Safety result) {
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
  if (only_asks) return;
  fmt::print("Stop it within {} minutes, or ask again. No other rack gets a yes meanwhile.\n",
             repair::kPlaceIsHeldFor / 1min);
}

}  // namespace shardkeep::cli
