// Those who wait for etcd leave it the cores that it needs.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

TEST(SlowEtcd, ARoundThatHasFoundMostSlotsGoneIsNotRepeatedBeforeTheManifestIsRead) {
  Scenario s;
  ASSERT_TRUE(s.create("owner").append("a", kCritical).ok());
  s.client("owner").crash();
  std::vector<Node*> most = s.holders();
  most.resize(10);
  power_cycle(most);
  s.wait(30s);
  Host& host = s.client("next").host();
  GatePtr reloads = s.hold(requests(Request::kLookup) & from(host) & [](const Packet& packet) {
    return packet.request->lookup().linearizable();
  });
  const auto resumed = s.resume("next");
  ASSERT_TRUE(s.until_held(reloads));
  const auto promises = std::make_shared<int>();
  s.network().tap([promises, is_one = requests(Request::kPromise) & from(host)](auto& packet) {
    *promises += is_one(packet) ? 1 : 0;
  });
  s.wait(5s);
  EXPECT_EQ(*promises, 0);
  reloads.reset();
  EXPECT_EQ(resumed.outcome(), "lost");
}

}  // namespace
}  // namespace shardkeep::sim
