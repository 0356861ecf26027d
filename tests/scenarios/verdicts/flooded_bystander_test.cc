// H506: two racks are dead, and readers flood the slow link of a third. A client that reads little
// waits behind them, and must not give up a holder that is sending all the time (R11).
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

class FloodedBystander : public testing::Test {
 protected:
  static constexpr size_t kBytesPerS = 100'000 / 8;

  void expect_beside(int flooders, const testing::Matcher<std::string>& expected) {
    Scenario s({.racks = 14, .arena_bytes = 4 * kMiB});
    ScriptedSession owner = s.create("a");
    ASSERT_TRUE(owner.append(std::string(kMiB, 'x')).ok() && owner.append("small").ok());
    const std::vector<Node*> holders = s.holders();
    std::vector<ScriptedSession> crowd;
    for (int i = 0; i < flooders; ++i) crowd.push_back(*s.open("flooder" + std::to_string(i)));
    const GatePtr no_repair = s.hold(requests(Request::kRebuild));
    for (const int slot : {0, 1}) holders[slot]->power_off();
    s.wait(20s);

    Host& slow = holders[2]->host();
    slow.out.set_rate(kBytesPerS);
    const auto replies_sent = std::make_shared<int>(0);
    s.network().tap([replies_sent, is_sent = replies(Request::kGet) & from(slow)](
                        const Packet& packet) { *replies_sent += is_sent(packet); });
    for (ScriptedSession& flooder : crowd) flooder.read(0);
    s.wait(1s);
    const std::string outcome = owner.read(1).outcome();
    EXPECT_GE(*replies_sent, flooders > 0 ? 2 : 1);
    EXPECT_THAT(outcome, expected);

    slow.out.set_rate(100'000 * kBytesPerS);
    s.wait(10min);
    EXPECT_EQ(*owner.read(1), "small");
  }
};

// It may time out, but the holder is not silent.
TEST_F(FloodedBystander, IsNotToldOfALossWhileTheHolderSendsToOthers) {
  expect_beside(16, testing::AnyOf("ok", "unavailable"));
}

TEST_F(FloodedBystander, KeepsItsPlaceInAQueueThatIsShorterThanItsTimeout) {
  for (const int flooders : {1, 2}) expect_beside(flooders, "ok");
}

TEST_F(FloodedBystander, ControlWithoutOtherReaders) { expect_beside(0, "ok"); }

}  // namespace
}  // namespace shardkeep::sim
