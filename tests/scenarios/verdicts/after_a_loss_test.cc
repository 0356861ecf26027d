// A session that goes on for long after it has lost blocks, or whole extents with their headers.
#include "core/session/tuning.h"
#include "tests/scenarios/hidden_headers.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

constexpr uint32_t kRecords = 16;
constexpr size_t kSparse = 2;
constexpr int kRounds = 30;
// The blocks in extents that are just not sparse, the sparse ones that may pile up, one that is
// being emptied and the open one. Without compaction there is one for each round.
constexpr int kMostExtents =
    kRounds / (kRecords / kSparseBelowOneIn) + kCompactionOverdueFactor * kSparse + 2;

Shape small_shape(int racks) {
  Shape shape{.racks = racks, .limits = {.extent_records = kRecords, .sparse_extents = kSparse}};
  shape.server.founding.set_tolerance(1);
  shape.server.founding.set_max_k(3);
  return shape;
}

// Short-lived handles compact in another way, and a process remembers the logs that it has closed.
enum class Handles : uint8_t { kOne, kOnePerWrite, kOneProcessPerWrite };

struct Life {
  // Seals an extent that has these writes, and fills the rest of it with empty truncations.
  void seal_extent_after(const std::function<void()>& writes) {
    const uint64_t position = s.position();
    writes();
    while (length_of(a.handle().log().mark()) < kRecords) {
      ASSERT_TRUE(a.truncate(a.handle().log().table().size()).ok());
    }
    ASSERT_TRUE(s.until_rolled_to(position + 1));
    s.wait(100ms);
  }

  // The holders keep their votes and their other extents, so that nothing else is lost.
  void erase(uint64_t position, bool with_headers) {
    const wire::Manifest manifest = *s.manifest(kName);
    const wire::Extent& extent =
        *std::ranges::find(manifest.extents(), position, &wire::Extent::position);
    const std::vector<Node*> holders = holders_of(s, extent);
    for (int slot = 0; slot < extent.slots_size(); ++slot) {
      Request request;
      wire::Release& release = *request.mutable_release();
      *release.mutable_slot() = slot_ref(extent, slot);
      release.set_overrules_below(UINT64_MAX);
      for (uint32_t number = 0; number < kRecords; ++number) {
        (with_headers ? release.add_abandoned() : release.add_superseded())->set_number(number);
      }
      holders[slot]->server().handle(request, {}, [](auto&&...) {});
    }
  }

  // Every round adds a block that stays, and so leaves a sparse extent behind.
  void work_for_long() {
    const auto owner = [&]() -> ScriptedSession& {
      if (handles == Handles::kOne) return a;
      a.close();
      if (handles == Handles::kOneProcessPerWrite) s.client("a").restart();
      return a = *s.resume("a");
    };
    for (int round = 0; round < kRounds; ++round) {
      const uint32_t kept = *owner().append(expected.emplace_back(std::to_string(round))) + 1;
      for (uint32_t i = 2; i < kRecords; ++i) ASSERT_TRUE(owner().append("passing").ok());
      ASSERT_TRUE(owner().truncate(kept).ok());
      s.wait(50ms);
    }
  }

  void resume_in_a_new_process() {
    s.client("a").restart();
    a = *s.resume("a");
  }

  int extents() { return s.manifest(kName)->extents_size(); }

  Handles handles;
  int racks = 5;
  Scenario s{small_shape(racks)};
  ScriptedSession a = s.create("a");
  std::vector<std::string> expected;
};

void with_any_handles(const std::function<void(Life&)>& test) {
  for (const Handles handles :
       {Handles::kOne, Handles::kOnePerWrite, Handles::kOneProcessPerWrite}) {
    SCOPED_TRACE(static_cast<int>(handles));
    Life life{handles};
    test(life);
  }
}

