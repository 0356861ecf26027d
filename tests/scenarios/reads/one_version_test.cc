// A stream gives one version of its session (R10), whose fragments the nodes hold for it (R13).
#include "core/store/storage.h"
#include "tests/scenarios/hidden_headers.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

using Texts = std::vector<std::string>;

// Fixes the stream's version, and takes no block.
void begin_stream(Handle& handle, StreamId stream) {
  handle.next(stream, kScriptTimeout, [](const auto&) {});
  handle.cancel({handle.next_call() - 1, handle.next_call()});
}

// It reads one block ahead.
class TextStream {
 public:
  TextStream(Scenario& s, const ScriptedSession& session)
      : s_(s),
        handle_(session.handle()),
        id_(handle_.open_stream(Blocks::kAll, {.read_ahead_bytes = 1})) {}

  std::string next() {
    const Future<std::optional<Block>> next(s_.world());
    handle_.next(id_, kScriptTimeout, next.callback());
    if (!next.ok()) return "<" + next.outcome() + ">";
    const std::optional<Block> block = *next;
    if (!block) return "<end>";
    return block->info.name +
           std::string(reinterpret_cast<const char*>(block->data.data()), block->data.size());
  }
  Texts rest() {
    Texts texts{next()};
    while (!texts.back().starts_with('<')) texts.push_back(next());
    return texts;
  }
  void begin() { begin_stream(handle_, id_); }
  void close() { handle_.close_stream(id_); }

 private:
  Scenario& s_;
  Handle& handle_;
  const StreamId id_;
};

const Texts kRest{"1", "2", "3", "4", "5", "<end>"};

ScriptedSession with_six_blocks(Scenario& s) {
  ScriptedSession owner = s.create("owner");
  for (int i = 0; i < 6; ++i) EXPECT_TRUE(owner.append(std::to_string(i)).ok());
  return owner;
}

void overwrite_all(ScriptedSession& owner, const std::string& text = "new") {
  for (uint32_t index = 0; index < 6; ++index) ASSERT_TRUE(owner.write(index, text).ok());
}

uint64_t bytes_in_use(Scenario& s) {
  uint64_t bytes = 0;
  for (Node& node : s.nodes()) bytes += node.server().store().memory_use().fragment_bytes();
  return bytes;
}

class OneVersion : public testing::TestWithParam<bool> {
 protected:
  ScriptedSession reader_of(Scenario& s, const ScriptedSession& owner) {
    return GetParam() ? owner : *s.open("reader");
  }
};

INSTANTIATE_TEST_SUITE_P(, OneVersion, testing::Bool(),
                         [](auto& info) { return info.param ? "Owner" : "Reader"; });

TEST_P(OneVersion, OutlastsOverwritesOfEveryBlock) {
  for (const Duration pause : {Duration(100ms), Duration(1min)}) {
    Scenario s;
    ScriptedSession owner = with_six_blocks(s);
    TextStream stream(s, reader_of(s, owner));
    ASSERT_EQ(stream.next(), "0");
    overwrite_all(owner);
    ASSERT_TRUE(owner.write(4, "longer", {.name = "renamed"}).ok());
    s.wait(pause);
    EXPECT_EQ(stream.rest(), kRest);
  }
}

TEST_P(OneVersion, OutlastsATruncationAndNewBlocksInItsPlace) {
  Scenario s;
  ScriptedSession owner = with_six_blocks(s);
  TextStream stream(s, reader_of(s, owner));
  ASSERT_EQ(stream.next(), "0");
  ASSERT_TRUE(owner.truncate(1).ok());
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(owner.append("new").ok());
  s.wait(5s);
  EXPECT_EQ(stream.rest(), kRest);
}

TEST_P(OneVersion, IsOneThatExistedIfWritesComeBeforeTheFirstBlockIsAskedFor) {
  Scenario s;
  ScriptedSession owner = with_six_blocks(s);
  const ScriptedSession reader = reader_of(s, owner);
  TextStream before_an_append(s, reader);
  ASSERT_TRUE(owner.append("6").ok());
  ASSERT_TRUE(owner.write(0, "new").ok());
  s.wait(5s);
  EXPECT_THAT(before_an_append.rest(),
              testing::AnyOf(ElementsAre("0", "1", "2", "3", "4", "5", "<end>"),
                             ElementsAre("new", "1", "2", "3", "4", "5", "6", "<end>")));

  TextStream before_a_truncation(s, reader);
  ASSERT_TRUE(owner.truncate(1).ok());
  s.wait(5s);
  EXPECT_THAT(before_a_truncation.rest(),
              testing::AnyOf(ElementsAre("new", "1", "2", "3", "4", "5", "6", "<end>"),
                             ElementsAre("new", "<end>")));
}

