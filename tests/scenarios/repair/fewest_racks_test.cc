// A cluster with just enough racks for its tolerance has some of them down for a long time.
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

using FewestRacks = Operated;

TEST_F(FewestRacks, GiveRebootedNodesTheirVotesBackWhileOneIsDead) {
  start({.racks = 9});
  leave("s", 2, 2);
  const std::vector<Node*> old = holders("s");
  old[0]->power_off();
  for (int slot = 1; slot < 9; ++slot) {
    run_for(10min);
    power_cycle({old[slot]});
  }
  run_for(10min);
  EXPECT_LE(count("repair.rolls"), 8);
  EXPECT_EQ(report().safety.margin(), 2);
  power_cycle({old[1], old[2]});
  run_for(1min);
  expect_intact("s");
}

TEST_F(FewestRacks, GiveVotesToMachinesThatReplaceOthersWhileOneIsDead) {
  start({.racks = 9});
  leave("s", 2, 2);
  const std::vector<Node*> old = holders("s");
  old[0]->power_off();
  for (int slot = 1; slot < 5; ++slot) {
    old[slot]->power_off();
    if (slot % 2 == 0) {
      cluster().add_node(old[slot]->rack());
    } else {
      old[slot]->replace_identity();
      old[slot]->power_on();
    }
    run_for(5min);
    EXPECT_EQ(count("repair.rolls"), slot);
  }
  expect_intact("s");
}

TEST_F(FewestRacks, LetASessionLeaveFullNodesWhileOneIsDead) {
  start(three_racks(/*nodes_per_rack=*/2));
  ScriptedSession session = fill("s", 1, 0);
  const std::vector<Node*> old = holders("s");
  for (Node& node : cluster().nodes()) {
    if (node.rack() == old[0]->rack()) node.power_off();
  }
  run_for(10s);
  size_t bytes = 0;
  while (session.append(text_of("more")).ok()) bytes += kBlockBytes;
  EXPECT_GT(bytes, cluster().shape().arena_bytes);
}

struct Outage {
  int racks;
  uint32_t tolerance;
  int dead;
  int zones = 0;
};

class DeadRacks : public Operated, public testing::WithParamInterface<Outage> {
 protected:
  void start_with(size_t disk_bytes = 0) {
    Shape shape{.racks = GetParam().racks, .zones = GetParam().zones, .disk_bytes = disk_bytes};
    shape.server.founding.set_tolerance(GetParam().tolerance);
    shape.limits.extent_records = 3;
    shape.limits.unrolled_extent_records = 6;
    start(shape);
  }

  void kill_racks() {
    living_ = holders("s");
    dead_.assign(living_.begin(), living_.begin() + GetParam().dead);
    living_.erase(living_.begin(), living_.begin() + GetParam().dead);
    for (Node* node : dead_) node->power_off();
  }

  void append(ScriptedSession& session, int blocks) {
    for (int i = 0; i < blocks; ++i) {
      written_["s"].push_back(text_of(std::to_string(written_["s"].size())));
      ASSERT_EQ(session.append(written_["s"].back(), {.critical = true}).outcome(), "ok") << i;
    }
  }

  void expect_the_full_tolerance() {
    ASSERT_TRUE(within(1min, [&] { return may_stop(*living_[0]); }));
    EXPECT_TRUE(within(5min, [&] { return RepairTotals(report()).is_idle(); }));
    for (uint32_t i = 0; i < GetParam().tolerance; ++i) living_[i]->power_off();
    EXPECT_EQ(resume_and_read("s"), written_["s"]);
  }

  std::vector<Node*> dead_;
  std::vector<Node*> living_;
};

TEST_P(DeadRacks, StopNoWritesAndGetTheirVotesWhenTheyReturn) {
  start_with();
  ScriptedSession session = fill("s", 1, 0);
  kill_racks();
  append(session, 20);
  EXPECT_FALSE(may_stop(*living_[0]));
  for (Node* node : dead_) node->power_on();
  expect_the_full_tolerance();
}

TEST_P(DeadRacks, StopNoWritesOnceForgottenAndAreMadeUpForByNewOnes) {
  start_with();
  ScriptedSession session = fill("s", 1, 0);
  kill_racks();
  ASSERT_TRUE(forget(cluster(), dead_));
  append(session, 20);
  run_for(5min);
  for (const Node* node : dead_) cluster().add_node("new-" + node->rack());
  expect_the_full_tolerance();
}

TEST_P(DeadRacks, KeepTheirVotesWhileTheExtentTakesWrites) {
  start_with();
  ScriptedSession session = fill("s", 1, 0);
  kill_racks();
  run_for(5min);
  append(session, 4);
  run_for(5min);
  EXPECT_EQ(open_extent(manifest("s")).position(), 0);
}

TEST_P(DeadRacks, StopNoResumeAfterAPowerCut) {
  start_with(/*disk_bytes=*/4 * kMiB);
  leave("s", 2, 0);
  kill_racks();
  for (int cut = 0; cut < 3; ++cut) {
    power_cycle(living_);
    run_for(30s);
    const auto resumed = ScriptedSession::resume(cluster().client("owner"), "s");
    ASSERT_EQ(resumed.outcome(), "ok");
    ScriptedSession session = *resumed;
    append(session, 1);
  }
  EXPECT_EQ(manifest("s").recoveries(), 0);
  for (Node* node : dead_) node->power_on();
  expect_the_full_tolerance();
}

