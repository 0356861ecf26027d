// What `shardkeep status` says about lost sessions and blocks.
#include "core/repair/steward/safety.h"
#include "tests/scenarios/procedures.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

using testing::HasSubstr;
using testing::Not;
using Texts = std::vector<std::string>;

// After a rollback, a manifest may name only nodes that have long since freed the session. They are
// up and in the same incarnation, and yet none is its steward.
TEST(Status, NamesTheSessionsThatARollbackOfEtcdHasLost) {
  Scenario s({.racks = 14, .nodes_per_rack = 8, .limits = {.extent_records = 4}});
  std::map<std::string, ScriptedSession> sessions;
  for (int i = 0; i < 20; ++i) {
    const std::string name = "s" + std::to_string(i);
    ASSERT_TRUE(sessions.emplace(name, *ScriptedSession::create(s.client("a"), name))
                    .first->second.append("0")
                    .ok());
  }
  const Revision backup = s.etcd().keys().revision();
  for (int version = 1; version < 12; ++version) {
    for (auto& [name, session] : sessions)
      ASSERT_TRUE(session.write(0, std::to_string(version)).ok());
  }
  for (int i = 0; i < 10; ++i)
    ASSERT_TRUE(ScriptedSession::remove(s.client("a"), "s" + std::to_string(i)).ok());
  s.wait(30s);
  const epoch::Acceptance acceptance = go_through_a_rollback(s, backup);
  s.wait(3min);
  size_t lost = 0;
  for (const auto& [name, old] : sessions) {
    const Future<ScriptedSession> resumed = ScriptedSession::resume(s.client("b"), name);
    lost += !resumed.ok() || std::ranges::count((*resumed).blocks(), "<lost>") > 0;
    EXPECT_EQ(acceptance.lost.contains(name), !resumed.ok());
  }
  EXPECT_EQ(lost, 10);
  EXPECT_EQ(RepairTotals(status(s)).troubles.size(), lost);
}

// The session's last writes had emptied an extent, which was dropped, and a recovery loses those
// writes. Its blocks then have no record at all, and lie behind no gap.
TEST(Status, CountsTheBlocksThatARecoveryHasLeftWithoutARecord) {
  Scenario s(with_extents_of(3));
  ScriptedSession a = s.create("a");
  for (const char* text : {"a0", "a1", "a2"}) ASSERT_TRUE(a.append(text).ok());
  ASSERT_TRUE(s.until_rolled_to(1));
  ASSERT_TRUE(a.truncate(0).ok());
  s.wait(10s);
  power_cycle(s.holders());
  s.wait(10s);
  ASSERT_TRUE(recover(s).ok());
  s.wait(20min);
  const Texts blocks = (*s.resume("b")).blocks();
  if (std::ranges::none_of(blocks, [](auto& text) { return text.starts_with("<lost"); })) return;
  EXPECT_THAT(headline_of(status(s)), Not(HasSubstr("Everything is readable")));
}

// A gap in the log hides only the blocks from its extent's `unchanged_below` on. Clients read the
// others, so those are not lost, and count towards the margin.
TEST(Status, DoesNotCallReadableBlocksLostBehindAGap) {
  Shape shape{.racks = 8, .nodes_per_rack = 6, .limits = {.extent_records = 2}};
  shape.server.founding.set_tolerance(2);
  shape.server.founding.set_max_k(2);
  Scenario s(shape);
  ScriptedSession a = s.create("a");
  for (int i = 0; i < 4; ++i) {
    ASSERT_TRUE(a.append("bulk").ok());
    s.wait(1s);
  }
  const auto second = holders_of(s, s.manifest(kName)->extents(1));
  for (int slot = 0; slot < 3; ++slot) second[slot]->power_off();
  s.wait(5min);
  ScriptedSession b = *s.resume("b");
  ASSERT_TRUE(b.append("critical", kCritical).ok());
  s.wait(1min);
  ASSERT_THAT(b.blocks(),
              ElementsAre("bulk", "bulk", "<lost_for_now>", "<lost_for_now>", "critical"));
  EXPECT_EQ(headline_of(status(s)),
            "2 blocks are lost; the rest is readable, and any 1 more rack may fail.");
}

// With a small k, a bulk record's header has fewer copies than a critical block can lose fragments.
// The header outlives its block, and without it the blocks that it may have changed are lost.
class ThinHeader : public testing::Test {
 protected:
  static Shape shape() {
    Shape shape{.racks = 12};
    shape.server.founding.set_tolerance(2);
    shape.server.founding.set_max_k(2);
    return shape;
  }