// The writes have taken effect, but the owner hears of that only after its stream has begun.
TEST_P(OneVersion, IsNoOlderThanWhatAnotherHandleHasRead) {
  Scenario s;
  ScriptedSession owner = with_six_blocks(s);
  const ScriptedSession reader = reader_of(s, owner);
  GatePtr late = s.hold(replies(Request::kAccept) & to(owner.host()));
  const auto written = owner.write(0, "new");
  const auto appended = owner.append("6");
  s.wait(100ms);
  const Texts seen = (*s.open("other")).blocks();
  ASSERT_EQ(seen.front(), "new");
  TextStream stream(s, reader);
  late.reset();
  ASSERT_TRUE(written.ok() && appended.ok());
  const Texts streamed = stream.rest();
  EXPECT_EQ(streamed.front(), "new");
  EXPECT_GT(streamed.size(), seen.size());
}

// The steward frees what the truncation cut off, while the owner has yet to hear that it is chosen.
TEST(Holds, AnOwnersStreamHoldsAgainstAWriteThatWasCalledJustBeforeIt) {
  Scenario s;
  ScriptedSession owner = with_six_blocks(s);
  s.wait(5s);
  GatePtr late = s.hold(replies(Request::kAccept) & to(owner.host()));
  const auto truncated = owner.truncate(1);
  TextStream stream(s, owner);
  stream.begin();
  ASSERT_TRUE(s.world().run_until([&] { return s.world().count("repair.releases") > 0; }));
  s.wait(100ms);
  late.reset();
  ASSERT_TRUE(truncated.ok());
  EXPECT_EQ(stream.next(), "0");
  EXPECT_EQ(stream.rest(), kRest);
}

TEST_P(OneVersion, IsRefusedAndNotCalledLostIfNoNodeHasHeldIt) {
  Scenario s;
  ScriptedSession owner = with_six_blocks(s);
  const GatePtr no_holds = s.hold(requests(Request::kHold));
  TextStream stream(s, reader_of(s, owner));
  ASSERT_EQ(stream.next(), "0");
  s.wait(100ms);
  overwrite_all(owner);
  s.wait(100ms);
  EXPECT_THAT(stream.rest(), ElementsAre("1", "<unavailable>"));
}

TEST_P(OneVersion, NeedsNoHoldForBlocksThatCompactionMoves) {
  Scenario s({.limits = {.extent_records = 64, .sparse_extents = 0}});
  ScriptedSession owner = with_six_blocks(s);
  const GatePtr no_holds = s.hold(requests(Request::kHold));
  TextStream stream(s, reader_of(s, owner));
  ASSERT_EQ(stream.next(), "0");
  const auto place_of_last = [&] { return owner.handle().log().table().version(5)->place; };
  const LogPlace written = place_of_last();
  for (int i = 0; i < 2000 && place_of_last() == written; ++i) {
    ASSERT_TRUE(owner.write(0, "new").ok());
  }
  ASSERT_NE(place_of_last(), written);
  s.wait(30s);
  EXPECT_EQ(stream.rest(), kRest);
}

// A gap hides block 0 when the stream begins, and its owner then replaces it.
Result<std::optional<Block>> first_of_a_stream(bool truncates, StreamOptions options) {
  Scenario s;
  with_six_blocks(s);
  const GatePtr gap = hide_headers(s, "heir");
  ScriptedSession heir = *s.resume("heir");
  const StreamId stream = heir.handle().open_stream(Blocks::kAll, std::move(options));
  begin_stream(heir.handle(), stream);
  EXPECT_TRUE((truncates ? heir.truncate(0) : heir.write(0, "new", kCritical)).ok());
  const Future<std::optional<Block>> next(s.world());
  heir.handle().next(stream, kScriptTimeout, next.callback());
  return next.wait();
}

TEST(ReplacedHiddenBlock, IsLostForNowToAStreamThatBeganBefore) {
  for (const bool truncates : {false, true}) {
    const auto first = first_of_a_stream(truncates, {});
    ASSERT_TRUE(first.is(ErrorCode::kLostForNow)) << truncates;
    EXPECT_THAT(first.error().lost_blocks, ElementsAre(0));
    EXPECT_THAT(first.error().message, testing::HasSubstr("not be read when the stream began"));
  }
}

TEST(ReplacedHiddenBlock, IsSkippedByAStreamThatSkipsLostOnes) {
  for (const bool truncates : {false, true}) {
    const auto first = first_of_a_stream(truncates, {.skip_lost = true});
    ASSERT_TRUE(first.ok()) << truncates;
    const Block block = first->value_or(Block{});
    EXPECT_TRUE(block.lost && block.lost_for_now);
    EXPECT_EQ(block.info.size, 0);
  }
}

