#include <future>
#include <thread>

#include "tests/cluster/fixture.h"

namespace shardkeep::rig {
namespace {

class RackLoss : public ClusterTest, public testing::WithParamInterface<Fault> {
 protected:
  // Some blocks have an older version, which must never come back.
  Session fill(const Shape& shape = {.racks = 20}) {
    Session session = start(shape);
    append_mixed(session, 12);
    for (const uint32_t index : {0, 1, 7}) overwrite(session, index);
    return session;
  }
  Names lose(int racks) {
    const Names names = cluster->first_racks("s", racks);
    cluster->inflict(GetParam(), names);
    return names;
  }
};

TEST_P(RackLoss, OfThreeLeavesEveryCriticalBlockAndTheSessionGoesOn) {
  fill({.racks = 17, .nodes_per_rack = 2, .memory_mib = 16});
  lose(3);
  Session resumed = resume();
  append(resumed, kUsualBlockBytes, /*critical=*/true);
  append(resumed, kUsualBlockBytes);
  EXPECT_EQ(read_back(resumed).lost_critical, 0);
  expect_exact(must(resumed.read(13)));
}

TEST_P(RackLoss, OfTwoLeavesEveryBlock) {
  fill();
  lose(2);
  expect_whole(resume());
}

TEST_P(RackLoss, DoesNotStopAnOwnerThatIsAtWork) {
  Session owner = fill();
  lose(2);
  append_mixed(owner, 6);
  overwrite(owner, 2);
  expect_whole(owner);
  expect_whole(must(cluster->connect().open("s")));
}

TEST_P(RackLoss, OfSixMakesBlocksLostAndNeverWrong) {
  fill();
  lose(6);
  Session resumed = resume();
  const Tally tally = read_back(resumed);
  ASSERT_GT(tally.lost_critical + tally.lost_bulk, 0);

  auto blocks = resumed.blocks();
  auto next = blocks.next();
  while (next && next->has_value()) next = blocks.next();
  ASSERT_THAT(next, FailsWith(ErrorCode::kLostForNow));
  ASSERT_FALSE(next.error().lost_blocks.empty());
  EXPECT_THAT(resumed.read(next.error().lost_blocks[0]), FailsWith(ErrorCode::kLostForNow));
}

TEST_P(RackLoss, OfAMajorityRefusesAResumeAndCutsNothing) {
  fill();
  const Names racks = lose(8);
  EXPECT_THAT(
      cluster->connect().resume("s", 5s),
      testing::AnyOf(FailsWith(ErrorCode::kLostForNow), FailsWith(ErrorCode::kUnavailable)));
  cluster->revive(racks);
  if (GetParam() != Fault::kPowerOff) return expect_whole(resume());

  // New incarnations have no vote (R4), so the end of the log stays unknown.
  EXPECT_THAT(cluster->connect().resume("s"), FailsWith(ErrorCode::kLost));
  Session salvaged = must(cluster->connect().open("s", {.salvage = true}));
  read_back(salvaged);
}

INSTANTIATE_TEST_SUITE_P(Racks, RackLoss,
                         testing::Values(Fault::kKill, Fault::kFreeze, Fault::kPowerOff),
                         [](const auto& info) {
                           return (std::array{"Killed", "Frozen", "PoweredOff"})[info.index];
                         });

using Restart = ClusterTest;

TEST_F(Restart, LostBlocksComeBackWithTheirHolders) {
  auto [client, owner] = start_with_client();
  append_mixed(owner, 6);
  keep_off_spares(client, owner, 1);
  const Names racks = cluster->first_racks("s", 6);
  cluster->inflict(Fault::kKill, racks);
  Session resumed = resume();
  const auto lost = resumed.read(1);
  ASSERT_THAT(lost, FailsWith(ErrorCode::kLostForNow));
  cluster->revive(racks);
  expect_whole(resumed);
}

TEST_F(Restart, OfEveryNodeAfterACleanStopLosesNothing) {
  Session owner = start();
  append_mixed(owner, 6);
  Names all;
  for (const auto& node : cluster->nodes()) all.push_back(node.name);
  cluster->inflict(Fault::kStop, all);
  cluster->revive(all);
  append_mixed(owner, 3);
  expect_whole(resume());
}

TEST_F(Restart, OfHoldersInTheMiddleOfWritesLeavesNoTornBlock) {
  Session owner = start({.memory_mib = 48});
  append_mixed(owner, 12);
  const Names racks = cluster->first_racks("s", 2);
  auto crashes = std::async(std::launch::async, [&] {
    for (int round = 0; round < 4; ++round) {
      std::this_thread::sleep_for(150ms);
      cluster->inflict(Fault::kKill, {racks[round % 2]});
      cluster->revive({racks[round % 2]});
    }
  });
  for (uint32_t i = 0; crashes.wait_for(0s) != std::future_status::ready; ++i) {
    overwrite(owner, i % 12);
  }
  crashes.get();
  expect_whole(resume());
}

}  // namespace
}  // namespace shardkeep::rig
