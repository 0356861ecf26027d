// The public C++ API on a real cluster.
#include <malloc.h>
#include <sys/wait.h>

#include <future>
#include <thread>

#include "core/session/context/context.h"
#include "tests/cluster/fixture.h"

namespace shardkeep::rig {
namespace {

using Api = ClusterTest;

// Returns the wait status of a child that runs `work`, and is killed after 10 s.
int in_a_child(const std::function<bool()>& work) {
  const pid_t child = fork();
  if (child == 0) {
    alarm(10);
    _exit(work() ? 0 : 1);
  }
  int status = 0;
  waitpid(child, &status, 0);
  return status;
}

// A thread's write fails, and another thread goes on with its chain. Returns that write's result.
Result<uint32_t> hand_over_a_failed_chain(Session& session, bool beside_a_third_thread) {
  const Content small(10);
  must(session.append(small, {.name = "taken"}));
  const Pipeline pipeline = session.pipeline();
  std::thread([&] {
    EXPECT_FALSE(session.append(small, {.name = "taken", .pipeline = pipeline}).ok());
  }).join();
  if (beside_a_third_thread) must(session.append(small));
  return std::async(std::launch::async,
                    [&] { return session.append(small, {.pipeline = pipeline}); })
      .get();
}

using HandedOverChain = ClusterTest;

TEST_F(HandedOverChain, LeavesNoHoleWhileAThirdThreadWrites) {
  Session session = start();
  EXPECT_FALSE(hand_over_a_failed_chain(session, true).ok());
}

TEST_F(HandedOverChain, ControlLeavesNoHoleIfNoOtherThreadWrites) {
  Session session = start();
  EXPECT_FALSE(hand_over_a_failed_chain(session, false).ok());
}

// A call for one block brings along some that are ready, and the next calls take those.
TEST_F(Api, AStreamOfAClosedClientGivesNoFurtherBlock) {
  Session owner = start();
  for (int i = 0; i < 64; ++i) append(owner, 100);
  for (const bool is_blocking : {true, false}) {
    for (int blocks = 1; blocks < 16; ++blocks) {
      Client client = cluster->connect();
      BlockStream stream = must(client.open("s")).blocks();
      for (int i = 0; i < blocks; ++i) must(stream.next());
      client.close();
      std::promise<Result<std::optional<Block>>> next;
      if (is_blocking) next.set_value(stream.next());
      if (!is_blocking) stream.next_async([&](auto block) { next.set_value(std::move(block)); });
      EXPECT_THAT(next.get_future().get(), FailsWith(ErrorCode::kInvalid)) << is_blocking;
    }
  }
}

// Four bulk blocks, and a stream that delivers them into the caller's memory as in cpp.md.
class PlacedStream : public ClusterTest {
 protected:
  void SetUp() override {
    auto [client, owner] = start_with_client();
    session = std::move(owner);
    for (int i = 0; i < 4; ++i) append(*session, kMiB);
    for (uint32_t index = 0; index < 4; ++index) keep_off_spares(client, *session, index);
    racks = cluster->first_racks("s", 3);
  }
  BlockStream stream(Timeout timeout = {}) {
    const auto place = [this](const BlockInfo& block) {
      return std::span(memory).subspan(block.index * kMiB, block.size);
    };
    return session->blocks({.place = place, .timeout = timeout});
  }
  size_t bytes_in_memory() const {
    return memory.size() - std::ranges::count(memory, std::byte{0});
  }

