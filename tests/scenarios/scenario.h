// What the scenarios share: a cluster of 18 racks, on which an extent has 14 slots and a majority
// is 8. Run one with SHARDKEEP_TRACE=1 to see every message.
#pragma once

#include <gmock/gmock.h>

#include "core/paxos/mark.h"
#include "sim/cluster/script.h"
#include "wire/extent.h"

namespace shardkeep::sim {

using testing::ElementsAre;
using wire::Request;

inline const std::string kName = "session";
inline const WriteOptions kCritical{.critical = true};

// Its owner rolls as soon as an extent has that many records.
inline Shape with_extents_of(uint32_t records) { return {.limits = {.extent_records = records}}; }

inline Match marks_that(std::function<bool(const wire::Mark&)> test) {
  return requests(Request::kAccept) & [test = std::move(test)](const Packet& packet) {
    return test(packet.request->accept().mark());
  };
}

inline Match closed_marks() { return marks_that(&wire::Mark::closed); }

inline Match marks_of_length(uint32_t records) {
  return marks_that([records](const wire::Mark& mark) { return length_of(mark) == records; });
}

class Scenario : public Cluster {
 public:
  using Cluster::Cluster;

  ScriptedSession create(const std::string& host, CreateOptions options = {}) {
    return *ScriptedSession::create(client(host), kName, options);
  }
  Future<ScriptedSession> resume(const std::string& host) {
    return ScriptedSession::resume(client(host), kName);
  }
  Future<ScriptedSession> open(const std::string& host) {
    return ScriptedSession::open(client(host), kName);
  }

  // Of the open extent.
  std::vector<Node*> holders() { return holders_of(*this, kName); }
  std::vector<Host*> slots(size_t first, size_t count) { return hosts_of(holders(), first, count); }
  uint64_t position() const { return open_extent(manifest(kName).value()).position(); }

  void wait(Duration span) { world().run_for(span); }
  [[nodiscard]] bool until_rolled_to(uint64_t wanted) {
    return world().run_until([&] { return position() >= wanted; });
  }
  [[nodiscard]] bool until_held(const GatePtr& gate) {
    return world().run_until([&] { return !gate->held().empty(); });
  }

  [[nodiscard]] GatePtr hold(Match match) { return network().hold(std::move(match)); }
  // Until the result is destroyed, a look-up that may be stale finds the manifest as it is now.
  [[nodiscard]] std::vector<Pending> freeze_copies_of_the_manifest() {
    std::vector<Pending> holds;
    for (int member = 0; member < etcd().size(); ++member) {
      holds.push_back(etcd().hold_back_copy(member));
    }
    return holds;
  }
  void stop_etcd() {
    for (int member = 0; member < etcd().size(); ++member) etcd().freeze(member);
  }
  void thaw_etcd() {
    for (int member = 0; member < etcd().size(); ++member) etcd().thaw(member);
  }
};

[[nodiscard]] inline bool forget_all_that_are_down(Scenario& s) {
  std::vector<Node*> down;
  for (Node& node : s.nodes()) {
    if (!node.is_up()) down.push_back(&node);
  }
  return forget(s, down);
}

// Asks for a successor to the session's first extent, on other nodes than `avoided`.
inline Request prepare_successor(Scenario& s, const std::vector<Node*>& avoided, int known = 0) {
  Request request;
  wire::Prepare& prepare = *request.mutable_prepare();
  prepare.set_session(kName);
  prepare.set_session_id(s.manifest(kName)->id());
  prepare.set_position(1);
  prepare.set_known_successors(known);
  for (Node* node : avoided) prepare.add_avoid(raw(node->id()));
  return request;
}

struct ResumeCost {
  int round_trips = 0;
  size_t listing_bytes = 0;
};

// What a cold client waits for until it asks for a fragment. All replies are let through together,
// once the others have had time to come and long before any timeout.
inline ResumeCost cost_of_the_first_get(Scenario& s) {
  s.network().conditions().delay = 1us;
  Client& client = s.client("cold");
  const GatePtr replies = s.hold(to(client.host()));
  const GatePtr gets = s.hold(requests(Request::kGet) & from(client.host()));
  client.resume(kName, kScriptTimeout, [](const Result<HandlePtr>& resumed) {
    Handle& handle = **resumed;
    handle.next(handle.open_stream(Blocks::kCritical, {}), kScriptTimeout, [](const auto&) {});
  });
  ResumeCost cost;
  for (s.wait(1ms); gets->held().empty() && cost.round_trips < 20; s.wait(1ms)) {
    ++cost.round_trips;
    for (const PacketPtr& packet : replies->held()) {
      if (packet->reply) cost.listing_bytes += packet->reply->listing().ByteSizeLong();
    }
    replies->release();
  }
  client.crash();
  return cost;
}

}  // namespace shardkeep::sim
