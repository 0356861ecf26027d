// The campaign's own checks, in situations that invite a false alarm (journal/runs/campaigns.md).
// Each excuse is paired with a case that must still be a violation.
#include "sim/campaign/convergence_check.h"
#include "sim/campaign/redundancy.h"
#include "sim/cluster/arena_snapshot.h"
#include "tests/rig/arena.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

using testing::HasSubstr;

const std::string kSession = "s0";

// At a tolerance of 1 and k = 1, an extent has three slots.
Shape three_racks() {
  Shape shape{.racks = 3};
  shape.server.founding.set_tolerance(1);
  return shape;
}

// The parts of a campaign, without its nemesis and its random calls.
class Checked {
 public:
  explicit Checked(const Shape& shape = three_racks()) : config{.shape = shape}, s(shape) {}

  Future<TrackedHandlePtr> create() {
    Future<TrackedHandlePtr> handle(s.world());
    oracle().create(s.client("a"), {}, nullptr, 10s, handle.callback());
    return handle;
  }
  std::string open() {
    const Future<TrackedHandlePtr> handle(s.world());
    oracle().open(s.client("b"), false, 10s, handle.callback());
    return handle.outcome();
  }
  std::string append(const TrackedHandlePtr& owner, uint32_t size = 100) {
    const Future<Ok> appended(s.world());
    oracle().write(owner, {.size = size, .critical = true}, 10s, appended.callback());
    return appended.outcome();
  }

  // As the nemesis does it.
  void destroy(Node& node) {
    ctx.ledger.note_restarted(node);
    ctx.ledger.note_destroyed(node);
    restart_empty(node);
  }

  Oracle& oracle() { return workload.sessions().front().oracle; }
  const std::string& violation() const { return ctx.verdict.violation(); }

  SeedConfig config;
  Scenario s;
  OracleContext ctx{s};
  Workload workload{ctx, config};
  ConvergenceCheck convergence{ctx, config, workload};
};

TEST(Checks, AnOwnerMayRepeatALossInALaterRoundIfItHadACauseAtFirst) {
  for (const bool was_told_in_time : {true, false}) {
    Checked c;
    const TrackedHandlePtr owner = *c.create();
    ASSERT_EQ(c.append(owner), "ok");
    for (Node& node : c.s.nodes()) c.destroy(node);
    c.s.wait(10s);
    if (was_told_in_time) {
      c.append(owner);
      ASSERT_EQ(c.append(owner), "lost");
    }
    c.ctx.ledger.reset_after_repair();
    c.append(owner);
    ASSERT_EQ(c.append(owner), "lost");
    EXPECT_EQ(c.violation().empty(), was_told_in_time) << c.violation();
  }
}

TEST(Checks, AForgivenFaultCountsForAnExtentThatWasChosenBeforeItAndUsedAfterIt) {
  for (const bool was_a_fault : {true, false}) {
    Checked c;
    GatePtr late = c.s.hold(requests(Request::kCreate));
    const Future<TrackedHandlePtr> created = c.create();
    ASSERT_TRUE(c.s.until_held(late));
    std::vector<Node*> others;
    for (Node& node : c.s.nodes()) {
      if (&node.host() != late->held().front()->to) others.push_back(&node);
    }
    // It does not register again, which would make etcd refuse the extent.
    if (was_a_fault) c.ctx.ledger.note_restarted(*others[0]);
    others[0]->crash();
    others[0]->wipe();
    others[0]->lose_witness();
    c.ctx.ledger.reset_after_repair();
    late.reset();
    ASSERT_TRUE(created.ok());

    others[0]->start();
    c.destroy(*others[1]);
    c.s.wait(10s);
    ASSERT_EQ(c.open(), "lost");
    EXPECT_EQ(c.violation().empty(), was_a_fault) << c.violation();
  }
}

