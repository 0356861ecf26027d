// Small blocks share messages, and yet each has its own fate.
#include "core/store/storage.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

class SmallBlocks : public testing::Test {
 protected:
  static constexpr uint32_t kBlocks = 60;

  static std::string text_of(uint32_t index) {
    return "block " + std::to_string(index) + std::string(100 + 37 * index, 'a' + index % 26);
  }

  void SetUp() override {
    std::vector<Future<uint32_t>> appends;
    for (uint32_t i = 0; i < kBlocks; ++i) appends.push_back(a.append(text_of(i), kCritical));
    for (const auto& append : appends) ASSERT_TRUE(append.ok());
  }

  void start_reading() {
    std::vector<BlockToRead> blocks;
    for (uint32_t i = 0; i < kBlocks; ++i) {
      buffers[i].assign(text_of(i).size(), '?');
      blocks.push_back({i, std::as_writable_bytes(std::span(buffers[i]))});
    }
    a.handle().read_batch(blocks, kScriptTimeout, [this](auto read) { results = std::move(read); });
  }

  // The others must have their bytes.
  std::vector<uint32_t> blocks_that_fail() {
    start_reading();
    EXPECT_TRUE(s.world().run_until([&] { return !results.empty(); }));
    std::vector<uint32_t> failed;
    for (uint32_t i = 0; i < results.size(); ++i) {
      if (!results[i]) failed.push_back(i);
      EXPECT_EQ(buffers[i], results[i] ? text_of(i) : std::string(text_of(i).size(), '\0'));
    }
    return failed;
  }

  void expect_the_stream_to_give_all() {
    const StreamId stream = a.handle().open_stream(Blocks::kAll, {});
    for (uint32_t i = 0; i < kBlocks; ++i) {
      std::optional<Result<std::optional<Block>>> next;
      a.handle().next(stream, kScriptTimeout, [&](auto block) { next = std::move(block); });
      ASSERT_TRUE(s.world().run_until([&] { return next.has_value(); }) && *next && **next);
      const std::string text = text_of(i);
      EXPECT_TRUE(std::ranges::equal((**next)->data, std::as_bytes(std::span(text)))) << i;
    }
  }

  void damage_block_30() {
    const std::string start = "block 30";
    const auto found = std::ranges::search(holders[0]->memory(), std::as_bytes(std::span(start)));
    ASSERT_FALSE(found.empty());
    found.front() ^= std::byte{1};
  }

  void drop_fragment(uint32_t index, uint32_t slot) {
    const Version version = *a.handle().log().table().version(index);
    Request request;
    request.mutable_release()->mutable_slot()->set_extent(raw(version.extent));
    request.mutable_release()->mutable_slot()->set_slot(slot);
    *request.mutable_release()->add_superseded() = record_ref(version.record());
    ASSERT_EQ(ask(a.client(), *holders[slot], request).status(), wire::Reply::OK);
  }

  Scenario s;
  ScriptedSession a = s.create("a");
  const std::vector<Node*> holders = s.holders();
  const GatePtr no_repair = s.hold(requests(Request::kGet) & ~from(a.host()));
  int gets = 0;
  const GatePtr counting = s.hold(replies(Request::kGet) & [this](const Packet& packet) {
    gets += packet.reply->status() == wire::Reply::OK && packet.request->get().length() > 0;
    return false;
  });
  std::vector<std::string> buffers{kBlocks};
  Results<BlockInfo> results;
};

TEST_F(SmallBlocks, AreReadWithOneGetForEachOfEightHoldersWhileThreeAreDead) {
  for (const int slot : {0, 3, 7}) holders[slot]->crash();
  EXPECT_THAT(blocks_that_fail(), ElementsAre());
  EXPECT_EQ(gets, 8);
}

TEST_F(SmallBlocks, AreAllReadThoughNoHolderHasThemAll) {
  for (uint32_t slot = 0; slot < holders.size(); ++slot) drop_fragment(10 + slot, slot);
  EXPECT_THAT(blocks_that_fail(), ElementsAre());
}

TEST_F(SmallBlocks, OutliveANeighbourThatIsLost) {
  for (uint32_t slot = 0; slot < 7; ++slot) {
    drop_fragment(0, slot);
    drop_fragment(30, slot);
  }
  EXPECT_THAT(blocks_that_fail(), ElementsAre(0, 30));
  EXPECT_TRUE(results[30].is(ErrorCode::kLost));
}

TEST_F(SmallBlocks, AreEachVerifiedAndOnlyADamagedOneIsReadAgain) {
  damage_block_30();
  EXPECT_THAT(blocks_that_fail(), ElementsAre());
  EXPECT_EQ(gets, 16);
}

TEST_F(SmallBlocks, AreStreamedWithOneGetForEachOfEightHoldersWhileThreeAreDead) {
  for (const int slot : {0, 3, 7}) holders[slot]->crash();
  expect_the_stream_to_give_all();
  EXPECT_EQ(gets, 8);
  EXPECT_EQ(s.world().count("read.runs_given_up"), 0);
}

TEST_F(SmallBlocks, AreAllStreamedThoughOneIsDamagedAndNoHolderHasThemAll) {
  damage_block_30();
  expect_the_stream_to_give_all();
  EXPECT_EQ(gets, 16);
  for (uint32_t slot = 0; slot < holders.size(); ++slot) drop_fragment(10 + slot, slot);
  expect_the_stream_to_give_all();
  EXPECT_EQ(s.world().count("read.runs_given_up"), 1);
}

TEST_F(SmallBlocks, OfABatchAreNotServedToADeposedOwner) {
  ASSERT_TRUE(s.resume("b").ok());
  EXPECT_EQ(blocks_that_fail().size(), kBlocks);
  EXPECT_TRUE(results[0].is(ErrorCode::kFenced));
}

TEST_F(SmallBlocks, AreWrittenTogetherToSpareSlotsAndThenOutliveThreeMoreRacks) {
  for (const int slot : {1, 9}) holders[slot]->power_off();
  std::vector<Future<uint32_t>> writes;
  for (uint32_t i = 0; i < kBlocks; ++i) writes.push_back(a.write(i, text_of(i)));
  for (const auto& write : writes) ASSERT_TRUE(write.ok());
  for (const int slot : {0, 3, 7}) holders[slot]->crash();
  EXPECT_THAT(blocks_that_fail(), ElementsAre());
  EXPECT_EQ(gets, 8);
}

}  // namespace
}  // namespace shardkeep::sim