TEST(Holds, OutlastTheDropOfTheirExtents) {
  for (const bool is_owners : {false, true}) {
    Scenario s(with_extents_of(2));
    ScriptedSession owner = with_six_blocks(s);
    TextStream stream(s, is_owners ? owner : *s.open("reader"));
    ASSERT_EQ(stream.next(), "0");
    const uint64_t position = s.position();
    while (s.manifest(kName)->extents(0).position() <= position) overwrite_all(owner);
    s.wait(30s);
    EXPECT_EQ(stream.rest(), kRest);
  }
}

TEST(Holds, ReachNodesToWhichTheSessionHasMovedSinceTheReaderLastLooked) {
  Scenario s({.racks = 40, .limits = {.extent_records = 8}});
  ScriptedSession owner = with_six_blocks(s);
  const ScriptedSession reader = *s.open("reader");
  const std::vector<Node*> first = s.holders();
  for (int slot = 0; slot < 3; ++slot) first[slot]->power_off();
  while (s.position() < 3) overwrite_all(owner, "old");
  overwrite_all(owner, "old");
  TextStream stream(s, reader);
  ASSERT_EQ(stream.next(), "old");
  overwrite_all(owner);
  s.wait(100ms);
  EXPECT_THAT(stream.rest(), ElementsAre("old", "old", "old", "old", "old", "<end>"));
}

TEST(Holds, KeepOnlyOneVersionAndEndWithTheirReader) {
  const std::string block(4096, 'x');
  for (const std::string_view end : {"reads to the end", "closes", "dies", "forgets it"}) {
    Scenario s;
    ScriptedSession owner = with_six_blocks(s);
    overwrite_all(owner, block);
    s.wait(10s);
    const uint64_t one_version = bytes_in_use(s);
    const ScriptedSession reader = *s.open("reader");
    TextStream stream(s, reader);
    ASSERT_EQ(stream.next(), block);
    for (int i = 0; i < 5; ++i) overwrite_all(owner, block);
    s.wait(10s);
    EXPECT_EQ(bytes_in_use(s), 2 * one_version);
    if (end == "reads to the end") stream.rest();
    if (end == "closes") stream.close();
    if (end == "dies") reader.client().crash();
    s.wait(end == "dies" ? 11s : end == "forgets it" ? 5min : 1s);
    EXPECT_EQ(bytes_in_use(s), one_version) << end;
  }
}

// Every block is critical, and so has a fragment on every node. With spare ones, what fits would
// depend on the draws of placement.
TEST(Holds, GiveWayToWrites) {
  const auto blocks_that_fit_again = [](bool has_reader) {
    Shape shape{.racks = 10};
    shape.server.founding.set_tolerance(1);
    Scenario s(shape);
    ScriptedSession owner = s.create("owner");
    const std::string block(16 * kKiB, 'x');
    for (int i = 0; i < 50; ++i) EXPECT_TRUE(owner.append(block, kCritical).ok());
    TextStream stream(s, *s.open("reader"));
    EXPECT_TRUE(!has_reader || stream.next() == block);
    EXPECT_TRUE(owner.truncate(0).ok());
    s.wait(1s);
    int blocks = 0;
    while (owner.append(block, kCritical).ok()) ++blocks;
    return blocks;
  };
  EXPECT_GE(blocks_that_fit_again(true), blocks_that_fit_again(false));
}

// Every answer takes longer than a version lasts.
TEST(Holds, LetASlowReaderReadABlockThatIsOverwrittenAllTheTime) {
  Scenario s;
  ScriptedSession owner = with_six_blocks(s);
  ScriptedSession reader = *s.open("reader");
  reader.host().extra_delay = 100ms;
  const auto read = reader.read(0);
  for (int i = 0; !read.is_ready(); ++i) {
    ASSERT_TRUE(owner.write(0, "version " + std::to_string(i)).ok());
    s.wait(2ms);
  }
  ASSERT_EQ(read.outcome(), "ok");
  EXPECT_THAT(*read, testing::StartsWith("version"));
}

TEST(OwnersStream, HasTheVersionOfItsFirstNext) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("old").ok());
  const StreamId stream = a.handle().open_stream(Blocks::kAll, {});
  ASSERT_TRUE(a.write(0, "newer").ok());
  const Future<std::optional<Block>> first(s.world());
  a.handle().next(stream, kScriptTimeout, first.callback());
  EXPECT_EQ((*first).value().data.size(), 5);
}

TEST(SalvagedHandle, DoesNotCallABlockLostThatALiveOwnerHasChanged) {
  Scenario s;
  ScriptedSession a = s.create("a");
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(a.append("old").ok());
  const GatePtr holds = s.hold(requests(Request::kHold));  // So the old version is freed.
  ScriptedSession salvaged = *ScriptedSession::open(s.client("b"), kName, {.salvage = true});
  ASSERT_TRUE(a.write(0, "new").ok() && a.truncate(2).ok());
  s.wait(1min);
  EXPECT_THAT(salvaged.blocks(), ElementsAre("<unavailable>", "old", "<unavailable>"));
}

}  // namespace
}  // namespace shardkeep::sim
