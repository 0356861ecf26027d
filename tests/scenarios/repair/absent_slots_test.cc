// One of three machines is down while a session gets a new extent, and takes its slot later (R3).
#include "core/membership/registrar.h"
#include "sim/cluster/old_revival.h"
#include "tests/scenarios/cold_votes/cold.h"
#include "tests/scenarios/operated.h"
#include "wire/reply.h"

namespace shardkeep::sim {
namespace {

class AbsentThird : public Operated {
 protected:
  void start_with(size_t disk_bytes, int nodes_per_rack = 1) {
    Shape shape = three_racks(nodes_per_rack);
    shape.disk_bytes = disk_bytes;
    shape.limits.extent_records = 3;
    shape.limits.unrolled_extent_records = 6;
    start(shape);
    leave("s", 1, 0);
    nodes_ = holders("s");
  }
  void kill_the_third_rack() {
    for (Node& node : cluster().nodes()) {
      if (node.rack() == nodes_[2]->rack()) node.crash();
    }
  }
  // The extent that the third is absent from is empty, and the other two have cold votes in it.
  void reboot_without_the_third() {
    kill_the_third_rack();
    nodes_[2]->power_off();
    run_for(30s);
    ASSERT_TRUE(revive_as_an_old_release(cluster(), "s"));
    power_cycle({nodes_[0], nodes_[1]});
    run_for(30s);
    note_the_extent();
  }
  void roll_without_the_third() {
    kill_the_third_rack();
    append(7);
    run_for(10s);
    note_the_extent();
  }
  void note_the_extent() {
    extent_ = open_extent(manifest("s"));
    ASSERT_FALSE(was_agreed_to(extent_.slots(2)));
    extent_.set_entered_for("s");
    nodes_ = holders("s");
  }
  void append(int blocks) {
    Result<ScriptedSession> session = resume();
    ASSERT_TRUE(session.ok()) << session.error().message;
    for (int i = 0; i < blocks; ++i) {
      written_["s"].push_back(text_of(std::to_string(written_["s"].size())));
      ASSERT_EQ(session->append(written_["s"].back(), {.critical = true}).outcome(), "ok");
    }
  }
  Result<ScriptedSession> resume() {
    return ScriptedSession::resume(cluster().client("owner"), "s").wait();
  }
  // The second of two answers.
  wire::Reply peek_at_the_third() {
    Request request;
    *request.mutable_peek()->mutable_slot() = slot_ref(extent_, 2);
    ask(*nodes_[2], request);
    run_for(1s);
    return ask(*nodes_[2], request);
  }
  // Keeps the steward from rolling the extent.
  GatePtr hold_rolls() { return cluster().network().hold(requests(Request::kPrepare)); }
  std::vector<KvWrite> copy_of_etcd(std::string_view part) {
    std::vector<KvWrite> copy;
    const KeySpace& keys = cluster().etcd().keys();
    for (const KvEntry& entry : keys.range({"shardkeep/", "shardkeep0"}, keys.revision()).entries) {
      if (entry.key.find(part) != std::string::npos) copy.push_back({entry.key, entry.value});
    }
    return copy;
  }

