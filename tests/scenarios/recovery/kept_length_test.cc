// The length that a recovery has kept, in manifests that do not state it.
#include <gtest/gtest.h>

#include "core/paxos/roll.h"

namespace shardkeep {
namespace {

class KeptLength : public testing::Test {
 protected:
  KeptLength() { manifest.add_extents(); }

  void roll(uint64_t owner, uint32_t blocks, uint32_t records = 1) {
    wire::Mark mark;
    mark.set_closed(true);
    mark.set_owner(owner);
    mark.set_blocks(blocks);
    mark.mutable_last_run()->set_end(records);
    apply_roll(manifest, mark, {});
  }

  wire::Manifest manifest;
};

TEST_F(KeptLength, IsThatOfTheOnlyRollThatChangedTheOwner) {
  roll(0, 3);
  roll(1, 5);
  EXPECT_EQ(blocks_kept_by_recovery(manifest), 5);
}

TEST_F(KeptLength, OutlastsTheRecoverysEmptyExtent) {
  roll(1, 5);
  roll(1, 5, 0);
  EXPECT_EQ(blocks_kept_by_recovery(manifest), 5);
}

TEST_F(KeptLength, IsNeverTooHighIfSeveralRollsMayBeTheRecovery) {
  roll(1, 5);
  roll(2, 9);
  EXPECT_EQ(blocks_kept_by_recovery(manifest), 5);
  manifest.mutable_extents()->DeleteSubrange(0, 1);
  EXPECT_EQ(blocks_kept_by_recovery(manifest), 0);
}

TEST_F(KeptLength, StaysZeroIfTheRecoveryHasKeptNothing) {
  roll(1, 0);
  roll(2, 5);
  EXPECT_EQ(blocks_kept_by_recovery(manifest), 0);
}

}  // namespace
}  // namespace shardkeep
