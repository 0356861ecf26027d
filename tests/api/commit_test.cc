// Commits through the public C++ API, on a real cluster.
#include "tests/cluster/fixture.h"

namespace shardkeep::rig {
namespace {

using ApiCommit = ClusterTest;
using testing::ElementsAre;

TEST_F(ApiCommit, TruncatesThenOverwritesThenAppends) {
  Session session = start();
  const Content old(100), page(3000), step(70'000);
  EXPECT_THAT(must(session.commit({.appends = {{old}, {old}, {old, "last"}}})).indexes,
              ElementsAre(0, 1, 2));
  const Committed committed = must(session.commit(
      {.truncate = 2, .writes = {{1, old}, {1, page, true}}, .appends = {{step, "last"}}}));
  EXPECT_THAT(committed.indexes, ElementsAre(2));
  EXPECT_TRUE(committed.is_protected);
  Session next = must(cluster->connect().resume("s"));
  EXPECT_EQ(next.size(), 3U);
  EXPECT_TRUE(std::ranges::equal(must(next.read(1)).data, std::span<const std::byte>(page)));
  EXPECT_TRUE(must(next.info(1)).critical);
  EXPECT_EQ(must(next.info(must(next.find("last")))).size, 70'000U);
  EXPECT_THAT(session.commit({}), FailsWith(ErrorCode::kFenced));
}

TEST_F(ApiCommit, IsOneWriteOfAPipeline) {
  Session session = start();
  const Content block(100);
  const Pipeline pipeline = session.pipeline();
  const Commit wrong{.writes = {{0, block}}, .appends = {{block}}};
  EXPECT_THAT(session.commit(wrong, {.pipeline = pipeline}), FailsWith(ErrorCode::kNotFound));
  EXPECT_THAT(session.append(block, {.pipeline = pipeline}), FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(session.commit({.appends = {{block}}}, {.pipeline = pipeline}),
              FailsWith(ErrorCode::kUnavailable));
  EXPECT_EQ(session.size(), 0U);
}

}  // namespace
}  // namespace shardkeep::rig