  std::vector<Node*> nodes_;
  wire::Extent extent_;
};

TEST_F(AbsentThird, VotesInPlaceOfAMachineThatHasDiedSince) {
  start_with(4 * kMiB);
  reboot_without_the_third();
  nodes_[1]->power_off();
  nodes_[2]->power_on();
  EXPECT_EQ(resume_and_read("s"), written_["s"]);
}

TEST_F(AbsentThird, DoesSoAfterFurtherReboots) {
  start_with(4 * kMiB);
  reboot_without_the_third();
  ASSERT_TRUE(resume()->truncate(0).ok());
  written_["s"].clear();
  nodes_[0]->power_off();
  nodes_[1]->power_off();
  for (int i = 0; i < 3; ++i) {
    power_cycle({nodes_[2]});
    run_for(1min);
  }
  nodes_[0]->power_on();
  append(1);
}

TEST_F(AbsentThird, VotesIfItHasKeptItsMemory) {
  start_with(0);
  roll_without_the_third();
  nodes_[1]->power_off();
  nodes_[2]->start();
  append(1);
  EXPECT_EQ(resume_and_read("s"), written_["s"]);
}

TEST_F(AbsentThird, LetsMachinesTakeAnyNumberOfTurns) {
  start_with(4 * kMiB);
  reboot_without_the_third();
  for (int off = 2; off < 9; ++off) {
    nodes_[(off + 1) % 3]->power_off();
    nodes_[off % 3]->power_on();
    append(1);
    run_for(5min);
  }
  EXPECT_EQ(resume_and_read("s"), written_["s"]);
}

TEST_F(AbsentThird, HasNoVoteOnceItHasLostWhatItMayHaveVoted) {
  start_with(0);
  roll_without_the_third();
  const GatePtr rolls = hold_rolls();
  nodes_[2]->start();
  run_for(5s);
  EXPECT_EQ(peek_at_the_third().status(), wire::Reply::OK);
  power_cycle({nodes_[2]});
  run_for(5s);
  EXPECT_EQ(peek_at_the_third().status(), wire::Reply::WRONG_INCARNATION);
}

TEST_F(AbsentThird, DoesNotVoteFromABlankDisk) {
  start_with(4 * kMiB);
  reboot_without_the_third();
  const GatePtr rolls = hold_rolls();
  nodes_[2]->power_on();
  run_for(5s);
  const wire::Reply taken = peek_at_the_third();
  EXPECT_TRUE(taken.status() == wire::Reply::OK && taken.is_cold());
  nodes_[2]->power_off();
  nodes_[2]->drive().set_image({});
  nodes_[2]->power_on();
  run_for(5s);
  EXPECT_TRUE(says_gone(peek_at_the_third()));
}

TEST_F(AbsentThird, DoesNotTakeItsSlotAgainOnceThatIsFreed) {
  start_with(0);
  roll_without_the_third();
  GatePtr rolls = hold_rolls();
  nodes_[2]->start();
  run_for(5s);
  ASSERT_EQ(peek_at_the_third().status(), wire::Reply::OK);
  rolls = nullptr;
  ASSERT_TRUE(ScriptedSession::remove(cluster().client("owner"), "s").ok());
  ASSERT_TRUE(within(1min, [&] { return nodes_[2]->server().store().sessions().empty(); }));
  EXPECT_EQ(peek_at_the_third().status(), wire::Reply::NO_SLOT);
}

TEST_F(AbsentThird, IsNotCalledGoneBeforeEtcdHasAnswered) {
  start_with(0);
  GatePtr cut = cluster().network().hold(from({&nodes_[2]->host()}) | to({&nodes_[2]->host()}));
  append(7);
  run_for(10s);
  note_the_extent();
  Etcd& etcd = cluster().etcd();
  const GatePtr no_etcd =
      sever({&nodes_[2]->host()}, {&etcd.host(0), &etcd.host(1), &etcd.host(2)});
  const GatePtr rolls = hold_rolls();
  cut->drop();
  cut = nullptr;
  EXPECT_EQ(peek_at_the_third().status(), wire::Reply::UNAVAILABLE);
}

TEST_F(AbsentThird, MakesNoSessionLostWhileItsLastDiskIsOnlyOff) {
  start_with(4 * kMiB);
  reboot_without_the_third();
  nodes_[0]->power_off();
  nodes_[1]->power_off();
  nodes_[1]->drive().set_image({});
  nodes_[1]->power_on();
  nodes_[2]->power_on();
  run_for(30s);
  EXPECT_TRUE(resume().is(ErrorCode::kLostForNow));
  nodes_[0]->power_on();
  run_for(30s);
  expect_intact("s");
}

// Only the third is in both quorums, and it keeps nothing of the extent (R28).
TEST_F(AbsentThird, DoesNotReopenAnExtentIfEtcdLosesItsRoll) {
  start_with(4 * kMiB, /*nodes_per_rack=*/2);
  reboot_without_the_third();
  nodes_[0]->power_off();
  nodes_[1]->power_off();
  nodes_[2]->power_on();
  for (Node& node : cluster().nodes()) {
    if (node.rack() == nodes_[2]->rack() && !node.is_up()) node.start();
  }
  run_for(30s);
  const std::vector<KvWrite> sessions = copy_of_etcd("/sessions/");
  const std::vector<KvWrite> stamps = copy_of_etcd("/disks/");
  const GatePtr elsewhere =
      cluster().network().hold(requests(Request::kPing) & to({&nodes_[2]->host()}));
  nodes_[0]->power_on();
  ASSERT_TRUE(within(2min, [&] { return open_extent(manifest("s")).id() != extent_.id(); }));
  append(1);
  ASSERT_TRUE(within(10s, [&] {
    return !nodes_[2]->server().store().find({ExtentId{extent_.id()}, 2});
  }));
  for (Node& node : cluster().nodes()) node.power_off();
  cluster().etcd().commit({.writes = sessions});
  cluster().etcd().commit({.writes = stamps});
  nodes_[1]->power_on();
  nodes_[2]->power_on();
  run_for(30s);
  EXPECT_EQ(open_extent(manifest("s")).id(), extent_.id());
  EXPECT_FALSE(resume().ok());
}

TEST_F(AbsentThird, FreesItsSlotOnlyWithANewStamp) {
  start_with(4 * kMiB);
  reboot_without_the_third();
  const GatePtr rolls = hold_rolls();
  nodes_[2]->power_on();
  run_for(5s);
  ASSERT_EQ(peek_at_the_third().status(), wire::Reply::OK);
  const auto holds_it = [&] {
    return nodes_[2]->server().store().find({ExtentId{extent_.id()}, 2}) != nullptr;
  };
  GatePtr unstamped = cluster().network().hold(stamps_of({nodes_[2]}));
  ASSERT_TRUE(ScriptedSession::remove(cluster().client("owner"), "s").ok());
  run_for(1min);
  EXPECT_TRUE(holds_it());
  unstamped = nullptr;
  EXPECT_TRUE(within(1min, [&] { return !holds_it(); }));
}

}  // namespace
}  // namespace shardkeep::sim