// Block 1 is overwritten in the extent at position 1, which then loses its headers. The holders
// miss the release, so the older bytes could still be read.
void lose_an_overwrite(Life& life) {
  GatePtr unreleased = life.s.hold(requests(Request::kRelease));
  life.seal_extent_after(
      [&] { ASSERT_TRUE(life.a.append("kept").ok() && life.a.append("older").ok()); });
  life.seal_extent_after([&] { ASSERT_TRUE(life.a.write(1, "newer").ok()); });
  life.erase(1, true);
  unreleased->drop();
  unreleased.reset();
  life.resume_in_a_new_process();
}

TEST(AfterALoss, CompactionGoesOnAroundLostBlocks) {
  with_any_handles([](Life& life) {
    constexpr int kLost = 2;
    for (int position = 0; position < kLost; ++position) {
      life.seal_extent_after([&] { ASSERT_TRUE(life.a.append("x").ok()); });
      life.erase(position, false);
      life.expected.emplace_back("<lost>");
    }
    life.work_for_long();
    EXPECT_LE(life.extents(), kMostExtents + kLost);
    EXPECT_EQ((*life.s.resume("b")).blocks(), life.expected);
  });
}

TEST(AfterALoss, CompactionGoesOnAroundAGapAndUncoversNoOlderBytes) {
  with_any_handles([](Life& life) {
    lose_an_overwrite(life);
    life.expected = {"kept", "<lost_for_now>"};
    life.work_for_long();
    EXPECT_LE(life.extents(), kMostExtents + 2);
    EXPECT_EQ((*life.s.resume("b")).blocks(), life.expected);
  });
}

TEST(AfterALoss, ABlockComesBackWithItsHoldersAndItsExtentIsThenEmptied) {
  Life life{.handles = Handles::kOne, .racks = 8};
  life.seal_extent_after([&] { ASSERT_TRUE(life.a.append(life.expected.emplace_back("x")).ok()); });
  const std::vector<Node*> holders = holders_of(life.s, life.s.manifest(kName)->extents(0));
  for (int slot = 0; slot < 2; ++slot) holders[slot]->crash();
  life.s.wait(5s);
  ASSERT_EQ(life.a.read(0).outcome(), "lost_for_now");
  life.work_for_long();
  ASSERT_EQ(life.s.manifest(kName)->extents(0).position(), 0);

  for (int slot = 0; slot < 2; ++slot) holders[slot]->start();
  life.s.wait(5s);
  life.work_for_long();
  EXPECT_GT(life.s.manifest(kName)->extents(0).position(), 0);
  EXPECT_EQ(life.a.blocks(), life.expected);
}

// Block 0, named "x", has its header only on nodes that are down. The session has moved to others.
class LostHeaders : public testing::Test {
 protected:
  void SetUp() override {
    life.seal_extent_after(
        [&] { ASSERT_TRUE(life.a.append(life.expected.emplace_back("x"), {.name = "x"}).ok()); });
    holders = holders_of(life.s, life.s.manifest(kName)->extents(0));
    uncopied = life.s.hold(requests(Request::kAdopt));
    for (Node* holder : holders) {
      holder->crash();
      life.s.wait(5s);
      life.seal_extent_after([] {});
    }
    life.resume_in_a_new_process();
    ASSERT_EQ(life.a.read(0).outcome(), "lost_for_now");
    ASSERT_TRUE(life.a.handle().log().shown_hides_a_block());
  }

  void bring_them_back() {
    for (Node* holder : holders) holder->start();
    uncopied.reset();
    life.s.wait(20s);
  }

  Life life{.handles = Handles::kOne, .racks = 14};
  std::vector<Node*> holders;
  GatePtr uncopied;
};

TEST_F(LostHeaders, ABlockComesBackWithItsHeaders) {
  life.work_for_long();
  bring_them_back();
  EXPECT_EQ((*life.s.resume("b")).blocks(), life.expected);
}