TEST_P(DeadRacks, MayTakeThePlaceOfOthersAfterAPowerCut) {
  start_with(/*disk_bytes=*/4 * kMiB);
  ScriptedSession session = fill("s", 1, 0);
  kill_racks();
  append(session, 8);
  for (Node* node : living_) node->power_off();
  for (Node* node : dead_) node->power_on();
  for (size_t i = GetParam().tolerance; i < living_.size(); ++i) living_[i]->power_on();
  run_for(30s);
  EXPECT_EQ((*ScriptedSession::open(cluster().client("reader"), "s")).blocks(), written_["s"]);
  EXPECT_EQ(resume_and_read("s"), written_["s"]);
}

TEST_P(DeadRacks, DoSoEvenIfNoOtherNodeHasRebooted) {
  start_with(/*disk_bytes=*/4 * kMiB);
  ScriptedSession session = fill("s", 1, 0);
  kill_racks();
  append(session, 8);
  const std::vector<Node*> broken(living_.begin(), living_.begin() + GetParam().tolerance);
  for (Node* node : broken) node->power_off();
  for (Node* node : dead_) node->power_on();
  ASSERT_TRUE(forget(cluster(), broken));
  run_for(30s);
  EXPECT_EQ(resume_and_read("s"), written_["s"]);
}

TEST_P(DeadRacks, StopNoRecoveryOnceForgotten) {
  start_with();
  leave("s", 2, 0);
  kill_racks();
  ASSERT_TRUE(forget(cluster(), dead_));
  for (Node* node : living_) restart_without_witness(*node);
  run_for(30s);
  Future<Recovery> recovery(cluster().world());
  cluster().client("operator").recover("s", {}, kScriptTimeout, recovery.callback());
  ASSERT_EQ(recovery.outcome(), "ok");
  EXPECT_EQ(resume_and_read("s"), written_["s"]);
}

TEST_P(DeadRacks, AreWhatARefusedCreateBlames) {
  start_with();
  leave("s", 1, 0);
  kill_racks();
  const auto began = cluster().world().now();
  const auto created = ScriptedSession::create(cluster().client("a"), "new").wait();
  ASSERT_FALSE(created.ok());
  EXPECT_THAT(created.error().message, testing::HasSubstr("bring racks back"));
  EXPECT_LT(cluster().world().now() - began, kScriptTimeout / 2);
}

std::string name_of_outage(const testing::TestParamInfo<Outage>& info) {
  const auto [racks, tolerance, dead, zones] = info.param;
  return fmt::format("{}Of{}", dead, racks) + (zones > 0 ? fmt::format("In{}Zones", zones) : "");
}

INSTANTIATE_TEST_SUITE_P(Few, DeadRacks,
                         testing::Values(Outage{3, 1, 1}, Outage{5, 2, 1}, Outage{6, 2, 2},
                                         Outage{9, 3, 1}, Outage{9, 3, 3}, Outage{10, 3, 3},
                                         Outage{3, 1, 1, 3}, Outage{9, 3, 3, 3}, Outage{9, 3, 3, 8},
                                         Outage{9, 3, 2, 9}, Outage{10, 3, 3, 8}),
                         name_of_outage);

TEST_F(FewestRacks, ControlLoseNothingInTen) {
  start({.racks = 10});
  leave("s", 2, 0);
  const std::vector<Node*> old = holders("s");
  for (int slot = 0; slot < 5; ++slot) {
    slot < 2 ? old[slot]->power_off() : power_cycle({old[slot]});
    run_for(10min);
  }
  expect_intact("s");
}

// The open extent keeps its majority, but has fewer slots left than a write needs.
class BareMajority : public DeadRacks {
 protected:
  void stop_racks() {
    living_ = holders("s");
    dead_.assign(living_.begin(), living_.begin() + GetParam().dead);
    living_.erase(living_.begin(), living_.begin() + GetParam().dead);
    for (Node* node : dead_) node->crash();
  }
};

TEST_P(BareMajority, TakesWritesInANarrowerExtent) {
  start_with();
  ScriptedSession session = fill("s", 1, 0);
  stop_racks();
  append(session, 1);
  run_for(5min);
  EXPECT_EQ(open_extent(manifest("s")).position(), 1);
  for (Node* node : dead_) node->start();
  expect_the_full_tolerance();
}

TEST_P(BareMajority, KeepsItsExtentWhileNobodyWrites) {
  start_with();
  leave("s", 1, 0);
  stop_racks();
  run_for(5min);
  EXPECT_EQ(open_extent(manifest("s")).position(), 0);
}

INSTANTIATE_TEST_SUITE_P(Few, BareMajority,
                         testing::Values(Outage{7, 2, 3}, Outage{9, 3, 4}, Outage{11, 3, 5},
                                         Outage{14, 3, 6}),
                         name_of_outage);

using RebootsBesideDeadRacks = DeadRacks;

TEST_P(RebootsBesideDeadRacks, LoseNothing) {
  start_with();
  leave("s", 2, 0);
  kill_racks();
  for (Node* node : living_) {
    run_for(10min);
    power_cycle({node});
  }
  run_for(10min);
  EXPECT_LE(count("repair.rolls"), living_.size());
  EXPECT_EQ(resume_and_read("s"), written_["s"]);
}

INSTANTIATE_TEST_SUITE_P(Few, RebootsBesideDeadRacks,
                         testing::Values(Outage{5, 2, 1}, Outage{9, 3, 2}, Outage{9, 3, 3},
                                         Outage{10, 3, 2}, Outage{10, 3, 3}, Outage{9, 3, 3, 3},
                                         Outage{9, 3, 3, 8}, Outage{10, 3, 3, 8}),
                         name_of_outage);

}  // namespace
}  // namespace shardkeep::sim
