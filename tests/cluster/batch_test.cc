#include <future>

#include "tests/cluster/fixture.h"

namespace shardkeep::rig {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::SizeIs;

MATCHER(Succeeds, "") { return arg.ok(); }

class Batches : public ClusterTest {
 protected:
  // All the blocks, each with a buffer of its own.
  std::vector<BlockToRead> to_read() {
    buffers.clear();
    std::vector<BlockToRead> blocks;
    for (uint32_t index = 0; index < written.size(); ++index) {
      blocks.push_back({index, buffers.emplace_back(written[index].size, std::byte{1})});
    }
    return blocks;
  }

  void expect_read(const Result<BlockInfo>& info, Content& buffer) const {
    expect_exact({must(info), buffer});
  }

  Names all_nodes() const {
    Names names;
    for (const auto& node : cluster->nodes()) names.push_back(node.name);
    return names;
  }

  std::vector<Content> buffers;
};

TEST_F(Batches, MoreBlocksThanAreReadAtOnceComeBackExactlyAndInTheOrderAskedFor) {
  Session session = start();
  std::vector<Content> data;
  std::vector<BlockToAppend> blocks;
  for (uint32_t index = 0; index < 1500; ++index) {
    written.push_back({index + 1, index % 500 == 1 ? kUsualBlockBytes : index, index % 2 == 0});
    data.push_back(content(written.back().seed, written.back().size));
    blocks.push_back({data.back(), std::to_string(index), written.back().critical});
  }
  const Results<uint32_t> indexes = session.append_batch(blocks);
  for (uint32_t index = 0; index < written.size(); ++index) EXPECT_EQ(must(indexes[index]), index);

  std::vector<BlockToRead> backwards = to_read();
  std::ranges::reverse(backwards);
  const Results<BlockInfo> read = resume().read_batch(backwards);
  for (uint32_t index = 0; index < written.size(); ++index) {
    const Result<BlockInfo>& info = read[written.size() - 1 - index];
    expect_read(info, buffers[index]);
    EXPECT_EQ(info->name, std::to_string(index));
    EXPECT_EQ(info->critical, written[index].critical);
  }
  EXPECT_THAT(session.append_batch({}), SizeIs(0));
  EXPECT_THAT(session.read_batch({}), SizeIs(0));
}

TEST_F(Batches, AFailedAppendTakesTheRestOfItsPipelineWithIt) {
  Session session = start();
  const Content data = content(1, 1000);
  const Pipeline pipeline = session.pipeline();
  EXPECT_THAT(
      session.append_batch({{data, "a"}, {data, "a"}, {data, "b"}}, {.pipeline = pipeline}),
      ElementsAre(Succeeds(), FailsWith(ErrorCode::kExists), FailsWith(ErrorCode::kUnavailable)));
  EXPECT_THAT(session.append_batch({{data}}, {.pipeline = pipeline}),
              ElementsAre(FailsWith(ErrorCode::kUnavailable)));
  EXPECT_EQ(must(session.append_batch({{data}}).front()), 1);
}

TEST_F(Batches, AFailedReadLeavesNoDataAndAffectsNoOther) {
  Session session = start();
  append_mixed(session, 3);
  std::vector<BlockToRead> blocks = to_read();
  blocks[0].index = 99;
  blocks[1].into = blocks[1].into.first(10);
  const Results<BlockInfo> read = session.read_batch(blocks);
  EXPECT_FALSE(read.status());
  ASSERT_THAT(read, ElementsAre(FailsWith(ErrorCode::kNotFound), FailsWith(ErrorCode::kInvalid),
                                Succeeds()));
  EXPECT_TRUE(same(buffers[0], Content(buffers[0].size())));
  expect_read(read[2], buffers[2]);
}

TEST_F(Batches, AReaderSeesBlocksThatItHadNotHeardOfAndAFencedOwnerSeesNone) {
  Session session = start();
  append(session, 1000);
  Session reader = must(cluster->connect().open("s"));
  overwrite(session, 0);
  append(session, 2000);
  const Results<BlockInfo> read = reader.read_batch(to_read());
  expect_read(read[0], buffers[0]);
  expect_read(read[1], buffers[1]);

  resume();
  EXPECT_THAT(session.read_batch(to_read()), Each(FailsWith(ErrorCode::kFenced)));
  EXPECT_THAT(session.append_batch({{buffers[0]}, {buffers[1]}}),
              Each(FailsWith(ErrorCode::kFenced)));
}

TEST_F(Batches, ADeadlineOrClosingTheHandleGivesEveryBlockAResult) {
  Session session = start();
  append_mixed(session, 3);
  cluster->inflict(Fault::kFreeze, all_nodes());
  const auto timed_out = testing::AllOf(SizeIs(3), Each(FailsWith(ErrorCode::kUnavailable)));
  EXPECT_THAT(session.read_batch(to_read(), 100ms), timed_out);
  EXPECT_THAT(session.append_batch({{buffers[0]}, {buffers[1]}, {buffers[2]}}, {.timeout = 100ms}),
              timed_out);

  std::promise<Results<BlockInfo>> ended;
  session.read_batch_async(to_read(), {}, [&](auto read) { ended.set_value(std::move(read)); });
  session.close();
  EXPECT_THAT(ended.get_future().get(), timed_out);
  cluster->revive(all_nodes());
}

TEST_F(Batches, OfNoBlocksSucceedsOnceTheWritesAheadOfItHaveAndFailsOnAClosedHandle) {
  Session session = start();
  append(session, 100);
  const Pipeline pipeline = session.pipeline();
  session.truncate_async(0, {.pipeline = pipeline}, {});
  EXPECT_TRUE(session.append_batch({}, {.pipeline = pipeline}).status().ok());
  EXPECT_EQ(session.size(), 0);
  session.close();
  EXPECT_THAT(session.append_batch({}).status(), FailsWith(ErrorCode::kInvalid));
  EXPECT_THAT(session.read_batch({}).status(), FailsWith(ErrorCode::kInvalid));
}

}  // namespace
}  // namespace shardkeep::rig
