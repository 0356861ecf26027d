// Requests about snapshots that come late or twice (F1 to F7).
#include "core/paxos/snapshots.h"

#include <gtest/gtest.h>

#include "core/paxos/mark.h"

namespace shardkeep {
namespace {

// The manifest has the extents 10 and 11, at the positions 0 and 1.
class Snapshots : public testing::Test {
 protected:
  Snapshots() {
    manifest.mutable_forkable();
    for (const uint64_t position : {0, 1}) {
      wire::Extent& extent = *manifest.add_extents();
      extent.set_id(10 + position);
      extent.set_position(position);
    }
  }

  static wire::Moment at(uint32_t records, uint64_t position = 1) {
    wire::Mark mark;
    for (uint32_t i = 0; i < records; ++i) add_record(mark);
    return moment_of(position, mark);
  }

  static wire::Snapshot snapshot(uint64_t id, const wire::Moment& moment) {
    wire::Snapshot snapshot;
    snapshot.set_id(id);
    *snapshot.mutable_at() = moment;
    snapshot.add_extents(10);
    return snapshot;
  }

  Listed take(uint64_t id, const wire::Moment& moment = at(5), uint32_t keep_last = 0) {
    const Seen seen{manifest.recoveries(), manifest.forkable().snapshots_taken()};
    return list_snapshot(manifest, snapshot(id, moment), seen, keep_last);
  }

