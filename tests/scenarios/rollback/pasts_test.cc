// What slots know of the log before their extent lets a rollback of etcd follow the revivals of
// earlier releases and recoveries, and repeat drops whose notes have gone (R8).
#include "core/store/storage.h"
#include "sim/cluster/old_revival.h"
#include "tests/scenarios/procedures.h"

namespace shardkeep::sim {
namespace {

using testing::IsEmpty;
using Texts = std::vector<std::string>;

class Pasts : public testing::Test {
 protected:
  explicit Pasts(size_t disk_bytes = 0) : s(four_racks(disk_bytes)) {
    append("prompt");
    append("state");
    back_up();
  }

  static Shape four_racks(size_t disk_bytes) {
    Shape shape{.racks = 4, .arena_bytes = 2 * kMiB, .disk_bytes = disk_bytes};
    shape.server.founding.set_tolerance(1);
    shape.limits.sparse_extents = 1000;
    return shape;
  }

  void back_up() { backup = s.etcd().keys().revision(); }

  void append(const std::string& text) {
    written.push_back(text);
    ASSERT_TRUE(owner.append(text, kCritical).ok());
  }

  void write(uint32_t index, const std::string& text) {
    ASSERT_TRUE(owner.write(index, written[index] = text).ok());
  }

  void roll() {
    const uint64_t next = s.position() + 1;
    Request request = prepare_successor(s, {});
    request.mutable_prepare()->set_position(next);
    ASSERT_TRUE(ask(s.client("operator"), s.nodes()[0], request).has_view());
    ASSERT_TRUE(s.until_rolled_to(next));
    s.wait(30s);
  }

  // Without disks, that leaves only copies of the sealed extents' slots.
  void reboot_in_turn() {
    for (Node& node : s.nodes()) {
      power_cycle({&node});
      ASSERT_TRUE(s.world().run_until([&] { return node.is_caught_up(); }));
      append("after " + node.name());
      s.wait(30s);
    }
  }

  void cut_the_power(const Node* stays_off = nullptr) {
    s.client("a").restart();
    for (Node& node : s.nodes()) node.power_off();
    for (Node& node : s.nodes()) {
      if (&node != stays_off) node.power_on();
    }
    if (revives) {
      ASSERT_TRUE(revive_as_an_old_release(s, kName));
    }
    owner = *s.resume("a");
    s.wait(30s);
  }

  // Nothing may be listed, nor given up on the operator's word.
  void expect_all_writes_after_a_rollback() {
    s.wait(1min);
    ASSERT_EQ((*s.open("before")).blocks(), written);
    for (Client& client : s.clients()) client.restart();
    roll_etcd_back(s, backup);
    for (Node& node : s.nodes()) {
      if (!node.is_up()) node.power_on();
    }
    const epoch::Acceptance acceptance = *accept_rollback(s);
    ASSERT_THAT(acceptance.left, IsEmpty());
    EXPECT_THAT(listed_in(acceptance), IsEmpty());
    EXPECT_EQ(recovered_blocks(s), written);
  }

  bool revives = true;  // After a power cut. Otherwise the votes go on as cold ones.
  Scenario s;
  ScriptedSession owner = s.create("a", {.ttl = 100h});
  Texts written;
  Revision backup = 0;
};

TEST_F(Pasts, KeepACompactedSessionWhoseNodesHaveAllRebootedInTurn) {
  roll();
  write(0, "new prompt");
  write(1, "new state");
  s.wait(1min);
  ASSERT_EQ(s.manifest(kName)->extents_size(), 1);
  reboot_in_turn();
  expect_all_writes_after_a_rollback();
}

TEST_F(Pasts, RepeatTheDropOfAnExtentThatWasSealedInTheSnapshot) {
  roll();
  write(0, "the only record of its extent");
  roll();
  back_up();
  write(0, "that extent is now needless");
  roll();
  append("so it is dropped");
  s.wait(1min);
  ASSERT_EQ(s.manifest(kName)->extents(1).position(), 2);
  reboot_in_turn();
  expect_all_writes_after_a_rollback();
}

TEST_F(Pasts, KnowMoreGapsThanAVoteHasRoomFor) {
  for (int i = 0; i < 70; ++i) {
    roll();
    roll();
    append(std::to_string(i));
  }
  roll();
  roll();
  ASSERT_GT(s.manifest(kName)->extents_size(), 70);
  expect_all_writes_after_a_rollback();
}

TEST_F(Pasts, JoinAnExtentThatWasCopiedAfterALaterRecovery) {
  for (const char* text : {"second", "third"}) {
    roll();
    append(text);
  }
  s.client("a").restart();
  for (Node& node : s.nodes()) restart_without_witness(node);
  s.wait(10s);
  ASSERT_TRUE((*recover(s)).was_lost);
  owner = *s.resume("a");
  append("recovered");
  reboot_in_turn();
  expect_all_writes_after_a_rollback();
}

TEST_F(Pasts, FollowSeveralRollbacksToOneSnapshot) {
  for (int i = 0; i < 3; ++i) {
    expect_all_writes_after_a_rollback();
    roll();
    owner = *s.resume("a");
    append(std::to_string(i));
  }
  expect_all_writes_after_a_rollback();
}

class PastsOnDisks : public Pasts {
 protected:
  PastsOnDisks() : Pasts(8 * kMiB) {}