TEST(Checks, FaultsAreForgivenOnlyOnceEveryCorruptFragmentHasBeenFound) {
  Checked c;
  // Nobody reads this session, so only the scrubber finds the damage.
  ASSERT_TRUE(
      (*ScriptedSession::create(c.s.client("other"), "unread")).append("x", kCritical).ok());
  c.s.wait(1s);
  Node& node = c.s.nodes().front();
  c.ctx.ledger.note_destroyed(node);
  const auto fragments = list_fragments(node.memory());
  for (const FragmentLocation& fragment : *fragments)
    node.memory()[fragment.offset] ^= std::byte{1};
  EXPECT_THAT(find_unnoticed_damage(c.s), HasSubstr(node.name()));

  c.convergence.after_round();
  EXPECT_EQ(c.violation(), "");
  EXPECT_TRUE(c.ctx.ledger.destroyed().empty());
  EXPECT_TRUE(
      std::ranges::all_of(ArenaSnapshot(c.s).fragments(), &ArenaSnapshot::Fragment::intact));
}

TEST(Checks, AWriteToFullNodesMayTimeOutOnlyIfEtcdTakesNoWrite) {
  for (const bool is_etcds_fault_known : {true, false}) {
    Shape shape{.racks = 5, .nodes_per_rack = 2, .arena_bytes = 64 * kKiB};
    shape.server.founding.set_tolerance(2);
    Checked c(shape);
    const TrackedHandlePtr owner = *c.create();
    for (Node& node : c.s.nodes()) {
      if (node.rack() == "rack-4") node.crash();
    }
    // If the ledger knows nothing of this, it stands for a bug in the gateways.
    const auto known = is_etcds_fault_known ? c.ctx.ledger.disturb_etcd() : nullptr;
    for (int member = 0; member < c.s.etcd().size(); ++member) c.s.etcd().freeze(member);
    c.s.wait(5s);
    std::string outcome = "ok";
    while (outcome == "ok") outcome = c.append(owner, 4 * kKiB);
    ASSERT_EQ(outcome, "unavailable");
    EXPECT_EQ(c.violation().empty(), is_etcds_fault_known) << c.violation();
  }
}

TEST(Checks, ASessionNeedNotExpireWhileItNamesAMemberWhoseSuccessorNeverRegistered) {
  Checked c;
  c.config.longest_ttl = 5min;
  c.config.round_length = 1s;
  Mortals mortals(c.ctx, c.config);
  mortals.start();
  ASSERT_TRUE(c.s.world().run_until([&] { return c.s.manifest("t0").has_value(); }));
  mortals.stop();
  c.s.nodes()[0].crash();
  c.s.nodes()[0].replace_identity();
  c.destroy(c.s.nodes()[1]);
  c.destroy(c.s.nodes()[2]);
  EXPECT_TRUE(c.convergence.holds_within(30min, [&] { return mortals.overdue().empty(); }));
}

TEST(Checks, HeadersThatForgivenFaultsHaveDestroyedStayExcusedAndNoOthers) {
  Checked c;
  const TrackedHandlePtr owner = *c.create();
  for (int i = 0; i < 3; ++i) ASSERT_EQ(c.append(owner), "ok");
  const auto erase_everywhere = [&](uint32_t number) {
    Request request;
    request.mutable_release()->add_abandoned()->set_number(number);
    request.mutable_release()->set_overrules_below(UINT64_MAX);
    for (int slot = 0; slot < 3; ++slot) {
      *request.mutable_release()->mutable_slot() =
          slot_ref(open_extent(*c.s.manifest(kSession)), slot);
      holders_of(c.s, kSession)[slot]->server().handle(request, {}, [](auto&&, auto&&) {});
    }
  };
  for (Node& node : c.s.nodes()) c.ctx.ledger.note_destroyed(node);
  erase_everywhere(0);
  const Future<TrackedHandlePtr> observer(c.s.world());
  c.oracle().open(c.s.client("b"), false, 10s, observer.callback());
  note_lost_headers(c.s, (*observer)->handle.lock()->log(), c.ctx.ledger);
  c.ctx.ledger.reset_after_repair();
  ASSERT_EQ(c.open(), "ok");
  EXPECT_EQ(c.violation(), "");
  erase_everywhere(1);
  c.open();
  EXPECT_THAT(c.violation(), HasSubstr("lacks headers"));
}

}  // namespace
}  // namespace shardkeep::sim
