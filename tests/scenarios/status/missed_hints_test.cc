// No verdict of safety rests on a hint having arrived. The sweep that makes up for lost hints is as
// slow here as among 60,000 sessions.
#include "core/manifests/deputies.h"
#include "core/manifests/manifest_keys.h"
#include "tests/scenarios/operated.h"
#include "wire/packed.h"

namespace shardkeep::sim {
namespace {

class MissedHints : public Operated {
 protected:
  void begin(Shape shape, uint64_t seed = 1) {
    shape.server.least_manifest_sweep_period = 14min;
    start(std::move(shape), seed);
  }
  GatePtr lose_hints() { return cluster().network().hold(requests(Request::kManifestChanged)); }
  bool is_called_healthy() {
    const ClusterReport seen = report();
    return repair::is_safe(seen.safety) && RepairTotals(seen).is_idle();
  }
  std::vector<Host*> etcd() {
    return {&cluster().etcd().host(0), &cluster().etcd().host(1), &cluster().etcd().host(2)};
  }
};

// While the steward is frozen, another moves a slot to a node of which the first knows nothing.
class MissedMove : public MissedHints {
 protected:
  void SetUp() override {
    begin({.racks = 32, .nodes_per_rack = 2});
    leave("s", 0, 3);
    Request roll;
    roll.mutable_prepare()->set_session("s");
    roll.mutable_prepare()->set_session_id(manifest("s").id());
    roll.mutable_prepare()->set_position(1);
    for (const Node& node : cluster().nodes()) {
      if (std::ranges::count(holders("s"), node.rack(), &Node::rack) > 0)
        roll.mutable_prepare()->add_avoid(raw(node.id()));
    }
    ASSERT_EQ(ask(seed(), roll).status(), wire::Reply::OK);
    run_for(1min);
    const wire::Manifest before = manifest("s");
    const std::vector<Node*> sealed = holders_of(cluster(), before.extents(0));
    absent = &steward("s");
    absent->process().pause();
    run_for(10s);
    for (int slot = 0; slot < kBulkCopies && !unknown; ++slot) {
      if (std::ranges::count(holders("s"), sealed[slot]) > 0) continue;
      sealed[slot]->power_off();
      run_for(10s);
      sealed[slot]->power_on();
      run_for(8s);
      Node* now = holders_of(cluster(), manifest("s").extents(0))[slot];
      if (!nodes_of(before).contains(now->id())) unknown = now;
    }
    ASSERT_TRUE(unknown);
    ASSERT_EQ(open_extent(manifest("s")).id(), open_extent(before).id());
  }

  void let_the_steward_return() {
    absent->process().resume();
    run_for(10s);
    ASSERT_TRUE(within(1min, [&] { return is_called_healthy(); }));
    ASSERT_EQ(&steward("s"), absent);
  }

