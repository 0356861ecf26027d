// Reads that must not wait behind the others that a client has queued.
#include "core/store/storage.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

// Reads of block 0, which keep the client's link busy for a quarter of a second each.
std::vector<Future<std::string>> queue_reads(ScriptedSession& scripted, int count) {
  scripted.host().in.set_rate(256 * kKiB);
  std::vector<Future<std::string>> reads;
  while (std::ssize(reads) < count) reads.push_back(scripted.read(0));
  return reads;
}

auto unfinished(const std::vector<Future<std::string>>& reads) {
  return std::ranges::count(reads, false, &Future<std::string>::is_ready);
}

TEST(ReadOrder, AReadKeepsItsPlaceInTheQueueWhenItsBlockIsOverwritten) {
  Scenario s;
  ScriptedSession a = s.create("a");
  for (int i = 0; i < 2; ++i) ASSERT_TRUE(a.append(std::string(64 * kKiB, 'x')).ok());
  GatePtr old_bytes = s.hold(requests(Request::kGet) & [](const Packet& packet) {
    return packet.request->get().number() == 1;
  });
  const Future<std::string> hot = a.read(1);
  ASSERT_TRUE(s.until_held(old_bytes));
  const auto later = queue_reads(a, 40);
  const Version old = *a.handle().log().table().version(1);
  ASSERT_TRUE(a.write(1, "new").ok());
  // The read began before the write, so it may return the old bytes for as long as they are held.
  const std::vector<Node*> holders = s.holders();
  for (uint32_t slot = 0; slot < holders.size(); ++slot) {
    const Storage& store = holders[slot]->server().store();
    ASSERT_TRUE(s.world().run_until([&] {
      return !store.has_fragment({old.extent, slot}, old.record());
    }));
  }
  old_bytes.reset();
  EXPECT_EQ(*hot, "new");
  EXPECT_GE(unfinished(later), 20);
}

// Batches do not pass through the backlog, so all their reads wait in the flow itself.
TEST(ReadOrder, ABatchKeepsItsPlaceInTheQueueWhenItsBlockIsOverwritten) {
  Scenario s;
  ScriptedSession a = s.create("a");
  for (int i = 0; i < 2; ++i) ASSERT_TRUE(a.append(std::string(64 * kKiB, 'x')).ok());
  a.host().in.set_rate(256 * kKiB);
  GatePtr old_bytes = s.hold(requests(Request::kGet) & [](const Packet& packet) {
    return packet.request->get().number() == 1;
  });
  std::vector<std::vector<std::byte>> buffers(41, std::vector<std::byte>(64 * kKiB));
  std::vector<size_t> finished;
  const auto read = [&](size_t batch, uint32_t index) {
    a.handle().read_batch({{index, buffers[batch]}}, kScriptTimeout,
                          [&, batch](const auto& blocks) {
                            EXPECT_TRUE(blocks[0].ok());
                            finished.push_back(batch);
                          });
  };
  read(0, 1);
  ASSERT_TRUE(s.until_held(old_bytes));
  for (size_t batch = 1; batch < buffers.size(); ++batch) read(batch, 0);
  EXPECT_TRUE(a.write(1, "new").ok());
  s.wait(1s);
  old_bytes.reset();
  s.wait(kScriptTimeout);
  ASSERT_EQ(finished.size(), buffers.size());
  EXPECT_EQ(buffers[0][0], std::byte{'n'});
  EXPECT_LE(std::ranges::find(finished, 0) - finished.begin(), 20);
}

TEST(ReadOrder, ATruncationUnderAWindowDoesNotWaitBehindQueuedReads) {
  Scenario s;
  ScriptedSession a = s.create("a", {.critical_last = 2});
  for (int i = 0; i < 6; ++i) ASSERT_TRUE(a.append(std::string(64 * kKiB, 'x')).ok());
  const auto earlier = queue_reads(a, 40);
  s.wait(100ms);
  const auto truncated = a.truncate(4);
  s.wait(10ms);
  const auto later = queue_reads(a, 40);  // A backlog serves the newest first.
  EXPECT_EQ(truncated.outcome(), "ok");
  EXPECT_EQ(s.world().count("write.waits_for_parity"), 1);
  EXPECT_TRUE(a.handle().is_window_protected());
  EXPECT_GE(unfinished(earlier), 20);
  EXPECT_GE(unfinished(later), 20);
}

}  // namespace
}  // namespace shardkeep::sim
