// Repair has moved a slot away from a silent node, which later returns with its memory.
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

// A block has its ten fragments, and an eleventh on a spare slot whose node is down.
class SilentSpare : public RepairTest {
 protected:
  void SetUp() override {
    start();
    leave_a_spare();
    corrupt_three_others();
  }

  void leave_a_spare() {
    leave("s", 0, 1);
    run_for(1min);
    old = holders("s");
    Node& away = *old[old[0] == &steward("s") ? 1 : 0];
    for (const int member : {0, 1}) cluster().etcd().freeze(member);
    away.crash();
    ASSERT_TRUE(within(30min, [&] { return copies("s")[0] == kBulkCopies; }));
    while (slot < std::ssize(old) && fragment_bytes(*old[slot]) == 0) ++slot;
    ASSERT_LT(slot, std::ssize(old));
    old[slot]->crash();
    away.start();
    run_for(20s);
    for (const int member : {0, 1}) cluster().etcd().thaw(member);
    run_for(1min);
    ASSERT_TRUE(names("s", *old[slot]));
  }

  void corrupt_three_others() {
    for (const int corrupted : {2, 3, 4}) corrupt(*old[corrupted]);
  }

  Texts after_its_return() {
    old[slot]->start();
    run_for(1min);
    return resume_and_read("s");
  }

  std::vector<Node*> old;
  int slot = kBulkCopies;
};

TEST_F(SilentSpare, IsNotGivenUpForCorruptCopies) {
  steer([&](wire::Steer& s) { s.set_drain(old[slot]->name()); });
  run_for(1min);
  EXPECT_EQ(after_its_return(), written_["s"]);
}

TEST_F(SilentSpare, ControlSavesTheBlockIfItsSlotHasNotMoved) {
  run_for(1min);
  EXPECT_EQ(after_its_return(), written_["s"]);
}

TEST_F(SilentSpare, IsNotGivenUpByADrainThatFindsItBack) {
  steer([&](wire::Steer& s) { s.set_paused(true); });
  steer([&](wire::Steer& s) { s.set_drain(old[slot]->name()); });
  old[slot]->start();
  steer([&](wire::Steer& s) { s.set_paused(false); });
  run_for(1min);
  EXPECT_EQ(resume_and_read("s"), written_["s"]);
}

// No rack is free, so a drain leaves the slot vacant.
class SilentSpareOfFewRacks : public SilentSpare {
  void SetUp() override {
    start({.racks = 14});
    leave_a_spare();
  }
};

TEST_F(SilentSpareOfFewRacks, IsNotVacatedForCorruptCopies) {
  steer([&](wire::Steer& s) { s.set_drain(old[slot]->name()); });
  run_for(4min);
  corrupt_three_others();
  EXPECT_EQ(after_its_return(), written_["s"]);
}

class DeadSpare : public RepairTest {
 protected:
  // Returns how many extents were verified before the nodes were given up.
  uint64_t lose(const std::vector<int>& slots) {
    start();
    leave("s", 0, 4);
    run_for(1min);
    const std::vector<Node*> old = holders("s");
    for (const int slot : slots) old[slot]->power_off();
    const auto is_named = [&](int slot) { return names("s", *old[slot]); };
    EXPECT_TRUE(within(3min, [&] { return std::ranges::none_of(slots, is_named); }));
    EXPECT_TRUE(is_whole("s"));
    return count("repair.extents_verified");
  }
};

TEST_F(DeadSpare, IsGivenUpAfterOneVerification) { EXPECT_EQ(lose({12}), 1); }

TEST_F(DeadSpare, NeedsNoMoreThanThatBesideAUsualSlot) { EXPECT_EQ(lose({3, 12}), 1); }

TEST_F(DeadSpare, ControlAUsualSlotNeedsNone) { EXPECT_EQ(lose({3}), 0); }

