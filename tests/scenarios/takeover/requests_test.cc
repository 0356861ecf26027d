// What a cold resume with its reads and its first append costs in requests
// (journal/decisions/network/fewer-messages.md).
#include <map>

#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

using Counts = std::map<std::string, int>;

class SmallSession : public testing::Test {
 protected:
  static constexpr int kPings = 10;  // The gateway, three scouts, and the vote of six bare seeds.
  static constexpr size_t kBlockBytes = 128 * kKiB;

  static std::string block(int index) {
    return std::string(kBlockBytes, static_cast<char>('a' + index));
  }

  void write(int blocks) {
    ScriptedSession owner = s_.create("a", {.critical_first = 1000});
    for (int i = 0; i < blocks; ++i) ASSERT_TRUE(owner.append(block(i)).ok());
    s_.wait(40s);
  }

  // By kind, of those that are answered.
  Counts requests_of_a_resume(int blocks) {
    const auto counts = std::make_shared<Counts>();
    s_.network().tap([counts, &client = s_.client("b").host()](const Packet& packet) {
      if (!packet.reply || packet.to != &client) return;
      ++(*counts)[Request::descriptor()->FindFieldByNumber(packet.request->body_case())->name()];
    });
    ScriptedSession b = *s_.resume("b");
    const StreamId stream = b.handle().open_stream(Blocks::kCritical, {});
    std::string read;
    for (int i = 0; i < blocks; ++i) {
      read.clear();
      b.handle().next(stream, kScriptTimeout, [&](const Result<std::optional<Block>>& next) {
        read.assign(reinterpret_cast<const char*>((*next)->data.data()), (*next)->data.size());
      });
      EXPECT_TRUE(s_.world().run_until([&] { return !read.empty(); }));
      EXPECT_EQ(read, block(i));
    }
    EXPECT_TRUE(b.append(block(blocks)).ok());
    s_.wait(10ms);
    return *counts;
  }

  Scenario s_{{.racks = 24, .arena_bytes = 4 * kMiB}};
};

// Each row of Gets shows that the link has room for up to eight times as much.
struct Rows {
  int blocks;
  int rows;
};
class SmallSessionOf : public SmallSession, public testing::WithParamInterface<Rows> {};
INSTANTIATE_TEST_SUITE_P(, SmallSessionOf, testing::Values(Rows{2, 1}, Rows{8, 2}, Rows{16, 3}),
                         [](const auto& info) { return std::to_string(info.param.blocks); });

// The accepts are the takeover's, the stream's confirmation by a bare majority, and the append's.
TEST_P(SmallSessionOf, ItsResumeAsksEachSlotOnceForEachStep) {
  const auto [blocks, rows] = GetParam();
  write(blocks);
  Counts counts = requests_of_a_resume(blocks);
  EXPECT_LE(counts.extract("ping").mapped(), kPings);
  const Counts expected{{"lookup", 1},           {"promise", 15},   {"list", 1},
                        {"accept", 15 + 8 + 15}, {"get", 8 * rows}, {"put", 12}};
  EXPECT_EQ(counts, expected);
}

TEST_P(SmallSessionOf, ItsResumeAsksNothingTwiceWithThreeRacksDeadAndANodeFrozen) {
  const auto [blocks, rows] = GetParam();
  write(blocks);
  const GatePtr silent = s_.hold(to(s_.slots(0, 4)));
  const Duration began = s_.world().now();
  Counts counts = requests_of_a_resume(blocks);
  EXPECT_LT(s_.world().now() - began, 10ms + flow::kLeastSilence) << "it has waited for a timeout";
  EXPECT_LE(counts.extract("ping").mapped(), kPings);
  const Counts expected{{"lookup", 1},           {"promise", 11},   {"list", 1},
                        {"accept", 11 + 8 + 11}, {"get", 8 * rows}, {"put", 11}};
  EXPECT_EQ(counts, expected);
}

