#include <fmt/core.h>

#include <deque>
#include <future>
#include <thread>

#include "core/server/tuning.h"
#include "tests/cluster/fixture.h"
#include "tests/cluster/writer.h"

namespace shardkeep::rig {
namespace {

class Memory : public ClusterTest {
 protected:
  wire::MemoryUse use() {
    ClusterReport report;
    EXPECT_TRUE(eventually([&] {
      report = cluster->report();
      return report.nodes_up == std::ssize(cluster->nodes());
    }));
    return report.memory;
  }
  // A hedged write may leave a fragment or two more than its class needs, at first.
  void expect_fragments_fall_to(uint64_t count) {
    EXPECT_TRUE(eventually([&] { return use().fragments() <= count; }))
        << use().fragments() << " fragments instead of " << count;
  }
  uint64_t taken_bytes() {
    const wire::MemoryUse now = use();
    return used_bytes(now) + now.index_bytes();
  }
  // An empty node has one entry, for what it knows of the catalog. That entry moves when it
  // changes, and may leave a hole in the index of free space. It grows as the node stores its
  // landmarks, so until then a second entry could hide in the bound, and the nodes are asked again.
  void expect_all_comes_back() {
    constexpr uint64_t kEntryBytes = 96;  // With both landmarks.
    constexpr uint64_t kHoleBytes = 144;
    const auto is_empty = [&](const ClusterReport::Node& node) {
      const wire::MemoryUse& memory = node.report.memory();
      return node.state == "up" && memory.holdings() == 0 && memory.headers() == 0 &&
             memory.fragment_bytes() == 0 && memory.header_bytes() <= kEntryBytes &&
             memory.index_bytes() <= kHoleBytes;
    };
    const auto are_empty = [&] { return std::ranges::all_of(cluster->report().nodes, is_empty); };
    ASSERT_TRUE(eventually(are_empty)) << use().DebugString();
    std::this_thread::sleep_for(kLeastLandmarkPeriod + 3s);
    EXPECT_TRUE(eventually(are_empty)) << use().DebugString();
  }
};

constexpr int kBulkFragments = 10;
constexpr int kCriticalFragments = 12;

TEST_F(Memory, HoldsBlocksOfAnySizeWithLittleWaste) {
  Session session = start();
  size_t bytes = 0;
  for (size_t size = 5000; size <= kMaxBlockBytes; size = size * 3 / 2 + 1) {
    append(session, size);
    bytes += size;
  }
  EXPECT_TRUE(eventually([&] { return taken_bytes() < 1.02 * 1.25 * bytes; }))
      << bytes << " bytes take " << use().DebugString();
}

TEST_F(Memory, ComesBackAfterOverwrites) {
  Session session = start();
  for (int i = 0; i < 4; ++i) append(session, kMiB);
  for (int i = 0; i < 600; ++i) overwrite(session, i % 4);  // More than the cluster holds.
  expect_fragments_fall_to(4 * kBulkFragments);
  expect_whole(resume());
}

TEST_F(Memory, ComesBackAfterATruncation) {
  Session session = start();
  for (int i = 0; i < 20; ++i) append(session, kMiB);
  must(session.truncate(3));
  written.resize(3);
  EXPECT_TRUE(eventually([&] { return use().fragment_bytes() < 1.02 * 1.25 * 3 * kMiB; }))
      << use().DebugString();
  expect_whole(resume());
}

TEST_F(Memory, ComesBackAfterADemotion) {
  Session session = start({}, {.critical_last = 2});
  for (int i = 0; i < 20; ++i) append(session, kMiB, /*critical=*/i == 0);
  must(session.demote(0));
  EXPECT_TRUE(eventually([&] {
    return use().fragment_bytes() < 1.01 * (1.25 * 18 + 1.5 * 2) * kMiB;
  })) << use().DebugString();
  cluster->inflict(Fault::kPowerOff, cluster->first_racks("s", 2));
  expect_whole(resume());
}

TEST_F(Memory, ComesBackAfterADeletionAlsoOnANodeThatMissedIt) {
  Session session = start();
  append_mixed(session, 12);
  const Names absent = cluster->first_racks("s", 1);
  cluster->inflict(Fault::kKill, absent);
  must(cluster->connect().remove("s"));
  cluster->revive(absent);
  expect_all_comes_back();
}

TEST_F(Memory, ComesBackAfterASessionExpires) {
  Session session = start({}, {.ttl = 3s});
  append_mixed(session, 3);
  expect_all_comes_back();
  EXPECT_THAT(cluster->connect().resume("s"), FailsWith(ErrorCode::kNotFound));
  EXPECT_THAT(session.append({}), FailsWith(ErrorCode::kFenced));
}

// With a majority of the slots frozen, the others get fragments that no mark will ever include.
TEST_F(Memory, ComesBackAfterAWriterDiedInMidWrite) {
  start({.memory_mib = 48});
  const Names racks = cluster->first_racks("s", 8);
  Writer writer(*cluster, 1);
  writer.await_acknowledgements(20);
  cluster->inflict(Fault::kFreeze, racks);
  std::this_thread::sleep_for(200ms);
  writer.send(SIGKILL);
  writer.await_end();
  cluster->revive(racks);

  Session resumed = resume();
  uint64_t needed = 0;
  const std::vector<BlockInfo> listed = *resumed.list();
  for (const BlockInfo& block : listed) {
    needed += block.critical ? kCriticalFragments : kBulkFragments;
  }
  EXPECT_GE(resumed.size(), writer.acknowledged.size());
  expect_fragments_fall_to(needed);
}

using LongMemory = Memory;

TEST_F(LongMemory, StaysNearThatOfAFreshCopyThrough200000Overwrites) {
  constexpr uint32_t kBlocks = 4096;
  constexpr size_t kBlockBytes = 64 * kKiB;
  constexpr uint64_t kOverwrites = 200'000;
  constexpr size_t kPipelineDepth = 64;

  Session session = start({.memory_mib = 64});
  for (uint32_t i = 0; i < kBlocks; ++i) append(session, kBlockBytes);
  expect_fragments_fall_to(kBlocks * kBulkFragments);
  const uint64_t fresh_bytes = taken_bytes();

  Random random(2);
  std::deque<std::future<Status>> writes;
  for (uint64_t i = 0; i < kOverwrites || !writes.empty(); ++i) {
    if (i < kOverwrites) {
      const auto index = static_cast<uint32_t>(random.below(kBlocks));
      written[index].seed = kBlocks + 1 + i;
      const auto data = std::make_shared<Content>(content(written[index].seed, kBlockBytes));
      const auto done = std::make_shared<std::promise<Status>>();
      writes.push_back(done->get_future());
      session.write_async(index, *data, {},
                          [data, done](Status status) { done->set_value(status); });
    }
    if (i < kPipelineDepth) continue;
    must(writes.front().get());
    writes.pop_front();
  }

  EXPECT_TRUE(eventually([&] { return taken_bytes() <= 1.1 * fresh_bytes; }));
  const size_t manifest_bytes = cluster->manifest("s").ByteSizeLong();
  EXPECT_LT(manifest_bytes, 16'000);
  fmt::print("memory: {:.3f} times a fresh copy's; manifest: {} bytes\n",
             1.0 * taken_bytes() / fresh_bytes, manifest_bytes);
  expect_whole(resume());
}

}  // namespace
}  // namespace shardkeep::rig