TEST_F(LostHeaders, ANameComesBackWithoutARead) {
  const ScriptedSession reader = *life.s.open("b");
  const auto ask_twice = [&](Handle& handle, const std::string& name) {
    std::ignore = handle.find(name);
    life.s.wait(10s);
    return handle.find(name);
  };
  for (Handle* handle : {&life.a.handle(), &reader.handle()}) {
    EXPECT_TRUE(ask_twice(*handle, "x").is(ErrorCode::kLostForNow));
  }
  bring_them_back();
  for (Handle* handle : {&life.a.handle(), &reader.handle()}) {
    const Result<uint32_t> index = ask_twice(*handle, "x");
    EXPECT_TRUE(index.ok() && *index == 0);
    EXPECT_TRUE(handle->find("y").is(ErrorCode::kNotFound));
  }
}

// The holders answer everything else, so the client takes its listings for lost on the way.
TEST(AfterALoss, AListingThatFailsAtALiveHolderProvesNoLoss) {
  Life life{Handles::kOne};
  life.seal_extent_after([&] { ASSERT_TRUE(life.a.append("x").ok()); });
  const uint64_t hidden = life.s.manifest(kName)->extents(0).id();
  GatePtr unlisted = life.s.hold(requests(Request::kList) & [hidden](const Packet& packet) {
    return packet.request->list().slot().extent() == hidden;
  });
  life.s.client("a").restart();
  const Future<ScriptedSession> early = life.s.resume("a");
  EXPECT_EQ(early.ok() ? (*early).read(0).outcome() : early.outcome(), "unavailable");

  const Future<ScriptedSession> resumed = life.s.resume("c");
  life.s.wait(20s);
  unlisted.reset();
  EXPECT_THAT((*resumed).blocks(), ElementsAre("x"));
  EXPECT_EQ(life.s.world().count("table.gaps_left"), 0);
}

void seal_two_names(Life& life) {
  life.seal_extent_after([&] {
    ASSERT_TRUE(life.a.append("old", {.name = "plan"}).ok());
    ASSERT_TRUE(life.a.append("old", {.name = "notes"}).ok());
  });
}

TEST(AfterALoss, NoNameIsGivenUntilTheHiddenOnesAreBack) {
  Life life{Handles::kOne};
  seal_two_names(life);
  GatePtr unlisted = hide_headers(life.s, "a");
  life.resume_in_a_new_process();
  EXPECT_EQ(life.a.append("new", {.name = "plan"}).outcome(), "lost");
  EXPECT_EQ(life.a.write(1, "new", {.critical = true, .name = "plan"}).outcome(), "lost");
  EXPECT_EQ(*life.a.append("unnamed"), 2);

  unlisted.reset();
  EXPECT_EQ(life.a.append("new", {.name = "plan"}).outcome(), "exists");
  EXPECT_EQ(*life.a.append("new", {.name = "free"}), 3);
}

TEST(AfterALoss, NamesAreGivenAgainOnceTheHiddenBlocksAreOverwrittenOrTruncated) {
  Life life{Handles::kOne};
  seal_two_names(life);
  life.erase(0, true);
  life.resume_in_a_new_process();
  const Result<uint32_t> refused = life.a.append("new", {.name = "plan"}).wait();
  ASSERT_TRUE(refused.is(ErrorCode::kLost));
  EXPECT_THAT(refused.error().lost_blocks, ElementsAre(0, 1));
  EXPECT_FALSE(refused.error().overloaded);
  EXPECT_EQ(life.a.write(1, "new", {.critical = true, .name = "plan"}).outcome(), "lost");

  ASSERT_TRUE(life.a.truncate(1).ok());
  EXPECT_EQ(life.a.append("new", {.name = "notes"}).outcome(), "lost");
  EXPECT_TRUE(life.a.write(0, "new", {.critical = true, .name = "plan"}).ok());
  EXPECT_EQ(*life.a.append("new", {.name = "notes"}), 1);
  EXPECT_EQ(life.a.append("new", {.name = "plan"}).outcome(), "exists");
}