  // Only one disk gets the mark of that call, and the revival does without it.
  template <typename Call>
  Node& leave_in_doubt(Call call) {
    Node& late = *s.holders()[3];
    GatePtr marks = s.hold(requests(Request::kAccept) & to(s.slots(0, 3)));
    const auto in_doubt = call();
    EXPECT_TRUE(s.until_held(marks));
    s.wait(100ms);
    s.client("a").crash();
    marks->drop();
    marks.reset();
    cut_the_power(&late);
    return late;
  }
};

TEST_F(PastsOnDisks, BeatTheVoteForAWriteThatARevivalHasDiscarded) {
  leave_in_doubt([&] { return owner.append("in doubt"); }).power_on();
  s.wait(5min);
  expect_all_writes_after_a_rollback();
}

TEST_F(PastsOnDisks, BeatTheVoteForAWriteThatColdVotesHaveDiscarded) {
  revives = false;
  for (const bool is_its_extents_only_one : {false, true}) {
    if (is_its_extents_only_one) roll();
    Node& late = leave_in_doubt([&] { return owner.append("in doubt"); });
    if (!is_its_extents_only_one) late.power_on();
    s.wait(5min);
  }
  expect_all_writes_after_a_rollback();
}

TEST_F(PastsOnDisks, BeatThatVoteIfTheRevivalsExtentHasGone) {
  leave_in_doubt([&] { return owner.append("in doubt"); }).power_on();
  s.wait(5min);
  roll();
  append("later");
  expect_all_writes_after_a_rollback();
}

TEST_F(PastsOnDisks, BeatThatVoteIfItWasItsExtentsOnlyOneAndItsNodeWasOffSince) {
  roll();
  leave_in_doubt([&] { return owner.append("in doubt"); });
  expect_all_writes_after_a_rollback();
}

TEST_F(PastsOnDisks, BeatTheVoteForATimeToLiveThatARevivalHasDiscarded) {
  leave_in_doubt([&] { return owner.set_ttl(1h); }).power_on();
  ASSERT_TRUE(owner.set_ttl(0h).ok());
  expect_all_writes_after_a_rollback();
  EXPECT_EQ(s.manifest(kName)->ttl_ms(), 0);
}

TEST_F(PastsOnDisks, JoinWhatCameAfterARevivalWhoseExtentWasEmpty) {
  cut_the_power();
  roll();
  append("later");
  expect_all_writes_after_a_rollback();
}

TEST_F(PastsOnDisks, JoinWhatCameAfterARevivalIfAllOlderExtentsWereDropped) {
  cut_the_power();
  for (const char* text : {"second", "third", "fourth"}) {
    write(0, text);
    write(1, text);
    roll();
  }
  append("later");
  s.wait(1min);
  ASSERT_GT(s.manifest(kName)->extents(0).position(), 1);
  expect_all_writes_after_a_rollback();
}

TEST_F(PastsOnDisks, KeepATimeToLiveRemovedThatWasRemovedAfterARevival) {
  cut_the_power();
  ASSERT_TRUE(owner.set_ttl(0h).ok());
  roll();
  expect_all_writes_after_a_rollback();
  EXPECT_EQ(s.manifest(kName)->ttl_ms(), 0);
}

TEST_F(PastsOnDisks, FollowMoreRevivalsThanOneOfThemHasRoomFor) {
  for (int i = 0; i < 40; ++i) {
    cut_the_power();
    if (i % 3 == 0) roll();
    if (i % 7 != 0) append(std::to_string(i));
  }
  expect_all_writes_after_a_rollback();
}

}  // namespace
}  // namespace shardkeep::sim
