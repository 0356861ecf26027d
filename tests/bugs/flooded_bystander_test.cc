// H506: two racks are dead, and readers flood the slow link of a third. A client that reads little
// waits behind them, and gives the holder up although it is sending all the time.
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

class FloodedBystander : public testing::Test {
 protected:
  static constexpr size_t kBytesPerS = 100'000 / 8;

  // It may time out, but the holder is not silent.
  void expect_no_loss_beside(int flooders) {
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
    EXPECT_THAT(outcome, testing::AnyOf("ok", "unavailable"));

    slow.out.set_rate(100'000 * kBytesPerS);
    s.wait(10min);
    EXPECT_EQ(*owner.read(1), "small");
  }
};

TEST_F(FloodedBystander, IsNotToldOfALossWhileTheHolderSendsToOthers) {
  KNOWN_BUG("H506", "outcome.*Actual: \"lost_for_now\"");
  expect_no_loss_beside(16);
}

TEST_F(FloodedBystander, ControlWithoutOtherReaders) { expect_no_loss_beside(0); }

}  // namespace
}  // namespace shardkeep::sim