  std::string headline_after_overwriting(WriteOptions options) {
    EXPECT_TRUE(a.append("a0", kCritical).ok());
    EXPECT_TRUE(a.append("a1", options).ok());
    EXPECT_TRUE(a.write(1, "a1 again", kCritical).ok());
    s.wait(5min);
    return headline_of(status(s));
  }

  Scenario s{shape()};
  ScriptedSession a = s.create("a");
};

TEST_F(ThinHeader, BoundsTheMargin) {
  EXPECT_EQ(headline_after_overwriting({}),
            "Everything is readable, and any 2 more racks may fail.");
  const std::vector<Node*> holders = s.holders();
  for (int slot = 0; slot < 3; ++slot) holders[slot]->power_off();
  EXPECT_EQ((*s.resume("b")).read(0).outcome(), "lost_for_now");
}

TEST_F(ThinHeader, ControlTheMarginHoldsWithOnlyCriticalRecords) {
  EXPECT_EQ(headline_after_overwriting(kCritical),
            "Everything is readable, and any 3 more racks may fail.");
}

// With so few racks up nobody reports any session, which does not mean that none is stored.
TEST(Status, DoesNotSayThatAllIsWellWhenNearlyAllRacksAreDown) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("a0").ok());
  const std::vector<Node*> holders = s.holders();
  int left_up = 0;
  for (Node& node : s.nodes()) {
    if (std::ranges::count(holders, &node) > 0 || ++left_up > 3) node.power_off();
  }
  s.wait(10min);
  EXPECT_THAT(headline_of(status(s)), Not(HasSubstr("Everything is readable")));
}

class StatusWithoutEtcd : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(s.create("a").append("a0").ok());
    s.wait(1min);
  }

  std::string headline() {
    s.wait(10s);
    return headline_of(status(s));
  }

  Scenario s;
};

TEST_F(StatusWithoutEtcd, DoesNotSayThatEverythingIsReadableIfAllMembersHaveStopped) {
  for (int member = 0; member < s.etcd().size(); ++member) s.etcd().stop(member);
  EXPECT_THAT(headline(), HasSubstr("no member of etcd answers"));
  EXPECT_EQ(s.resume("b").outcome(), "unavailable");
  for (int member = 0; member < s.etcd().size(); ++member) s.etcd().start(member);
  EXPECT_THAT(headline(), HasSubstr("Everything is readable"));
}

TEST_F(StatusWithoutEtcd, SaysThatNoMemberAnswersIfAllAreSilent) {
  s.stop_etcd();
  EXPECT_THAT(headline(), HasSubstr("no member of etcd answers"));
}

TEST_F(StatusWithoutEtcd, ControlSaysThatEverythingIsReadableIfOneMemberIsLeft) {
  for (int member = 1; member < s.etcd().size(); ++member) s.etcd().freeze(member);
  EXPECT_THAT(headline(), HasSubstr("Everything is readable"));
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("a0"));
}

class RepairIsIdle : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(s.create("a").append("a0").ok());
    s.client("a").crash();
    s.wait(10s);
    holders = s.holders();
  }
  bool is_idle() { return RepairTotals(status(s)).is_idle(); }
  void expect_it_only_after_the_return_of(size_t nodes) {
    for (size_t i = 0; i < nodes; ++i) holders[i]->crash();
    int times_idle = 0;
    for (int i = 0; i < 20; ++i, s.wait(20s)) times_idle += is_idle() ? 1 : 0;
    EXPECT_EQ(times_idle, 0);
    for (size_t i = 0; i < nodes; ++i) holders[i]->start();
    s.wait(2min);
    EXPECT_TRUE(is_idle());
  }

  Scenario s{{.racks = 15, .nodes_per_rack = 2}};
  std::vector<Node*> holders;
};

TEST_F(RepairIsIdle, NotWhileASessionHasNoSteward) {
  expect_it_only_after_the_return_of(holders.size());
}

TEST_F(RepairIsIdle, NotWhileAStewardCannotReachItsSession) {
  expect_it_only_after_the_return_of(holders.size() - 2);
}

TEST_F(RepairIsIdle, OnceADeadNodeHasBeenReplaced) {
  holders[0]->power_off();
  s.wait(3min);
  EXPECT_TRUE(is_idle());
}

}  // namespace
}  // namespace shardkeep::sim