// Eight slots answer a new process, of which three have no fragments. Of the seven others, the
// first four are dead.
class MuteSlots : public SmallSession {
 protected:
  void SetUp() override {
    write(2);
    dead_ = s_.hold(to(s_.slots(0, 4)));
    late_ = s_.hold(to(s_.slots(4, 3)));
  }

  void let_the_others_answer() {
    s_.wait(1ms);
    std::exchange(late_, nullptr)->release();
    s_.wait(1ms);
  }

  GatePtr dead_;
  GatePtr late_;
};

// In a crowd the first answers take long, and so teach long timeouts.
TEST_F(MuteSlots, AReadGoesOnAsSoonAsEnoughOfThemAnswer) {
  const Duration usual = std::exchange(s_.network().conditions().delay, 20ms);
  ScriptedSession b = *s_.resume("b");
  s_.network().conditions().delay = usual;
  const Future<std::string> read = b.read(1);
  let_the_others_answer();
  ASSERT_TRUE(read.is_ready());
  EXPECT_EQ(*read, block(1));
}

TEST_F(MuteSlots, SoDoesAWrite) {
  ScriptedSession b = *s_.resume("b");
  const Future<uint32_t> appended = b.append(block(2));
  let_the_others_answer();
  ASSERT_TRUE(appended.is_ready());
  EXPECT_EQ(*appended, 2);
}

TEST_F(MuteSlots, EvenIfTheySeemSilentByThen) {
  ScriptedSession b = *s_.resume("b");
  s_.wait(4 * flow::kLeastSilence);
  const Future<uint32_t> appended = b.append(block(2));
  let_the_others_answer();
  ASSERT_TRUE(appended.is_ready());
  EXPECT_EQ(*appended, 2);
}

TEST_F(SmallSession, ItsStreamKeepsNoNeighbourWaitingOnASlowLink) {
  constexpr int kBlocks = 8;
  write(kBlocks);
  ScriptedSession neighbour = *ScriptedSession::create(s_.client("b"), "neighbour", {});
  ASSERT_TRUE(neighbour.append("block").ok());
  s_.wait(40s);
  neighbour.host().in.set_rate(kBlocks * kBlockBytes);  // The stream needs a second.
  ScriptedSession b = *s_.resume("b");
  b.handle().next(b.handle().open_stream(Blocks::kCritical, {}), kScriptTimeout,
                  [](const auto&) {});
  for (const Duration end = s_.world().now() + 1s; s_.world().now() < end; s_.wait(1ms)) {
    const Duration began = s_.world().now();
    ASSERT_TRUE(neighbour.read(0).ok());
    ASSERT_LT(s_.world().now() - began, flow::kLongestQueueing);
  }
}

// Each connection carries little in its first round trips, so decoding is the smaller price there.
TEST_F(SmallSession, OnALongPathItsStreamBeginsWithEveryHolder) {
  write(24);
  s_.network().conditions().delay = 18ms;
  const GatePtr gets = s_.hold(requests(Request::kGet));
  ScriptedSession b = *s_.resume("b");
  s_.wait(1s);
  b.handle().next(b.handle().open_stream(Blocks::kCritical, {}), kScriptTimeout,
                  [](const auto&) {});
  ASSERT_TRUE(s_.world().run_until([&] { return !gets->held().empty(); }));
  s_.wait(36ms);
  SlotMask asked;
  for (const PacketPtr& get : gets->held()) asked.set(get->request->get().slot().slot());
  EXPECT_EQ(asked.count(), 12);
}

TEST_F(SmallSession, ALargerOneIsStillAskedForInPieces) {
  write(24);
  const GatePtr gets = s_.hold(requests(Request::kGet));
  ScriptedSession b = *s_.resume("b");
  b.handle().next(b.handle().open_stream(Blocks::kCritical, {}), kScriptTimeout,
                  [](const auto&) {});
  s_.wait(1ms);
  size_t asked_bytes = 0;
  for (const PacketPtr& get : gets->held()) asked_bytes += get->request->get().length();
  EXPECT_EQ(asked_bytes, flow::kFirstWindowBytes);
}

}  // namespace
}  // namespace shardkeep::sim
