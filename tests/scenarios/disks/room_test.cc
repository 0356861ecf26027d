// A disk's index and its file of fragments share one room, and its cache is no limit to a hold.
#include "core/store/charge.h"
#include "sim/cluster/old_revival.h"
#include "tests/scenarios/rollback.h"

namespace shardkeep::sim {
namespace {

using Texts = std::vector<std::string>;

constexpr size_t kDiskBytes = kMiB / 2;

Texts append_up_to(size_t most, ScriptedSession& session, size_t bytes) {
  Texts texts;
  while (texts.size() < most) {
    const std::string text = std::to_string(texts.size()) + std::string(bytes, 'x');
    const Future<uint32_t> appended = session.append(text, kCritical);
    EXPECT_THAT(appended.outcome(), testing::AnyOf("ok", "full"));
    if (!appended.ok()) break;
    texts.push_back(text);
  }
  return texts;
}

Texts append_until_full(ScriptedSession& session, size_t bytes) {
  return append_up_to(SIZE_MAX, session, bytes);
}

uint64_t charged_on(const Storage& store) {
  uint64_t bytes = 0;
  for (const HoldingKey key : store.sessions().at(kName)) bytes += charge_for(*store.find(key));
  return bytes;
}

ScriptedSession after_a_power_cut(Scenario& s) {
  std::vector<Node*> all;
  for (Node& node : s.nodes()) all.push_back(&node);
  power_cycle(all);
  s.wait(30s);
  return *s.resume("a");
}

TEST(DiskRoom, GoesToSmallBlocksAndThenBackToLargeOnes) {
  Scenario s({.racks = 14, .disk_bytes = kDiskBytes});
  ScriptedSession first = s.create("a");
  const size_t large = append_until_full(first, 100'000).size();
  ASSERT_TRUE(first.truncate(0).ok());
  s.wait(1min);

  const Texts small = append_until_full(first, 1000);
  EXPECT_GT(small.size(), kDiskBytes / 600) << "each has a fragment of 100 bytes, and a header";
  ScriptedSession second = after_a_power_cut(s);
  EXPECT_EQ(second.blocks(), small);
  ASSERT_TRUE(second.truncate(0).ok());
  s.wait(5min);

  const Texts again = append_until_full(second, 100'000);
  EXPECT_GE(again.size() + 1, large);
  EXPECT_EQ(after_a_power_cut(s).blocks(), again);
}

TEST(DiskRoom, ThatASessionTakesIsNoMoreThanItIsCharged) {
  for (const size_t bytes : {1, 1000, 15'000, 25'000}) {
    Scenario s({.racks = 14, .disk_bytes = kDiskBytes});
    ScriptedSession a = s.create("a");
    const Storage& store = s.holders()[0]->server().store();
    const uint64_t room = store.free_bytes();
    append_until_full(a, bytes);
    EXPECT_GE(charged_on(store), room - store.free_bytes()) << "with blocks of " << bytes;
  }
}

TEST(DiskRoom, ThatATinyBlockKeepsFromOthersIsChargedToIt) {
  Scenario s({.racks = 14, .disk_bytes = kDiskBytes});
  ScriptedSession a = s.create("a");
  Node& node = *s.holders()[0];
  node.drive().set_latency(100ms);
  const uint64_t room = node.server().store().free_bytes();
  for (uint32_t blocks = 2; blocks < 100; blocks += 2) {
    for (const size_t bytes : {1, 1, 24'000}) a.append(std::string(bytes, 'x'), kCritical);
    s.wait(1s);
    ASSERT_TRUE(a.truncate(blocks).ok());
  }
  s.wait(10s);
  node.crash();
  node.start();
  const Storage& store = node.server().store();
  EXPECT_GE(charged_on(store), room - store.free_bytes());
  EXPECT_EQ(store.memory_use().fragment_bytes(), room - store.free_bytes());
}

TEST(DiskRoom, IsLeftForATruncationAfterRecoveriesHaveOverfilledTheIndex) {
  Scenario s({.racks = 9, .disk_bytes = kDiskBytes / 2});
  ScriptedSession a = s.create("a");
  for (int i = 0; i < 150; ++i) {
    const std::string name = std::to_string(i) + std::string(200, 'n');
    ASSERT_TRUE((*ScriptedSession::create(s.client("b"), name)).append("x").ok());
  }
  append_until_full(a, 10'000);
  for (int i = 0; i < 150; ++i)
    ASSERT_TRUE(revive_as_an_old_release(s, std::to_string(i) + std::string(200, 'n')));
  ASSERT_TRUE(revive_as_an_old_release(s, kName));
  EXPECT_EQ(after_a_power_cut(s).truncate(1).outcome(), "ok");
}

class DiskHolds : public testing::Test {
 protected:
  // Returns how many blocks a stream gives that began before the change.
  size_t streamed_despite(const std::function<void()>& change) {
    ScriptedSession reader = *s_.open("b");
    GatePtr gets = s_.hold(requests(Request::kGet) & from(reader.host()));
    Handle& handle = reader.handle();
    const auto stream = handle.open_stream(Blocks::kAll, {});
    for (size_t count = 0;; ++count) {
      const Future<std::optional<Block>> next(s_.world());
      handle.next(stream, kScriptTimeout, next.callback());
      if (gets && s_.until_held(gets)) {
        change();
        s_.wait(1s);
        gets.reset();
      }
      if (!next.ok() || !*next) return count;
      EXPECT_EQ((*next)->data.size(), texts_.at(count).size());
    }
  }

  Scenario s_{{.racks = 14, .arena_bytes = kMiB, .disk_bytes = 16 * kMiB}};
  ScriptedSession owner_ = s_.create("a");
  const Texts texts_ = append_up_to(200, owner_, 100'000);
};

TEST_F(DiskHolds, KeepAnOverwrittenBlockOfASlotThatIsLargerThanTheCache) {
  for (Node& node : s_.nodes()) node.crash();
  start_all_that_are_down(s_);
  s_.wait(5s);
  EXPECT_EQ(streamed_despite([&] { EXPECT_TRUE(owner_.write(150, "new").ok()); }), texts_.size());
}

}  // namespace
}  // namespace shardkeep::sim
