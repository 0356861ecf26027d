// The client's extra threads, made to work at any speed.
#include "app/client/read_worker_pool.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "app/client/seeds.h"
#include "core/session/sessions.h"
#include "tests/rig/cluster.h"

namespace shardkeep::rig {
namespace {

constexpr size_t kBlockBytes = kMiB;
constexpr size_t kBlocks = 30;

class ReadWorkerPoolTest : public testing::Test {
 protected:
  ReadWorkerPoolTest() {
    context.fetcher = &worker_pool;
    std::ranges::generate(data,
                          [&] { return static_cast<std::byte>(loop.runtime().random.next()); });
    must(must(cluster.connect().create("s")).extend(data, {.critical = true}, kBlockBytes));
  }

  template <typename T>
  Callback<T> into(std::optional<Result<T>>& answer) {
    return [this, &answer](Result<T> result) {
      answer = std::move(result);
      loop.stop();
    };
  }

  StreamId resume_and_stream() {
    std::optional<Result<std::unique_ptr<Handle>>> resumed;
    const Pending resuming = resume_session(context, "s", 60s, into(resumed));
    loop.run();
    handle = must(std::move(resumed).value());
    return handle->open_stream(Blocks::kAll, {.place = [this](const BlockInfo& block) {
                                 return ByteSpan(copy).subspan(block.index * kBlockBytes,
                                                               kBlockBytes);
                               }});
  }

  bool next(StreamId stream) {
    std::optional<Result<std::optional<Block>>> block;
    handle->next(stream, 60s, into(block));
    loop.run();
    return must(std::move(block).value()).has_value();
  }

  uint64_t count(std::string_view event) { return loop.runtime().counters.values().at(event); }

  Cluster cluster;
  std::vector<std::byte> data = std::vector<std::byte>(kBlocks * kBlockBytes);
  std::vector<std::byte> copy = data;
  EventLoop loop;
  Context context{loop.runtime(), loop.transport(), must(find_seeds(cluster.seeds()))};
  ReadWorkerPool worker_pool{
      loop, context, [] { return std::make_unique<EventLoop>(); }, {2, 0, 0}};
  std::unique_ptr<Handle> handle;
};

TEST_F(ReadWorkerPoolTest, ReadsExactlyWithThreeRacksFrozen) {
  cluster.inflict(Fault::kFreeze, cluster.first_racks("s", 3));
  const StreamId stream = resume_and_stream();
  while (next(stream)) continue;
  EXPECT_TRUE(copy == data);
  EXPECT_GE(count("crew.blocks"), kBlocks / 2);
}

TEST_F(ReadWorkerPoolTest, LeavesABlockThatIsShortOfHoldersToTheClientsThread) {
  const Names racks = cluster.first_racks("s", 5);
  const StreamId stream = resume_and_stream();
  cluster.inflict(Fault::kFreeze, racks);
  // How soon a worker notices depends on the machine, so the racks stay frozen until one has.
  Pending thaw;
  const std::function<void()> thaw_once_noticed = [&] {
    if (loop.runtime().counters.values().contains("crew.handed_back")) return cluster.revive(racks);
    thaw = loop.runtime().clock.after(20ms, thaw_once_noticed);
  };
  thaw = loop.runtime().clock.after(1500ms, thaw_once_noticed);
  while (next(stream)) continue;
  EXPECT_TRUE(copy == data);
  EXPECT_GT(count("crew.handed_back"), 0);
  std::map<std::string, uint64_t> workers;
  worker_pool.add_counters_to(workers);
  EXPECT_GT(workers["crew.short"], 0) << "a hand must not wait until it takes the block for lost";
}

TEST_F(ReadWorkerPoolTest, TouchesNoBufferOnceTheStreamIsClosed) {
  const StreamId stream = resume_and_stream();
  ASSERT_TRUE(next(stream));
  handle->close_stream(stream);
  std::ranges::fill(copy, std::byte{7});
  const Pending pause = loop.runtime().clock.after(300ms, [&] { loop.stop(); });
  loop.run();
  EXPECT_EQ(std::ranges::count(copy, std::byte{7}), std::ssize(copy));
}

}  // namespace
}  // namespace shardkeep::rig
