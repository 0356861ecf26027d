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
};

}  // namespace shardkeep::sim
