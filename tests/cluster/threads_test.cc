// A client's core against real nodes, with worker threads that are used at any speed.
#include <gtest/gtest.h>

#include <algorithm>

#include "app/client/settings.h"
#include "core/session/sessions.h"
#include "tests/io/net/eager_threads.h"
#include "tests/rig/cluster.h"

namespace shardkeep::rig {
namespace {

constexpr size_t kBlockBytes = kMiB + 3;  // The last fragment is padded.
constexpr size_t kBlocks = 30;

class ThreadedClient : public testing::Test {
 protected:
  ThreadedClient() {
    std::ranges::generate(data,
                          [&] { return static_cast<std::byte>(loop.runtime().random.next()); });
    Context writing{loop.runtime(), loop.transport(),
                    must(find_seeds({cluster.seeds()})).addresses};
    std::optional<Result<std::unique_ptr<Handle>>> created;
    const Pending creating = create_session(writing, "s", {}, 60s, into(created));
    loop.run();
    const auto writer = must(std::move(created).value());

    net::start_workers(loop);
    const uint64_t shared_before = shared_jobs();
    std::vector<std::optional<Result<uint32_t>>> indexes(kBlocks);
    for (size_t i = 0; i < kBlocks; ++i) {
      writer->change(
          {.data = ByteView(data).subspan(i * kBlockBytes, kBlockBytes), .critical = true}, 60s,
          into(indexes[i]));
    }
    for (auto& index : indexes) {
      while (!index) loop.run();
      must(std::move(index).value());
    }
    EXPECT_GE(shared_jobs(), shared_before + kBlocks);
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
    net::start_workers(loop);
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

  void expect_no_writes_after_closing() {
    const StreamId stream = resume_and_stream();
    ASSERT_TRUE(next(stream));
    handle->close_stream(stream);
    std::ranges::fill(copy, std::byte{7});
    const Pending pause = loop.runtime().clock.after(300ms, [&] { loop.stop(); });
    loop.run();
    EXPECT_EQ(std::ranges::count(copy, std::byte{7}), std::ssize(copy));
  }

  uint64_t shared_jobs() { return loop.runtime().counters.values().at("threads.shared_jobs"); }

  Cluster cluster;
  std::vector<std::byte> data = std::vector<std::byte>(kBlocks * kBlockBytes);
  std::vector<std::byte> copy = data;
  EventLoop loop{{}, net::kEagerThreads};
  Context context{loop.runtime(), loop.transport(), must(find_seeds({cluster.seeds()})).addresses};
  std::unique_ptr<Handle> handle;
};

TEST_F(ThreadedClient, ReadsExactlyWhatItWroteWithThreeRacksFrozen) {
  cluster.inflict(Fault::kFreeze, cluster.first_racks("s", 3));
  const StreamId stream = resume_and_stream();
  const uint64_t shared_before = shared_jobs();
  while (next(stream)) continue;
  EXPECT_TRUE(copy == data);
  EXPECT_GE(shared_jobs(), shared_before + kBlocks);
}

TEST_F(ThreadedClient, WaitsForHoldersWhileTooManyAreFrozen) {
  const Names racks = cluster.first_racks("s", 5);
  const StreamId stream = resume_and_stream();
  cluster.inflict(Fault::kFreeze, racks);
  // How soon a read notices depends on the machine, so the racks stay frozen until one has.
  Pending thaw;
  const std::function<void()> thaw_once_noticed = [&] {
    if (loop.runtime().counters.values().contains("read.searches")) return cluster.revive(racks);
    thaw = loop.runtime().clock.after(20ms, thaw_once_noticed);
  };
  thaw = loop.runtime().clock.after(1500ms, thaw_once_noticed);
  while (next(stream)) continue;
  EXPECT_TRUE(copy == data);
  EXPECT_TRUE(loop.runtime().counters.values().contains("read.searches"));
}

TEST_F(ThreadedClient, TouchesNoBufferOnceTheStreamIsClosed) { expect_no_writes_after_closing(); }

TEST_F(ThreadedClient, DecodesIntoNoBufferOnceTheStreamIsClosed) {
  cluster.inflict(Fault::kKill, cluster.first_racks("s", 2));
  expect_no_writes_after_closing();
}

}  // namespace
}  // namespace shardkeep::rig