  Node* absent = nullptr;
  Node* unknown = nullptr;
};

TEST_F(MissedMove, IsNotCalledHealthyBeforeTheNewHoldersRebootIsRepaired) {
  let_the_steward_return();
  power_cycle({unknown});
  ASSERT_TRUE(within(1min, [&] { return unknown->is_caught_up() || is_called_healthy(); }));
  EXPECT_THAT(copies("s"), testing::Each(testing::Ge(kBulkCopies)));
}

TEST_F(MissedMove, IsRepairedAfterTheNewHoldersDeathThoughNobodyAsks) {
  let_the_steward_return();
  unknown->power_off();
  EXPECT_TRUE(within(2min, [&] { return is_whole("s"); }));
}

TEST_F(MissedMove, IsRepairedAfterCorruptionOnTheNewHolder) {
  const GatePtr hints = lose_hints();
  let_the_steward_return();
  corrupt(*unknown);
  EXPECT_TRUE(within(2min, [&] { return is_whole("s"); }));
}

TEST_F(MissedMove, AllowsNoStopWhileTheStewardCannotReadTheManifest) {
  const GatePtr hints = lose_hints();
  GatePtr cut = sever({&absent->host()}, etcd());
  absent->process().resume();
  run_for(3s);
  power_cycle({unknown});
  within(1min, [&] { return is_whole("s") || may_stop(*holders("s")[0]); });
  EXPECT_TRUE(is_whole("s") || !may_stop(*holders("s")[0]));
  cut.reset();
  EXPECT_TRUE(within(1min, [&] { return is_whole("s") && is_called_healthy(); }));
}

// The steward is never taken for down, so only its key in etcd can tell it of the deputy's move.
TEST_F(MissedHints, AMoveByADeputyIsRepairedAfterTheNewHoldersReboot) {
  begin({.racks = 14, .nodes_per_rack = 3});
  leave("s", 0, 3);
  Request roll;
  roll.mutable_prepare()->set_session("s");
  roll.mutable_prepare()->set_session_id(manifest("s").id());
  roll.mutable_prepare()->set_position(1);
  ASSERT_EQ(ask(seed(), roll).status(), wire::Reply::OK);
  run_for(1min);
  wire::Manifest moved = manifest("s");
  ASSERT_EQ(moved.extents_size(), 2);
  wire::Holder& holder = *moved.mutable_extents(0)->mutable_slots(0)->mutable_holder();
  Node& unknown = *std::ranges::find_if(cluster().nodes(), [&](const Node& node) {
    return node.rack() == holder.rack() && !names("s", node);
  });
  holder.set_node(raw(unknown.id()));
  pack(moved);
  const KeySpace& keys = cluster().etcd().keys();
  const KvPage all = keys.range({"shardkeep/", "shardkeep0"}, keys.revision());
  const std::string key = std::ranges::find_if(all.entries, [](const KvEntry& entry) {
                            return entry.key.ends_with(key_of("s"));
                          })->key;
  const std::string prefix = key.substr(0, key.size() - key_of("s").size());
  cluster().etcd().commit({.writes = {write_of(key, moved.SerializeAsString()),
                                      {prefix + deputy_key(steward("s").id()), ""}}});
  ASSERT_FALSE(is_whole("s"));
  power_cycle({&unknown});
  EXPECT_TRUE(within(1min, [&] { return is_whole("s"); }));
}

TEST_F(MissedHints, ARecoveryWhoseNodesReadTheManifestJustBeforeItAllowsNoRebootThatLosesBlocks) {
  begin(three_racks());
  leave("s", 24, 0);
  steer([](wire::Steer& s) { s.set_cap_bytes_per_s(kBlockBytes); });
  run_for(10s);
  Node& survivor = steward("s");
  power_cycle(holders_but(survivor));
  run_for(2min);
  const GatePtr hints = lose_hints();
  GatePtr writes = cluster().network().hold(etcd_writes());
  Future<Recovery> recovery(cluster().world());
  cluster().client("recovery").recover("s", {}, kScriptTimeout, recovery.callback());
  Request question;
  question.mutable_node_status()->set_stopping("");
  while (!recovery.is_ready()) {
    if (!writes->held().empty()) {
      for (Node& node : cluster().nodes()) ask(node, question);
      run_for(10ms);
      writes->release();
    }
    run_for(10ms);
  }
  writes.reset();
  ASSERT_TRUE(recovery.ok());
  ASSERT_TRUE(within(10min, [&] { return may_stop(survivor); }));
  power_cycle({&survivor});
  run_for(5s);
  expect_intact("s");
}

TEST_F(MissedHints, ASessionThatIsCreatedAfterOneOfItsNodesHasDiedHoldsUpAStop) {
  begin({.racks = 14});
  const GatePtr hints = lose_hints();
  GatePtr slow = cluster().network().hold(requests(Request::kCreate));
  const auto created = ScriptedSession::create(cluster().client("owner"), "s");
  run_for(100ms);
  cluster().nodes().back().crash();
  run_for(10s);
  ASSERT_TRUE(within(5s, [&] { return may_stop(seed()); }));
  slow.reset();
  ASSERT_TRUE((*created).append(text_of("x"), {.critical = true}).ok());
  ASSERT_TRUE(names("s", cluster().nodes().back()));
  EXPECT_FALSE(may_stop(seed()));
}

TEST_F(MissedHints, ALossIsNotReportedOnceItsSessionWasDeletedBehindAFrozenNodesBack) {
  for (const bool is_steward : {true, false}) {
    begin({.racks = 20});
    leave("s", 0, 1);
    run_for(5s);
    const std::vector<Node*> old = holders("s");
    power_cycle({old[0], old[1], old[2]});
    run_for(1min);
    ASSERT_EQ(RepairTotals(report()).lost_blocks, 1);
    Node& frozen = is_steward ? steward("s") : *holders_but(steward("s"))[0];
    frozen.process().pause();
    run_for(10s);
    const GatePtr hints = lose_hints();
    ASSERT_TRUE(ScriptedSession::remove(cluster().client("operator"), "s").ok());
    frozen.process().resume();
    run_for(15s);
    EXPECT_EQ(RepairTotals(report()).lost_blocks, 0) << is_steward;
  }
}

}  // namespace
}  // namespace shardkeep::sim