// A slot has moved from a silent node to the only free one. That and two others have then lost
// their memory, so the block is lost, and every node that the manifest names has said so.
class FormerHolder : public RepairTest {
 protected:
  void SetUp() override {
    start({.racks = 15});
    leave("s", 0, 1);
    run_for(1min);
    const std::vector<Node*> old = holders("s");
    former = old[0];
    outage = cluster().network().isolate({&former->host()});
    ASSERT_TRUE(within(5min, [&] { return !names("s", *former); }));
    for (Node& node : cluster().nodes()) {
      if (std::ranges::count(old, &node) == 0) successor = &node;
    }
    power_cycle({successor, old[1], old[2]});
    run_for(1min);
  }

  std::string verdict() {
    const auto session = ScriptedSession::resume(cluster().client("reader"), "s");
    if (!session.ok()) return session.outcome();
    ScriptedSession resumed = *session;
    return resumed.read(0).outcome();
  }

  void drain_its_successor() {
    wire::Request request;
    request.mutable_steer()->set_drain(successor->name());
    ASSERT_EQ(ask(*successor, request).status(), wire::Reply::OK);  // It reaches etcd.
    run_for(1min);
  }

  // A node frees nothing without etcd. Otherwise its collector would race with the steward.
  void let_it_return_without_etcd() {
    std::vector<Host*> etcd;
    for (int member = 0; member < cluster().etcd().size(); ++member)
      etcd.push_back(&cluster().etcd().host(member));
    outage = cluster().network().cut({&former->host()}, etcd);
    run_for(1min);
  }

  GatePtr outage;
  Node* former = nullptr;
  Node* successor = nullptr;
};

TEST_F(FormerHolder, KeepsABlockFromBeingCalledLostWhileItCanBringItBack) {
  EXPECT_EQ(verdict(), "lost_for_now");
  let_it_return_without_etcd();
  drain_its_successor();
  outage = nullptr;
  run_for(1min);
  ASSERT_TRUE(names("s", *former));
  EXPECT_EQ(verdict(), "ok");
}

TEST_F(FormerHolder, KeepsABlockFromBeingLostForNowWhileSomebodyGetsItsBytes) {
  ScriptedSession resumed = *ScriptedSession::resume(cluster().client("reader"), "s");
  const Future<std::string> read = resumed.read(0);
  wire::Request vouch;
  vouch.mutable_ping()->set_vouches_for(former->host().address);
  for (int second = 0; second < 25; ++second, run_for(1s)) ask(*successor, vouch);
  let_it_return_without_etcd();
  EXPECT_EQ(read.outcome(), "ok");
}

TEST_F(FormerHolder, ControlHasFreedItsFragmentsBeforeItGetsTheSlotAgain) {
  outage = nullptr;
  run_for(1min);
  EXPECT_EQ(verdict(), "lost");
  drain_its_successor();
  ASSERT_TRUE(names("s", *former));
  EXPECT_EQ(verdict(), "lost");
}

// The block lacks a fragment, and the only free node is a former holder that is cut off from etcd.
TEST_F(RepairTest, AFormerHolderWithoutEtcdTakesItsSlotAgain) {
  start({.racks = 15});
  leave("s", 1, 0);
  run_for(1min);
  const std::vector<Node*> old = holders("s");
  GatePtr outage = cluster().network().isolate({&old[0]->host()});
  ASSERT_TRUE(within(5min, [&] { return !names("s", *old[0]); }));
  std::vector<Host*> etcd;
  for (int member = 0; member < cluster().etcd().size(); ++member)
    etcd.push_back(&cluster().etcd().host(member));
  outage = cluster().network().cut({&old[0]->host()}, etcd);
  run_for(1min);
  for (Node& node : cluster().nodes()) {
    if (std::ranges::count(old, &node) == 0) node.power_off();
  }
  run_for(2min);
  old[12]->power_off();
  old[13]->power_off();
  run_for(30min);
  EXPECT_EQ(copies("s"), Counts{kCriticalCopies});
  EXPECT_TRUE(names("s", *old[0]));
}

}  // namespace
}  // namespace shardkeep::sim