  wire::Manifest manifest;
};

TEST_F(Snapshots, NoneIsBehindTheHorizonWhichOnlyRises) {
  ASSERT_TRUE(raise_horizon(manifest, at(5), 0));
  EXPECT_FALSE(raise_horizon(manifest, at(9, 0), 0));
  EXPECT_EQ(take(1, at(4)), Listed::kOutdated);
  EXPECT_EQ(take(1, at(5)), Listed::kNow);
}

TEST_F(Snapshots, ALateCopyListsNoneAgain) {
  ASSERT_EQ(take(1), Listed::kNow);
  EXPECT_EQ(list_snapshot(manifest, snapshot(1, at(5)), {}), Listed::kAlready);
  ASSERT_TRUE(drop_snapshot(manifest, 1));
  ASSERT_TRUE(remove_snapshot(manifest, 1, 0));
  EXPECT_EQ(list_snapshot(manifest, snapshot(1, at(5)), {}), Listed::kOutdated);
}

TEST_F(Snapshots, OneNeedsItsExtentsAndAForkableSession) {
  EXPECT_EQ(take(1, at(5, 2)), Listed::kOutdated);
  manifest.mutable_extents()->DeleteSubrange(0, 1);
  EXPECT_EQ(take(1), Listed::kOutdated);
  manifest.clear_forkable();
  EXPECT_EQ(take(1), Listed::kNotForkable);
  EXPECT_FALSE(manifest.has_forkable());
}

TEST_F(Snapshots, NoRequestFromBeforeARecoveryCounts) {
  ASSERT_EQ(take(1), Listed::kNow);
  ASSERT_TRUE(drop_snapshot(manifest, 1));
  manifest.set_recoveries(1);
  EXPECT_EQ(list_snapshot(manifest, snapshot(2, at(5)), {0, 1}), Listed::kOutdated);
  EXPECT_FALSE(raise_horizon(manifest, at(5), 0));
  EXPECT_FALSE(remove_snapshot(manifest, 1, 0));
  EXPECT_FALSE(retire(manifest, 0));
}

TEST_F(Snapshots, OnlyADroppedOneIsRemovedAndItGainsNoChild) {
  ASSERT_EQ(take(1), Listed::kNow);
  EXPECT_FALSE(remove_snapshot(manifest, 1, 0));
  EXPECT_TRUE(may_fork(manifest, 1));
  ASSERT_TRUE(drop_snapshot(manifest, 1));
  EXPECT_FALSE(may_fork(manifest, 1));
  EXPECT_FALSE(may_drop_extent(manifest, 10));
  ASSERT_TRUE(remove_snapshot(manifest, 1, 0));
  EXPECT_TRUE(may_drop_extent(manifest, 10));
}

TEST_F(Snapshots, KeepingTheLastCountsNoneThatIsDropped) {
  for (const uint64_t id : {1, 2, 3}) ASSERT_EQ(take(id), Listed::kNow);
  ASSERT_TRUE(drop_snapshot(manifest, 3));
  ASSERT_EQ(take(4, at(5), 2), Listed::kNow);
  EXPECT_FALSE(may_fork(manifest, 1));
  EXPECT_TRUE(may_fork(manifest, 2) && may_fork(manifest, 4));
}

TEST_F(Snapshots, TheirNumberIsLimited) {
  for (int id = 1; id <= kMaxSnapshots; ++id) ASSERT_EQ(take(id), Listed::kNow);
  ASSERT_EQ(take(kMaxSnapshots + 1, at(5), kMaxSnapshots), Listed::kNow);
  ASSERT_TRUE(drop_snapshot(manifest, 2));
  ASSERT_EQ(take(kMaxSnapshots + 2), Listed::kNow) << "dropped ones do not count";
  EXPECT_EQ(take(kMaxSnapshots + 3), Listed::kTooMany);
}

TEST_F(Snapshots, ARetiredManifestStaysUntilTheLastHasGone) {
  ASSERT_EQ(take(1), Listed::kNow);
  ASSERT_TRUE(retire(manifest, 0));
  EXPECT_EQ(take(2), Listed::kOutdated);
  EXPECT_FALSE(may_fork(manifest, 1) || may_remove_manifest(manifest));
  ASSERT_TRUE(remove_snapshot(manifest, 1, 0));
  EXPECT_TRUE(may_remove_manifest(manifest));
}

TEST_F(Snapshots, NothingDiesWhileTheManifestSpares) {
  manifest.mutable_forkable()->set_spares(true);
  EXPECT_FALSE(may_remove_manifest(manifest) || may_drop_extent(manifest, 10));
  EXPECT_FALSE(raise_horizon(manifest, at(5), 0));
  ASSERT_EQ(take(1), Listed::kNow);
  ASSERT_TRUE(drop_snapshot(manifest, 1));
  EXPECT_FALSE(remove_snapshot(manifest, 1, 0));
}

TEST_F(Snapshots, ARecoveryKeepsTheLatestOfThemAndTheHorizon) {
  ASSERT_EQ(take(1, at(9, 0)), Listed::kNow);
  EXPECT_EQ(least_cut(manifest), nullptr);
  ASSERT_TRUE(raise_horizon(manifest, at(3), 0));
  EXPECT_EQ(length_of(*least_cut(manifest)), 3);
  ASSERT_EQ(take(2, at(7)), Listed::kNow);
  ASSERT_EQ(take(3, at(4)), Listed::kNow);
  EXPECT_EQ(length_of(*least_cut(manifest)), 7);
}

TEST_F(Snapshots, ARecoveryThatFindsLessIsLengthenedAndIsNotExact) {
  ASSERT_EQ(take(1, at(7)), Listed::kNow);
  wire::Roll recovery;
  recovery.set_is_exact(true);
  *recovery.mutable_final_mark() = at(9).mark();
  EXPECT_FALSE(keep_what_was_chosen(manifest, recovery));
  *recovery.mutable_final_mark() = at(2).mark();
  EXPECT_TRUE(keep_what_was_chosen(manifest, recovery));
  EXPECT_EQ(length_of(recovery.final_mark()), 7);
  EXPECT_FALSE(recovery.is_exact());
  EXPECT_FALSE(keep_what_was_chosen(manifest, recovery));

  ASSERT_TRUE(retire(manifest, 0));
  EXPECT_TRUE(keep_what_was_chosen(manifest, recovery));
  EXPECT_EQ(recovery.final_mark().owner(), kNobody);
}

}  // namespace
}  // namespace shardkeep
