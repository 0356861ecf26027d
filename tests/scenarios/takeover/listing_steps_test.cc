// A resume of a long session reads before it has listed every header
// (journal/decisions/log/takeover.md).
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

constexpr uint32_t kExtentRecords = 50;

Shape listing_in_steps() {
  return {.arena_bytes = 8 * kMiB,
          .limits = {.extent_records = kExtentRecords, .records_listed_at_once = 10}};
}

// Each block holds its own index, and has it as its name.
void append_up_to(ScriptedSession& session, uint32_t blocks) {
  for (uint32_t index = session.handle().log().table().size(); index < blocks; ++index) {
    ASSERT_TRUE(session.append(std::to_string(index), {.name = std::to_string(index)}).ok());
  }
}

// Holds the listings of the extent that has this block.
GatePtr hold_listings(Scenario& s, const ScriptedSession& session, uint32_t index) {
  const uint64_t id = raw(session.handle().log().table().version(index)->extent);
  return s.hold(requests(Request::kList) & [id](const Packet& packet) {
    return packet.request->list().slot().extent() == id;
  });
}

TEST(ListingSteps, TheFirstGetWaitsForThreeRoundTripsAndTwoExtentsWhereverTheCriticalBlocksAre) {
  // A header takes about 35 bytes, and an extent goes a little beyond its limit. The rest is for
  // the outlines, and for a short open extent, whose headers every slot sends at once.
  constexpr size_t kMostBytes = 4 * kExtentRecords * 35;
  for (const CreateOptions& window :
       {CreateOptions{.critical_first = 2}, {.critical_last = 2}, {}}) {
    for (const uint32_t extents : {3, 24}) {
      Scenario s(listing_in_steps());
      ScriptedSession a = s.create("a", window);
      append_up_to(a, extents * kExtentRecords / 2);
      const bool has_window = window.critical_first + window.critical_last > 0;
      ASSERT_TRUE(a.append("middle", {.critical = !has_window}).ok());
      append_up_to(a, extents * kExtentRecords);
      s.wait(100ms);
      const ResumeCost cost = cost_of_the_first_get(s);
      EXPECT_EQ(cost.round_trips, 3) << extents;
      EXPECT_THAT(cost.listing_bytes, testing::AllOf(testing::Gt(0), testing::Le(kMostBytes)));
    }
  }
}

TEST(ListingSteps, AStreamYieldsTheFirstBlocksWhileALaterExtentIsNotListed) {
  Scenario s(listing_in_steps());
  ScriptedSession a = s.create("a", {.critical_first = 2, .critical_last = 1});
  append_up_to(a, 120);
  ASSERT_TRUE(a.append("pinned", {.critical = true}).ok());
  append_up_to(a, 220);
  GatePtr held = hold_listings(s, a, 120);
  Handle& b = (*s.resume("b")).handle();

  const StreamId stream = b.open_stream(Blocks::kCritical, {});
  std::vector<uint32_t> yielded;
  std::function<void()> pull = [&] {
    b.next(stream, kScriptTimeout, [&](const Result<std::optional<Block>>& next) {
      yielded.push_back(*next ? (*next)->info.index : UINT32_MAX);
      if (*next) pull();
    });
  };
  pull();
  s.wait(1s);
  EXPECT_THAT(yielded, ElementsAre(0, 1));
  EXPECT_FALSE(b.is_listed());
  held = nullptr;
  s.wait(3s);
  EXPECT_THAT(yielded, ElementsAre(0, 1, 120, 219, UINT32_MAX));
  EXPECT_TRUE(b.is_listed());
}

TEST(ListingSteps, ReadsWhatAnExtentThatIsNotListedYetHasChanged) {
  Scenario s(listing_in_steps());
  ScriptedSession a = s.create("a", {.critical_first = 2});
  append_up_to(a, 70);
  ASSERT_TRUE(a.write(1, "overwritten").ok());
  append_up_to(a, 220);
  GatePtr held = hold_listings(s, a, 1);
  ScriptedSession b = *s.resume("b");
  EXPECT_EQ(*b.read(0), "0");
  const Future<std::string> read = b.read(1);
  s.wait(500ms);
  ASSERT_FALSE(read.is_ready());
  held = nullptr;
  EXPECT_EQ(*read, "overwritten");
}

TEST(ListingSteps, AWriteWaitsForTheNamesThatAreTaken) {
  Scenario s(listing_in_steps());
  ScriptedSession a = s.create("a", {.critical_first = 2});
  append_up_to(a, 220);
  GatePtr held = hold_listings(s, a, 120);
  const Future<uint32_t> appended = (*s.resume("b")).append("again", {.name = "120"});
  s.wait(500ms);
  held = nullptr;
  EXPECT_EQ(appended.outcome(), "exists");
}

TEST(ListingSteps, AWriteWaitsForTheNamesInAnExtentThatAStaleManifestCallsOpen) {
  Scenario s(listing_in_steps());
  ScriptedSession a = s.create("a");
  s.wait(1s);
  const std::vector<Pending> stale = s.freeze_copies_of_the_manifest();
  append_up_to(a, kExtentRecords + 1);
  ASSERT_TRUE(s.until_rolled_to(1));
  GatePtr held = hold_listings(s, a, 20);
  const Future<ScriptedSession> resumed = s.resume("b");
  std::optional<Future<uint32_t>> appended;
  const auto append_once_resumed = [&] {
    if (!appended && resumed.is_ready()) appended = (*resumed).append("again", {.name = "20"});
  };
  s.wait(20ms);
  append_once_resumed();
  s.wait(20ms);
  held = nullptr;
  ASSERT_TRUE(resumed.ok());
  append_once_resumed();
  EXPECT_EQ(appended->outcome(), "exists");
}

TEST(ListingSteps, ThoseWhoWaitForTheListingLearnThatTheSessionIsGone) {
  Scenario s(listing_in_steps());
  ScriptedSession a = s.create("a", {.critical_first = 2});
  append_up_to(a, 220);
  const GatePtr held = hold_listings(s, a, 120);
  ScriptedSession b = *s.resume("b");
  std::optional<Status> listed;
  b.handle().await_listing(kScriptTimeout, [&](const Status& outcome) { listed = outcome; });
  const Future<uint32_t> appended = b.append("late");
  ASSERT_TRUE(ScriptedSession::remove(s.client("c"), kName).ok());
  EXPECT_EQ(appended.outcome(), "fenced");
  s.wait(1s);
  EXPECT_TRUE(listed && listed->is(ErrorCode::kFenced));
}

}  // namespace
}  // namespace shardkeep::sim
