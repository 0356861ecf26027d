// What the scenarios of cold votes share (R18): 14 racks with disks, so that a session has a slot
// in each, and the slack is four.
#pragma once

#include "tests/scenarios/scenario.h"
#include "wire/reply.h"

namespace shardkeep::sim {

using Nodes = std::vector<Node*>;

// The writes by which nodes put their stamps into etcd.
inline Match stamps_of(const Nodes& nodes) {
  return from(hosts_of(nodes)) & [](const Packet& packet) {
    if (packet.request) return false;
    const std::string text = packet.describe();
    return text.find(" put ") != std::string::npos && text.find("/disks/") != std::string::npos &&
           text.find("/members/") == std::string::npos;
  };
}

class Cold : public testing::Test {
 protected:
  explicit Cold(CreateOptions options = {}) : owner(s.create("a", options)) {
    EXPECT_TRUE(owner.append("first", kCritical).ok());
    s.wait(5s);
  }

  Nodes slots(size_t first, size_t count = 1) const { return {&all[first], &all[first] + count}; }
  Match to_slots(size_t first, size_t count = 1) const { return to(hosts_of(slots(first, count))); }

  // The next power cut takes these drives back to this moment, and no stamp shows that.
  void ignore_flushes(const Nodes& nodes) {
    unstamped_ = s.hold(stamps_of(nodes));
    s.wait(100ms);
    for (Node* node : nodes) node->drive().ignore_flushes_for(1h);
  }
  void cut(const Nodes& nodes, const Nodes& stay_off = {}) {
    for (Node* node : nodes) node->power_off();
    for (Node* node : nodes) node->drive().ignore_flushes_for({});
    if (unstamped_) std::exchange(unstamped_, nullptr)->drop();
    for (Node* node : nodes) {
      if (std::ranges::count(stay_off, node) == 0) node->power_on();
    }
    s.wait(3s);
  }

  wire::Reply peek(int slot) {
    Request request;
    *request.mutable_peek()->mutable_slot() = slot_ref(extent, slot);
    return ask(s.client("probe"), *all[slot], request);
  }
  int slots_with_records(uint32_t records) {
    int count = 0;
    for (int slot = 0; slot < extent.slots_size(); ++slot)
      count += all[slot]->is_up() && length_of(peek(slot).vote().mark()) == records;
    return count;
  }
  Result<Recovery> recover() {
    const Future<Recovery> recovered(s.world());
    s.client("operator").recover(kName, {}, kScriptTimeout, recovered.callback());
    return recovered.wait();
  }
  static void drop(GatePtr& gate) { std::exchange(gate, nullptr)->drop(); }

  Scenario s{{.racks = 14, .disk_bytes = 8 * kMiB}};
  ScriptedSession owner;
  const wire::Extent extent = open_extent(*s.manifest(kName));
  const Nodes all = s.holders();
  GatePtr no_roll = s.hold(requests(Request::kPrepare));

 private:
  GatePtr unstamped_;
};

}  // namespace shardkeep::sim
