// etcd keeps every old value until it is compacted, so writing fast is a way to fill it.
#include "tests/core/catalog/rig.h"

namespace shardkeep {
namespace {

using History = ClusterTest;

TEST_F(History, IsCompactedAsBytesAreWrittenWhicheverNodesWriteThem) {
  start(3, 10);
  const auto rewrite = [&](int times, size_t bytes) {
    const auto edit = [&](const auto&) { return Catalog::Change{std::string(bytes, 'x')}; };
    for (int i = 0; i < times; ++i) {
      Catalog& catalog = nodes[i % nodes.size()]->catalog;
      ASSERT_TRUE(await<Catalog::Outcome>(
          [&](auto done) { return catalog.update("key", edit, Urgency::kForeground, done); }));
    }
  };
  rewrite(600, 100);
  EXPECT_LE(world.count("catalog.compacted_for_volume"), 1);
  rewrite(600, 700 * kKiB);  // 14 MiB from each node, and about 13 compactions.
  EXPECT_GE(world.count("catalog.compacted_for_volume"), 3);
}

}  // namespace
}  // namespace shardkeep
