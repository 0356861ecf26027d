// etcd keeps every old value until it is compacted, so writing fast is a way to fill it.
#include "tests/core/catalog/rig.h"

namespace shardkeep {
namespace {

struct History : ClusterTest {
  History() { start(3, 10); }

  void rewrite(int times, size_t bytes) {
    const auto edit = [&](const auto&) { return Catalog::Change{std::string(bytes, 'x')}; };
    for (int i = 0; i < times; ++i) {
      Catalog& catalog = nodes[i % nodes.size()]->catalog;
      ASSERT_TRUE(await<Catalog::Outcome>(
          [&](auto done) { return catalog.update("key", edit, Urgency::kForeground, done); }));
    }
  }
};

TEST_F(History, IsCompactedAsBytesAreWrittenWhicheverNodesWriteThem) {
  rewrite(600, 100);
  EXPECT_LE(world.count("catalog.compacted_for_volume"), 1);
  rewrite(600, 700 * kKiB);  // 14 MiB from each node, and about 13 compactions.
  EXPECT_GE(world.count("catalog.compacted_for_volume"), 3);
}

// With a million sessions, a compaction takes longer than a churn needs to write 32 MiB.
TEST_F(History, OfALargeDatabaseIsCompactedOnceItIsAQuarterOfThat) {
  etcd.behaviour().size_in_use = 1024 * kMiB;
  size_t wins = 0;
  etcd.tap([&](const KvTxn& txn) { wins += txn.writes.back().key.ends_with("/compaction"); });
  const auto write_until = [&](size_t wanted) {
    for (int left = 1500; left > 0 && wins < wanted; --left) {
      rewrite(1, 700 * kKiB);
      world.run_for(100ms);
    }
    ASSERT_EQ(wins, wanted);
  };
  write_until(7);
  EXPECT_EQ(world.count("catalog.compacted_for_volume"), 0);
  write_until(8);
  EXPECT_EQ(world.count("catalog.compacted_for_volume"), 1);
}

}  // namespace
}  // namespace shardkeep