TEST(AfterALoss, AResumeWaitsForMissingHeadersOnlyWhileAHolderIsSilent) {
  Life life{Handles::kOne};
  lose_an_overwrite(life);
  World& world = life.s.world();
  EXPECT_EQ(world.count("table.gaps_left"), 0);

  Node& holder = *holders_of(life.s, life.s.manifest(kName)->extents(1)).back();
  holder.power_off();
  life.resume_in_a_new_process();
  EXPECT_EQ(world.count("table.gaps_left"), 1);
}

TEST(AfterALoss, AResumerWaitsForLiveHoldersThatItLostAfterTheyHadOfferedTheHeaders) {
  Shape shape{.racks = 4, .limits = {.headers_without_outline = 0}};
  shape.server.founding.set_tolerance(1);
  Scenario s(shape);
  ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
  const Match from_b = from(s.client("b").host());
  GatePtr pages = s.hold(from_b & requests(Request::kList) &
                         [](const Packet& packet) { return packet.request->list().has_only(); });
  const Future<ScriptedSession> b = s.resume("b");
  ASSERT_TRUE(s.until_held(pages));
  s.wait(1s);  // Every holder is asked for a page, and then for its outline again.

  GatePtr refused = s.hold(from_b & (requests(Request::kList) | requests(Request::kPing)));
  for (int i = 0; i < 800; ++i) {
    pages->break_off();
    refused->break_off();
    s.wait(10ms);
  }
  EXPECT_FALSE(b.is_ready());
  pages.reset();
  refused.reset();
  EXPECT_THAT((*b).blocks(), ElementsAre("a0"));
  EXPECT_EQ(s.world().count("table.gaps_left"), 0);
}

TEST(AfterALoss, AGapIsDroppedOnceTheOverwritesOfItsBlocksAreSealed) {
  with_any_handles([](Life& life) {
    lose_an_overwrite(life);
    ASSERT_TRUE(life.a.write(1, "again", kCritical).ok());
    life.resume_in_a_new_process();
    life.s.wait(1s);
    // A recovery could still lose that write, and the gap is then all that hides the older bytes.
    EXPECT_EQ(life.s.manifest(kName)->extents(1).position(), 1);

    life.expected = {"kept", "again"};
    life.work_for_long();
    ScriptedSession b = *life.s.resume("b");
    EXPECT_FALSE(b.handle().log().last_gap());
    EXPECT_EQ(b.blocks(), life.expected);
  });
}

TEST(AfterALoss, AReaderStopsWaitingForHoldersWhoseHeadersNoLinkPlacesInTheLog) {
  Scenario s({.racks = 14, .limits = {.headers_without_outline = 0}});
  ASSERT_TRUE(s.create("a").append("first run").ok());
  ScriptedSession b = *s.resume("b");
  ASSERT_TRUE(b.append("has the link").ok());
  s.wait(1s);
  Request erase;
  erase.mutable_release()->set_overrules_below(UINT64_MAX);
  *erase.mutable_release()->add_abandoned() =
      record_ref({1, Ballot{b.handle().log().mark().ballot()}});
  b.client().crash();
  for (int slot = 0; slot < 14; ++slot) {
    *erase.mutable_release()->mutable_slot() = slot_ref(open_extent(*s.manifest(kName)), slot);
    s.holders()[slot]->server().handle(erase, {}, [](auto&&, auto&&) {});
  }
  s.holders().back()->power_off();
  s.wait(5min);
  s.client("c").host().extra_delay = 2ms;
  const Future<ScriptedSession> opened = s.open("c");
  ASSERT_EQ(opened.outcome(), "ok");
  EXPECT_THAT((*opened).blocks(), ElementsAre("<lost_for_now>", "<lost_for_now>"));
}

}  // namespace
}  // namespace shardkeep::sim
