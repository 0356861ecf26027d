// Freeing, rolls and verdicts, while what they rest on keeps changing.
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

using wire::Request;

class Unsettled : public Operated, public testing::WithParamInterface<int> {};

TEST_P(Unsettled, TwoRacksThatFailWhileParityIsBeingFreedLoseNothing) {
  start({.racks = 14 + GetParam() % 7}, GetParam());
  ScriptedSession session = fill("s", 0, 1, {.critical_last = 1});
  GatePtr releases = cluster().network().hold(requests(Request::kRelease));
  ASSERT_TRUE(session.append(written_["s"].emplace_back(text_of("next"))).ok());
  ASSERT_TRUE(within(10min, [&] { return !releases->held().empty(); }));
  const std::vector<Node*> old = holders("s");
  power_cycle({old[GetParam() % 5], old[5 + GetParam() % 4]});
  run_for(GetParam() * 37 % 100 * 100ms);
  releases.reset();
  expect_intact("s");
  EXPECT_TRUE(within(5min, [&] { return std::ranges::min(copies("s")) >= kBulkCopies; }));
}

TEST_P(Unsettled, AStewardThatAloneCannotReachSomeNodesStopsRolling) {
  start({.racks = 14 + GetParam() % 7}, GetParam());
  leave("s", 2, 2);
  Host& host = steward("s").host();
  const std::vector<Node*> others = holders_but(steward("s"));
  const GatePtr cut = cluster().network().cut({&host}, hosts_of(others, 0, 1 + GetParam() % 2));
  power_cycle({others[2 + GetParam() % 9]});
  run_for(10min);
  const uint64_t rolls = count("repair.rolls");
  EXPECT_GT(rolls, 0);
  run_for(10min);
  EXPECT_EQ(count("repair.rolls"), rolls);
  EXPECT_GE(std::ranges::min(copies("s")), kBulkCopies);
  expect_intact("s");
}

TEST_P(Unsettled, AReadGetsItsVerdictWhileDrainsKeepMovingTheExtent) {
  start({.racks = 24}, GetParam());
  ScriptedSession session = fill("s", 2, 2, {.critical_last = 0});
  const std::vector<Node*> old = holders("s");
  power_cycle({old[0], old[1], old[2]});
  bool has_ended = false;
  ErrorCode code{};
  run_for(GetParam() * 37 % 100 * 100ms);
  for (int step = 0; step < 60 && !has_ended; ++step) {
    if (step == 3) {
      session.handle().read(2, {}, kScriptTimeout, [&](const Result<Block>& block) {
        has_ended = true;
        if (!block) code = block.error().code;
      });
    }
    if (const Node* node = holders_of(cluster(), manifest("s").extents(0))[3 + step % 7]) {
      drain(*node);
      run_for(500ms);
      steer([&](wire::Steer& change) { change.set_undrain(node->name()); });
    }
  }
  ASSERT_TRUE(within(1min, [&] { return has_ended; }));
  EXPECT_THAT(code, testing::AnyOf(ErrorCode::kLost, ErrorCode::kLostForNow));
}

TEST_P(Unsettled, AClientThatRunsAThirdOfTheTimeGetsItsVerdict) {
  start({.racks = 24}, GetParam());
  leave("s", 2, 2);
  const std::vector<Node*> old = holders("s");
  for (int slot = 0; slot < 12; ++slot)
    slot < 3 ? old[slot]->crash() : old[slot]->process().pause();
  Client& client = cluster().client("starved");
  const Future<ScriptedSession> resumed = ScriptedSession::resume(client, "s");
  const Duration turn = (1 + GetParam() * 37 % 100) * 10ms;
  for (Duration spent{}; spent < kScriptTimeout; spent += 3 * turn) {
    run_for(turn);
    client.process().pause();
    run_for(2 * turn);
    client.process().resume();
  }
  EXPECT_EQ(resumed.outcome(), "lost_for_now");
}

INSTANTIATE_TEST_SUITE_P(Seeds, Unsettled, testing::Range(1, 5));

}  // namespace
}  // namespace shardkeep::sim
