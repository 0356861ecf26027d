// Votes on disks that end for a recovery or a deletion (R26), or that an earlier release has called
// gone (R27).
#include "core/disk/index.h"
#include "tests/scenarios/cold_votes/cold.h"
#include "wire/disk.pb.h"

namespace shardkeep::sim {
namespace {

class EndedVotes : public Cold {
 protected:
  EndedVotes() { drop(no_roll); }

  void blank(const Nodes& nodes) {
    for (Node* node : nodes) {
      node->power_off();
      node->drive().set_image({});
    }
  }
  void end_vote(int slot) {
    Request request;
    *request.mutable_end()->mutable_slot() = slot_ref(extent, slot);
    ASSERT_EQ(ask(s.client("probe"), *all[slot], request).status(), wire::Reply::OK);
  }
};

TEST_F(EndedVotes, StayEndedOverAReboot) {
  no_roll = s.hold(requests(Request::kPrepare));
  cut(all);
  end_vote(0);
  cut(all);
  EXPECT_TRUE(says_gone(peek(0)));
  end_vote(0);
}

TEST_F(EndedVotes, OfTenColdSlotsProveNoRecoveryExact) {
  blank(slots(0, 4));
  cut(all);
  EXPECT_EQ(s.resume("b").outcome(), "lost");
  EXPECT_TRUE(recover()->writes_may_be_missing);
  EXPECT_EQ(owner.append("late").outcome(), "fenced");
}

TEST_F(EndedVotes, OfSevenWarmSlotsOnDisksProveNoRecoveryExact) {
  blank(slots(0, 7));
  cut(slots(0, 7));
  EXPECT_TRUE(recover()->writes_may_be_missing);
}

TEST_F(EndedVotes, LeaveNoSessionLostIfTheirRecoveryWasCutShort) {
  cut(all, slots(0, 1));
  no_roll = s.hold(requests(Request::kPrepare));
  for (int slot = 1; slot < 5; ++slot) end_vote(slot);
  all[0]->power_on();
  s.wait(3s);
  EXPECT_TRUE(s.resume("b").wait().is(ErrorCode::kLostForNow));
  drop(no_roll);
  EXPECT_FALSE(recover()->writes_may_be_missing);
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("first"));
}

TEST_F(EndedVotes, AreNeededForTheDeletionOfALostSession) {
  blank(slots(0, 4));
  cut(all);
  ASSERT_TRUE(ScriptedSession::remove(s.client("b"), kName).ok());
  EXPECT_GT(s.world().count("delete.without_a_mark"), 0);
  EXPECT_EQ(owner.append("late").outcome(), "fenced");
}

// Switches the nodes off, as if a release before 0.4 had been the last to write their labels.
void leave_old_labels(const Nodes& nodes) {
  for (Node* node : nodes) {
    node->power_off();
    DiskImage image = node->drive().image();
    std::string& stored = image.index.at(std::string(disk::kLabelKey));
    wire::DiskLabel label;
    ASSERT_TRUE(label.ParseFromString(stored));
    label.set_token(label.token() + 1);
    stored = label.SerializeAsString();
    node->drive().set_image(image);
  }
}

TEST(Upgrade, LetsNoSessionBeEvictedWhoseVotesOnlyTestify) {
  Scenario s({.racks = 14, .disk_bytes = kMiB});
  ScriptedSession a = s.create("a", {.evictable = true});
  while (a.append(std::string(100'000, 'x'), kCritical).ok()) continue;
  const Nodes holders = s.holders();
  power_cycle(holders);
  leave_old_labels(holders);
  power_cycle(holders);
  for (int i = 0; i < 10; ++i) {
    s.wait(30s);
    ScriptedSession::create(s.client("b"), "another").ok();
  }
  ASSERT_TRUE(s.manifest(kName));
  EXPECT_TRUE(s.resume("c").wait().is(ErrorCode::kLostForNow));
}

class AfterAnUpgrade : public EndedVotes {
 protected:
  AfterAnUpgrade() { no_roll = s.hold(requests(Request::kPrepare)); }

  void upgrade() {
    leave_old_labels(all);
    cut(all);
  }
};

TEST_F(AfterAnUpgrade, TheVotesOfTheLastBootAreCold) {
  upgrade();
  EXPECT_TRUE(owner.append("second").ok());
}

// The parameter is how many slots had rebooted under that release, and how many of the others its
// revival had ended.
class HalfRevived : public AfterAnUpgrade,
                    public testing::WithParamInterface<std::pair<int, int>> {};

TEST_P(HalfRevived, IsLostOnlyForNowAndRecoveredWhole) {
  const auto [rebooted, ended] = GetParam();
  cut(slots(0, rebooted));
  for (int slot = rebooted; slot < rebooted + ended; ++slot) end_vote(slot);
  upgrade();
  cut(all);
  drop(no_roll);
  EXPECT_TRUE(says_gone(peek(0)));
  const Result<ScriptedSession> early = s.resume("b").wait();
  ASSERT_TRUE(early.is(ErrorCode::kLostForNow));
  EXPECT_THAT(early.error().message, testing::HasSubstr("shardkeep recover"));
  EXPECT_FALSE(recover()->writes_may_be_missing);
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("first"));
  EXPECT_EQ(owner.append("late").outcome(), "fenced");
}

INSTANTIATE_TEST_SUITE_P(Steps, HalfRevived,
                         testing::Values(std::pair(14, 0), std::pair(7, 0), std::pair(7, 3),
                                         std::pair(7, 7)));

// That release's revival has sealed the extent, and stored no end in it.
TEST_F(AfterAnUpgrade, AHandleWithAStaleManifestWritesNothing) {
  cut(all);
  upgrade();
  const GatePtr stale = s.hold(from(owner.host()) & requests(Request::kLookup));
  EXPECT_FALSE(owner.append("late", kCritical).ok());
  EXPECT_EQ(slots_with_records(1), 14);
}

}  // namespace
}  // namespace shardkeep::sim
