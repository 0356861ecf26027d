// A long session is repaired, and its steward keeps its work, while its owner never rests.
#include "core/manifests/deputies.h"
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

constexpr int kOldBlocks = 160;

enum class Work : uint8_t { kAppends, kTruncates, kSnapshots, kOverwritesAndSnapshots };

// A scan of the old blocks takes some forty batches, and so outlasts many rolls.
class BusyOwner : public Operated, public testing::WithParamInterface<Work> {
 protected:
  void start_session(CreateOptions options = {}) {
    Shape shape{.racks = 18, .nodes_per_rack = 4, .arena_bytes = 4 * kMiB};
    shape.limits.extent_records = 4;
    shape.server.repair_batch_records = 4;
    start(shape);
    session_ = fill("s", 0, 0, options);
    for (int i = 0; i < kOldBlocks; ++i) {
      ASSERT_TRUE(session_->append(written_["s"].emplace_back(text_of(std::to_string(i)))).ok());
      run_for(20ms);  // For the roll.
    }
    ASSERT_GE(cluster().session("s")->extents_size(), 30);
    cluster().network().conditions().delay = 20ms;
  }

  void work_for(Duration span, Work work) {
    const Duration end = cluster().world().now() + span;
    while (cluster().world().now() < end) {
      step(work);
      run_for(50ms);
    }
  }

  void step(Work work) {
    const uint32_t index = work == Work::kOverwritesAndSnapshots ? *session_->write(0, "again")
                                                                 : *session_->append("more");
    if (work == Work::kTruncates && index % 2 == 0) {
      ASSERT_TRUE(session_->append("taken back").ok());
      ASSERT_TRUE(session_->truncate(index + 1).ok());
    } else if (work >= Work::kSnapshots) {
      ASSERT_TRUE(session_->snapshot({.keep_last = 2}).ok());
    }
  }

  std::vector<Node*> nodes_in_the_racks_of(std::span<Node* const> holders) {
    std::vector<Node*> nodes;
    for (Node& node : cluster().nodes()) {
      if (std::ranges::count(holders, node.rack(), &Node::rack) > 0) nodes.push_back(&node);
    }
    return nodes;
  }

  bool is_repair_idle() {
    const wire::RepairReport report = status();
    return report.sessions() == 1 && report.busy_sessions() == 0 && report.degraded_blocks() == 0 &&
           may_stop(seed());
  }

  // Racks fail in two waves, which together take more than a block's parity. The second comes once
  // repair is idle, or after twice the 30 s that it takes beside an idle owner.
  // The blocks of a forkable session are all critical.
  int old_blocks_lost_beside(Work work, bool racks_return_empty = false) {
    const std::vector<Node*> oldest = holders_of(cluster(), cluster().session("s")->extents(0));
    work_for(2s, work);
    const size_t first = work >= Work::kSnapshots ? 3 : 2;
    const std::vector<Node*> first_wave = nodes_in_the_racks_of(std::span(oldest).first(first));
    if (racks_return_empty) {
      power_cycle(first_wave);
    } else {
      for (Node* node : first_wave) node->power_off();
    }
    work_for(10s, work);
    for (int second = 10; second < 60 && !is_repair_idle(); ++second) work_for(1s, work);
    for (Node* node : nodes_in_the_racks_of(std::span(oldest).subspan(first, first - 1)))
      node->power_off();
    session_->client().crash();
    const Texts read = resume_and_read("s");
    int lost = 0;
    for (size_t i = 1; i < kOldBlocks; ++i) lost += i >= read.size() || read[i] != written_["s"][i];
    return lost;
  }

  std::optional<ScriptedSession> session_;
};

CreateOptions options_for(Work work) {
  return {.critical_last = work == Work::kAppends ? 0U : 2U, .forkable = work >= Work::kSnapshots};
}

TEST_P(BusyOwner, LosesNoOldBlockToRacksThatFailLongAfterOthers) {
  start_session(options_for(GetParam()));
  EXPECT_EQ(old_blocks_lost_beside(GetParam()), 0);
}

TEST_P(BusyOwner, NorIfTheFirstHaveComeBackEmpty) {
  start_session(options_for(GetParam()));
  EXPECT_EQ(old_blocks_lost_beside(GetParam(), /*racks_return_empty=*/true), 0);
}

INSTANTIATE_TEST_SUITE_P(Works, BusyOwner,
                         testing::Values(Work::kAppends, Work::kTruncates, Work::kSnapshots,
                                         Work::kOverwritesAndSnapshots));

// Only a node that ranks higher takes over, so changes become ever rarer.
TEST_F(BusyOwner, KeepsItsStewardOverMostRolls) {
  start_session();
  int changes = 0;
  for (int roll = 0; roll < 30; ++roll) {
    const Node* before = &steward("s");
    for (int i = 0; i < 4; ++i) step(Work::kAppends);
    run_for(1s);
    changes += &steward("s") != before;
  }
  EXPECT_LE(changes, 1);
}

// No steward answers placement, so each leaves the next extent, as a full one would.
TEST_F(BusyOwner, IsRepairedEvenIfEveryRollChangesItsSteward) {
  start_session();
  const auto first = std::make_shared<NodeId>();
  cluster().tap_manifests([first](const wire::Manifest& now) { *first = first_holder(now); });
  const GatePtr probes =
      cluster().network().hold(requests(Request::kPing) & [first](const Packet& packet) {
        return packet.request->to_node() == raw(*first);
      });
  EXPECT_EQ(old_blocks_lost_beside(Work::kAppends), 0);
}

}  // namespace
}  // namespace shardkeep::sim
