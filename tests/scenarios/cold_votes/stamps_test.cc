// No slot votes after it was called gone, whichever copy of its node's disk comes back (R17).
#include "tests/scenarios/cold_votes/cold.h"

namespace shardkeep::sim {
namespace {

class OneDisk : public Cold {
 protected:
  std::string answer() {
    const wire::Reply reply = peek(0);
    if (says_gone(reply)) return "gone";
    if (reply.status() != wire::Reply::OK) return "nothing";
    return reply.is_cold() ? "cold" : "warm";
  }
  void boot_with(const DiskImage& image) {
    node.power_off();
    node.drive().set_image(image);
    node.power_on();
    s.wait(3s);
  }
  void restart() {
    node.crash();
    node.start();
    s.wait(3s);
  }

  Node& node = *all[0];
};

TEST_F(OneDisk, VotesOnlyOnceEtcdHasAStampOfThisBoot) {
  GatePtr unstamped = s.hold(stamps_of({&node}));
  cut({&node});
  EXPECT_EQ(answer(), "nothing");
  restart();
  EXPECT_EQ(answer(), "nothing");
  EXPECT_FALSE(node.is_caught_up());
  unstamped.reset();
  s.wait(3s);
  EXPECT_EQ(answer(), "cold");
}

TEST_F(OneDisk, KeepsThatCheckOverACrashButNotOverAReboot) {
  cut({&node});
  const GatePtr unstamped = s.hold(stamps_of({&node}));
  restart();
  EXPECT_EQ(answer(), "cold");
  cut({&node});
  EXPECT_EQ(answer(), "nothing");
}

TEST_F(OneDisk, ThatIsBlankCallsNothingGoneBeforeItsStamp) {
  const DiskImage real = node.drive().image();
  GatePtr unstamped = s.hold(stamps_of({&node}));
  boot_with({});
  EXPECT_EQ(answer(), "nothing");
  node.power_off();
  drop(unstamped);
  boot_with(real);
  EXPECT_EQ(answer(), "cold");
}

TEST_F(OneDisk, DoesNotVoteAfterABlankOneHasSaidGone) {
  const DiskImage real = node.drive().image();
  boot_with({});
  ASSERT_EQ(answer(), "gone");
  boot_with(real);
  EXPECT_EQ(answer(), "gone");
}

TEST_F(OneDisk, IsNotTheOnlyCopyJustBecauseItsStampMatches) {
  const DiskImage copy = node.drive().image();
  cut({&node});
  ASSERT_EQ(answer(), "cold");
  boot_with(copy);
  EXPECT_EQ(answer(), "gone");
}

// It cannot draw a new stamp before etcd has answered for the one that it has.
TEST_F(OneDisk, GivesNoVoteOnTheStrengthOfAnEarlierBootsStamp) {
  GatePtr unstamped = s.hold(stamps_of({&node}));
  ASSERT_TRUE(owner.append("second").ok());
  ASSERT_TRUE(s.until_held(unstamped));
  node.power_off();
  unstamped->drop();
  node.power_on();
  ASSERT_TRUE(s.until_held(unstamped));
  unstamped->release();
  s.wait(3s);
  EXPECT_EQ(answer(), "nothing");
}

TEST_F(OneDisk, ThatItsWitnessShowsToBeOldHasNoColdVoteEither) {
  cut({&node});
  GatePtr unstamped = s.hold(stamps_of({&node}));
  s.wait(100ms);
  const DiskImage copy = node.drive().image();
  ASSERT_TRUE(s.resume("b").ok());
  s.wait(100ms);
  node.crash();
  drop(unstamped);
  node.drive().set_image(copy);
  node.start();
  s.wait(3s);
  EXPECT_EQ(answer(), "gone");
}

TEST_F(OneDisk, DoesNotVoteFromAYoungCopyAfterAForget) {
  node.power_off();
  const DiskImage copy = node.drive().image();
  ASSERT_TRUE(forget(s, {&node}));
  GatePtr unstamped = s.hold(stamps_of({&node}));
  node.power_on();
  ASSERT_TRUE(s.world().run_until([&] { return node.server().has_registered(); }));
  node.power_off();
  drop(unstamped);
  boot_with(copy);
  EXPECT_EQ(answer(), "gone");
}

TEST_F(OneDisk, DoesNotVoteAfterItsNodeHasRunWithoutIt) {
  node.power_off();
  const DiskImage real = node.drive().image();
  node.remove_disk();
  node.power_on();
  s.wait(3s);
  ASSERT_EQ(answer(), "gone");
  node.power_off();
  node.add_disk(8 * kMiB);
  boot_with(real);
  EXPECT_EQ(answer(), "gone");
}

TEST_F(OneDisk, IsNotCalledGoneByItsNodeWithoutItBeforeEtcdKnows) {
  node.power_off();
  node.remove_disk();
  s.stop_etcd();
  node.power_on();
  s.wait(10s);
  ASSERT_TRUE(node.is_answering());
  EXPECT_EQ(answer(), "nothing");
}

TEST_F(OneDisk, ThatIsOldLeavesItsMembersRecordNoColdVotes) {
  const DiskImage old = node.drive().image();
  cut({&node});
  ASSERT_EQ(s.member(node.name())->cold_incarnations_size(), 1);
  boot_with(old);
  EXPECT_EQ(s.member(node.name())->cold_incarnations_size(), 0);
}

using RealDisks = Cold;

TEST_F(RealDisks, ThatReturnAfterARecoveryGiveTheOldOwnerNothing) {
  std::map<Node*, DiskImage> real;
  for (Node* node : all) node->power_off();
  for (Node* node : slots(0, 11)) {
    real[node] = node->drive().image();
    node->drive().set_image({});
  }
  drop(no_roll);
  cut(all);
  ASSERT_TRUE(recover().ok());
  const auto stale = s.hold(from(owner.host()) & requests(Request::kLookup));
  for (const auto& [node, image] : real) {
    node->power_off();
    node->drive().set_image(image);
  }
  cut(all);
  EXPECT_FALSE(owner.append("late", kCritical).ok());
}

}  // namespace
}  // namespace shardkeep::sim