  Content memory = Content(4 * kMiB);
  std::optional<Session> session;
  Names racks;
};

// "After a failed read, it holds no data." Here it holds most of each block, unverified.
TEST_F(PlacedStream, ThatTimesOutLeavesNoBytesInTheCallersMemory) {
  cluster->inflict(Fault::kFreeze, racks);
  EXPECT_THAT(stream(1s).next(), FailsWith(ErrorCode::kUnavailable));
  EXPECT_EQ(bytes_in_memory(), 0);
}

// "The block is reported lost, and nothing of it is served." Only the first is wiped.
TEST_F(PlacedStream, ThatEndsWithLostLeavesNoBytesInTheCallersMemory) {
  cluster->inflict(Fault::kPowerOff, racks);
  EXPECT_THAT(stream().next(), FailsWith(ErrorCode::kLostForNow));
  EXPECT_EQ(bytes_in_memory(), 0);
}

// "From then on the call starts nothing new and touches no buffer", and "an error ends the stream".
TEST_F(PlacedStream, WritesNothingAfterItsCallWasCancelled) {
  cluster->inflict(Fault::kFreeze, racks);
  BlockStream blocks = stream();
  std::promise<bool> is_ok;
  blocks.next_async([&](const auto& block) { is_ok.set_value(block.ok()); }).cancel();
  ASSERT_FALSE(is_ok.get_future().get());
  std::ranges::fill(memory, std::byte{0});
  cluster->revive(racks);
  std::this_thread::sleep_for(1s);
  EXPECT_EQ(bytes_in_memory(), 0);
}

TEST_F(PlacedStream, ControlARestoreThatTimesOutLeavesNoBytesInTheCallersMemory) {
  cluster->inflict(Fault::kFreeze, racks);
  EXPECT_THAT(session->restore(memory, {.timeout = 1s}), FailsWith(ErrorCode::kUnavailable));
  cluster->revive(racks);
  std::this_thread::sleep_for(1s);
  EXPECT_EQ(bytes_in_memory(), 0);
}

// `place` cannot return an error, so an application may give up by dropping the stream, as from
// every other callback. This one runs in the middle of the Stream.
TEST_F(PlacedStream, MayBeDroppedByItsPlaceFunction) {
  const std::string seeds = cluster->seeds();
  const int status = in_a_child([&] {
    mallopt(M_PERTURB, 0x55);  // Fills freed memory.
    Session own = must(must(Client::connect({.seeds = seeds})).open("s"));
    std::optional<BlockStream> blocks;
    blocks = own.blocks({.place = [&](const BlockInfo&) {
      blocks.reset();
      return std::span<std::byte>();
    }});
    std::promise<void> has_ended;
    own.refresh_async({}, [&](auto) { blocks->next_async([&](auto) { has_ended.set_value(); }); });
    has_ended.get_future().wait();
    return own.refresh().ok();
  });
  EXPECT_EQ(status, 0) << strsignal(WTERMSIG(status));
}

// cpp.md's save_turn, for a turn that added nothing: "the result of the last write tells you
// whether all succeeded".
TEST_F(Api, AnEmptyBatchFailsWithItsPipeline) {
  Session session = start();
  append(session, 100);
  Names all;
  for (const auto& node : cluster->nodes()) all.push_back(node.rack);
  cluster->inflict(Fault::kFreeze, all);
  const Pipeline pipeline = session.pipeline();
  session.truncate_async(0, {.timeout = 1s, .pipeline = pipeline}, [](const Status&) {});
  EXPECT_FALSE(session.append_batch({}, {.pipeline = pipeline}).status().ok());
  EXPECT_EQ(session.size(), 1);
}

TEST_F(Api, AHandleThatAChildHasInheritedFailsAndDoesNotHang) {
  Session session = start();
  append(session, 100);
  const int status = in_a_child([&] { return session.read(0, 1s).is(ErrorCode::kInvalid); });
  EXPECT_EQ(status, 0) << strsignal(WTERMSIG(status));
  expect_whole(session);
}

TEST_F(Api, AnEmptyCallbackDoesNotAbortTheProcess) {
  start();
  const std::string seeds = cluster->seeds();
  const int status = in_a_child([&] {
    Session own = must(must(Client::connect({.seeds = seeds})).resume("s"));
    own.truncate_async(0, {}, {});
    return own.truncate(0).ok();
  });
  EXPECT_EQ(status, 0) << strsignal(WTERMSIG(status));
}

// A quick estimate of what test_a_session_takes_as_many_blocks_as_limits_md_says shows.
TEST_F(Api, TheManifestHasRoomForTheMostBlocksThatASessionMayHave) {
  constexpr size_t kShare = 64;
  Session session = start();
  must(session.extend(content(1, kMaxBlocks / kShare), {}, 1));
  wire::Manifest manifest = cluster->manifest("s");
  manifest.mutable_extents()->RemoveLast();
  EXPECT_LT(manifest.ByteSizeLong() * kShare, Limits{}.manifest_bytes);
}

}  // namespace
}  // namespace shardkeep::rig
