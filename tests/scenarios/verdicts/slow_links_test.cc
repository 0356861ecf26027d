// A slow, paused or broken link causes delays or errors, but no final verdict.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

using testing::AnyOf;

// guarantees.md: "A partition or a slow link causes delays or errors, but no wrong answer."
// Two racks are lost, which bulk blocks tolerate. A third holder sends at its link's full rate all
// the time, but its replies queue, so each reader and the gossip see seconds of silence.
TEST(SlowLink, AHolderThatIsBusySendingIsNotGivenUpForDead) {
  Scenario s({.racks = 14, .arena_bytes = 8 * kMiB});
  ScriptedSession a = s.create("a");
  for (int i = 0; i < 8; ++i) ASSERT_TRUE(a.append(std::string(512 * kKiB, 'x')).ok());
  s.wait(5s);
  std::vector<ScriptedSession> readers;
  for (int i = 0; i < 64; ++i) readers.push_back(*s.open("reader-" + std::to_string(i)));
  const auto holders = s.holders();
  holders[0]->power_off();
  holders[1]->power_off();
  holders[2]->host().out.set_rate(10'000'000 / 8);  // As in workloads/storm-late.toml.

  std::vector<Future<std::string>> reads;
  for (ScriptedSession& reader : readers) {
    for (int i = 0; i < 8; ++i) reads.push_back(reader.read(i));
  }
  // The queue holds over 30 s. A reader at its end gets no byte in time, and may be told so early.
  std::map<std::string, int> outcomes;
  for (const auto& read : reads) ++outcomes[read.outcome()];
  EXPECT_EQ(outcomes["lost"], 0);
  EXPECT_GE(outcomes["ok"], 160) << "about 175 succeed if no reader ever gives up";
  s.wait(2min);
  for (ScriptedSession& reader : readers) EXPECT_EQ(reader.read(0).outcome(), "ok");
}

// Two racks are dead, and a third holder's link delivers nothing to anybody for a while.
class PausedLink : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(a.append("a0").ok());
    holders = s.holders();
    holders[0]->power_off();
    holders[1]->power_off();
  }

  std::string read_across_a_pause_of(Duration pause) {
    GatePtr queue = s.hold(from(holders[2]->host()));
    const Future<std::string> read = a.read(0);
    s.wait(pause);
    queue.reset();
    return read.outcome();
  }

  Scenario s{{.racks = 14}};
  ScriptedSession a = s.create("a");
  std::vector<Node*> holders;
};

TEST_F(PausedLink, IsNotCalledLostInAFirstPauseOfEightSeconds) {
  EXPECT_THAT(read_across_a_pause_of(8s), AnyOf("ok", "lost_for_now"));
  EXPECT_THAT(a.blocks(), ElementsAre("a0"));
}

TEST_F(PausedLink, ControlIsReadAcrossAPauseOfFourSeconds) {
  EXPECT_EQ(read_across_a_pause_of(4s), "ok");
}

// For those eight seconds everybody else sees the same as above, and here the verdict is due.
TEST_F(PausedLink, ControlADeadHolderIsGivenUpWithinEightSeconds) {
  const GatePtr dead = s.hold(from(holders[2]->host()));
  const Future<std::string> read = a.read(0);
  s.wait(8s);
  EXPECT_TRUE(read.is_ready());
  EXPECT_EQ(read.outcome(), "lost_for_now");
}

// One of three racks, with a client in it, reaches no other.
class RackWithoutUplink : public testing::Test {
 protected:
  static Shape three_racks() {
    Shape shape{.racks = 3};
    shape.server.founding.set_tolerance(1);
    return shape;
  }

  void SetUp() override {
    ASSERT_TRUE(s.create("owner").append("a0").ok());
    holders = s.holders();
    inside = {&holders[0]->host(), &s.client("inside").host()};
    outside = {&holders[1]->host(), &holders[2]->host()};
  }

  std::string open_with_etcd_among(std::vector<Host*>& side) {
    for (int member = 0; member < s.etcd().size(); ++member) side.push_back(&s.etcd().host(member));
    const GatePtr cut = s.hold((from(inside) & to(outside)) | (from(outside) & to(inside)));
    return s.open("inside").outcome();
  }

  Scenario s{three_racks()};
  std::vector<Node*> holders;
  std::vector<Host*> inside;
  std::vector<Host*> outside;
};

TEST_F(RackWithoutUplink, ReportsNoFinalLossThoughItHoldsEtcd) {
  EXPECT_EQ(open_with_etcd_among(inside), "lost_for_now");
  s.wait(1s);
  EXPECT_THAT((*s.open("inside")).blocks(), ElementsAre("a0"));
}

TEST_F(RackWithoutUplink, ControlSaysUnavailableIfEtcdIsElsewhere) {
  EXPECT_EQ(open_with_etcd_among(outside), "unavailable");
}

// The rack sees the same as when it is cut off, and here the verdict is due.
TEST_F(RackWithoutUplink, ControlSaysLostForNowIfTheOthersAreDead) {
  holders[1]->power_off();
  holders[2]->power_off();
  EXPECT_EQ(open_with_etcd_among(inside), "lost_for_now");
}

}  // namespace
}  // namespace shardkeep::sim
