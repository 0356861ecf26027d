// The verdict on a block whose header is lost, while the rest of the manifest keeps changing.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

// All holders of the first extent are dead, so no later handle learns its headers.
class GapInABusySession : public testing::Test {
 protected:
  static Shape three_racks() {
    Shape shape{.racks = 3, .nodes_per_rack = 4, .limits = {.extent_records = 2}};
    shape.server.founding.set_tolerance(1);
    return shape;
  }

  void SetUp() override {
    ScriptedSession creator = s.create("creator");
    first = s.holders();
    const auto uses_the_first = [&] {
      const std::vector<Node*> open = s.holders();
      return std::ranges::find_first_of(open, first) != open.end();
    };
    // A roll would keep the steward, if that answered its probe.
    GatePtr probes = s.hold(requests(Request::kPing) & to(hosts_of(first)));
    for (int i = 0; i < 100 && uses_the_first(); ++i) {
      ASSERT_TRUE(creator.append("block").ok());
      s.wait(10ms);
    }
    ASSERT_FALSE(uses_the_first());
    probes.reset();
    for (Node* node : first) node->power_off();
    s.wait(1min);
    owner.emplace(*s.resume("owner"));
  }

  // The owner rolls about once a second, for as long as the call takes.
  template <typename T>
  std::string outcome_beside_rolls(const Future<T>& call) {
    while (!call.is_ready()) {
      EXPECT_TRUE(owner->append("more").ok());
      s.wait(500ms);
    }
    return call.outcome();
  }

  Scenario s{three_racks()};
  std::vector<Node*> first;
  std::optional<ScriptedSession> owner;
};

TEST_F(GapInABusySession, ReadsAsLostForTheOwner) {
  EXPECT_EQ(outcome_beside_rolls(owner->read(0)), "lost_for_now");
}

TEST_F(GapInABusySession, ReadsAsLostForAnObserver) {
  ScriptedSession observer = *s.open("observer");
  EXPECT_EQ(outcome_beside_rolls(observer.read(0)), "lost_for_now");
}

TEST_F(GapInABusySession, DoesNotKeepItFromBeingOpened) {
  EXPECT_EQ(outcome_beside_rolls(s.open("observer")), "ok");
}

TEST_F(GapInABusySession, ControlReadsAsLostWithoutRolls) {
  EXPECT_EQ(owner->read(0).outcome(), "lost_for_now");
  EXPECT_EQ((*s.open("observer")).read(0).outcome(), "lost_for_now");
}

TEST_F(GapInABusySession, ControlGivesABlockThatIsOverwrittenMeanwhile) {
  ScriptedSession observer = *s.open("observer");
  const Future<std::string> read = observer.read(0);
  s.wait(1s);
  ASSERT_TRUE(owner->write(0, "anew", kCritical).ok());
  EXPECT_EQ(outcome_beside_rolls(read), "ok");
}

}  // namespace
}  // namespace shardkeep::sim
