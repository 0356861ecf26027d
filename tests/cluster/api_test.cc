#include <future>
#include <thread>

#include "tests/cluster/fixture.h"

namespace shardkeep::rig {
namespace {

using testing::ElementsAre;
using Api = ClusterTest;

std::vector<uint32_t> indexes_of(BlockStream stream) {
  std::vector<uint32_t> indexes;
  while (const auto block = must(stream.next())) indexes.push_back(block->info.index);
  return indexes;
}

TEST_F(Api, BlocksOfEverySizeReadBackExactly) {
  Session session = start();
  for (const size_t size : {size_t{0}, size_t{1}, size_t{7}, size_t{4097}, kUsualBlockBytes,
                            kUsualBlockBytes + 1, kMaxBlockBytes - 1, kMaxBlockBytes}) {
    append(session, size, /*critical=*/true);
    append(session, size);
    expect_exact(must(session.read(session.size() - 1)));
  }
  cluster->inflict(Fault::kKill, cluster->first_racks("s", 2));
  expect_whole(resume());
}

TEST_F(Api, AClientCountsAndTimesItsOwnCalls) {
  start();
  Client client = cluster->connect();
  const Time began = Time::clock::now();
  Session session = must(client.create("timed"));
  must(session.append(content(1, 1000)));
  must(session.read(0));
  EXPECT_FALSE(session.read(1).ok());
  const uint64_t took_us = (Time::clock::now() - began) / 1us;

  const auto counters = client.counters();
  EXPECT_EQ(counters.at("call.write.count"), 1);
  EXPECT_EQ(counters.at("call.read.count"), 2);
  EXPECT_EQ(counters.at("call.read.errors"), 1);
  const uint64_t create_us = counters.at("call.create.microseconds");
  EXPECT_THAT(create_us, testing::AllOf(testing::Gt(0), testing::Lt(took_us)));
  for (uint64_t bound = 250; bound <= 8'192'000; bound *= 2) {
    if (bound == create_us) continue;  // Which is rounded.
    EXPECT_EQ(counters.at("call.create.within_us." + std::to_string(bound)), create_us < bound);
  }
}

TEST_F(Api, OverwritesTruncationsAndNamesSurviveAResume) {
  Session session = start();
  append_mixed(session, 6);
  must(session.write(1, content(written[1].seed, written[1].size), {.name = "plan"}));
  must(session.write(5, content(written[5].seed, written[5].size), {.name = "cut"}));
  overwrite(session, 1);
  must(session.truncate(4));
  written.resize(4);
  append(session, 99);

  Session resumed = resume();
  expect_whole(resumed);
  EXPECT_EQ(must(resumed.find("plan")), 1);
  EXPECT_THAT(resumed.find("cut"), FailsWith(ErrorCode::kNotFound));
}

TEST_F(Api, TheCriticalWindowMovesWithTheEndOfTheSession) {
  Session session = start({}, {.critical_first = 1, .critical_last = 2});
  for (int i = 0; i < 8; ++i) append(session, 50 * kKiB, /*critical=*/i == 3);
  EXPECT_THAT(indexes_of(session.critical_blocks()), ElementsAre(0, 3, 6, 7));
  must(session.demote(3));
  must(session.demote(0));
  EXPECT_TRUE(must(session.truncate(6)).is_protected);
  written.resize(6);
  Session resumed = resume();
  must(resumed.await_protection());
  EXPECT_THAT(indexes_of(resumed.critical_blocks()), ElementsAre(0, 4, 5));

  cluster->inflict(Fault::kPowerOff, cluster->first_racks("s", 3));
  for (const uint32_t index : {0, 4, 5}) expect_exact(must(resumed.read(index)));
}

TEST_F(Api, AStreamGivesEachBlockOnceHoweverItIsAsked) {
  Session session = start();
  must(session.extend(content(1, 200'000), {}, 1000));
  BlockStream stream = session.blocks();
  for (uint32_t index = 0; index < 200; ++index) {
    if (index % 70 == 1) std::this_thread::sleep_for(100ms);
    std::promise<Result<std::optional<Block>>> block;
    if (index % 7 == 6) {
      stream.next_async([&](auto result) { block.set_value(std::move(result)); });
    } else {
      block.set_value(stream.next());
    }
    ASSERT_EQ(must(block.get_future().get()).value().info.index, index);
  }
  EXPECT_FALSE(must(stream.next()));
}

TEST_F(Api, AStreamWithBlocksInHandStillEndsWithItsHandle) {
  must(start().extend(content(1, 200'000), {}, 1000));
  const auto begin_stream = [](Session& session) {
    BlockStream stream = session.blocks();
    must(stream.next());
    std::this_thread::sleep_for(200ms);  // For the others to arrive.
    must(stream.next());
    return stream;
  };
  Session deposed = resume();
  BlockStream stream = begin_stream(deposed);
  Session owner = resume();
  std::this_thread::sleep_for(1100ms);
  EXPECT_THAT(stream.next(), FailsWith(ErrorCode::kFenced));

  stream = begin_stream(owner);
  owner.close();
  std::promise<Result<std::optional<Block>>> block;
  stream.next_async([&](auto result) { block.set_value(std::move(result)); });
  EXPECT_THAT(block.get_future().get(), FailsWith(ErrorCode::kInvalid));
  EXPECT_THAT(stream.next(), FailsWith(ErrorCode::kInvalid));
}

TEST_F(Api, ExtendSplitsABufferAndAStreamPutsItTogetherInTheCallersMemory) {
  constexpr size_t kBlockBytes = 300 * kKiB;
  const Content whole = content(1, 20 * kMiB + 5);
  EXPECT_EQ(must(start().extend(whole, {}, kBlockBytes)), 0);

  Content copy(whole.size());
  Session resumed = resume();
  indexes_of(resumed.blocks({.place = [&](const BlockInfo& block) {
    return ByteSpan(copy).subspan(block.index * kBlockBytes, block.size);
  }}));
  EXPECT_TRUE(copy == whole);

  Content one(kBlockBytes);
  must(resumed.read_into(1, one));
  EXPECT_TRUE(same(one, ByteView(whole).subspan(kBlockBytes, kBlockBytes)));
}

TEST_F(Api, SessionsAreListedByPrefixUntilTheyAreDeleted) {
  start();
  Client client = cluster->connect();
  for (const char* name : {"agent-2", "agent-1", "agent-3", "agenda"}) must(client.create(name));
  must(client.remove("agent-2"));
  EXPECT_THAT(must(client.sessions("agent-")), ElementsAre("agent-1", "agent-3"));
  EXPECT_EQ(must(client.sessions()).size(), 4);
}

TEST_F(Api, OneClientServesManyThreadsAndSessionsOverSharedConnections) {
  Session shared = start();
  Client client = cluster->connect();
  std::vector<std::future<void>> workers;
  for (uint64_t worker = 0; worker < 12; ++worker) {
    workers.push_back(std::async(std::launch::async, [&, worker] {
      Session own = must(client.create(std::to_string(worker)));
      for (uint64_t i = 0; i < 20; ++i) {
        const Content data = content(100 * worker + i, 30 * kKiB + i);
        for (Session* session : {&own, &shared}) {
          EXPECT_TRUE(same(must(session->read(must(session->append(data)))).data, data));
        }
      }
    }));
  }
  for (auto& worker : workers) worker.get();
  EXPECT_EQ(resume().size(), 12 * 20);
  EXPECT_LE(client.counters().at("net.dials"), 3 * cluster->nodes().size());
}

TEST_F(Api, AShortResumeWithAnAppendOpensAtMostOneConnectionToANode) {
  Session first = start();
  append_mixed(first, 4);
  Client client = cluster->connect();
  Session session = must(client.resume(first.name()));
  for (uint64_t i = 0; i < 4; ++i) must(session.read(i));
  must(session.append(content(9, 100 * kKiB)));
  EXPECT_LE(client.counters().at("net.dials"), cluster->nodes().size());
}

TEST_F(Api, ACallEndsAtItsDeadlineAndTheHandleGoesOnAfterwards) {
  Session session = start();
  append_mixed(session, 2);
  Names all;
  for (const auto& node : cluster->nodes()) all.push_back(node.name);
  cluster->inflict(Fault::kFreeze, all);
  EXPECT_THAT(session.read(0, 300ms), FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(cluster->connect(300ms).resume("other"), FailsWith(ErrorCode::kUnavailable));
  // Whether or not it takes effect, the block has these bytes.
  const Content again = content(written[1].seed, written[1].size);
  EXPECT_THAT(session.write(1, again, {.timeout = 300ms}),
              testing::AnyOf(FailsWith(ErrorCode::kInDoubt), FailsWith(ErrorCode::kUnavailable)));
  cluster->revive(all);
  append(session, 1000);
  expect_whole(session);
}

}  // namespace
}  // namespace shardkeep::rig
