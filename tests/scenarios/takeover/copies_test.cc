// Owners whose machine is saved, and then restored or cloned. A copy has the same handle and ballot
// as its original (R29).
#include <fmt/core.h>

#include "tests/scenarios/lifetime/drafts.h"

namespace shardkeep::sim {
namespace {

// Repair must have found nothing to free that a reader needs, either.
void expect_for_good(Scenario& s, const Texts& blocks) {
  EXPECT_EQ((*s.open("reader")).blocks(), blocks);
  s.wait(3min);
  for (const char* host : {"x", "y", "z"}) EXPECT_EQ((*s.resume(host)).blocks(), blocks);
}

// No two slots have different records under one name.
void expect_no_stray_record(Scenario& s) {
  const wire::Manifest manifest = *s.manifest(kName);
  for (const wire::Extent& extent : manifest.extents()) {
    std::map<RecordId, std::string> seen;
    const std::vector<Node*> holders = holders_of(s, extent);
    for (int slot = 0; slot < extent.slots_size(); ++slot) {
      Request request;
      *request.mutable_list()->mutable_slot() = slot_ref(extent, slot);
      const wire::Reply reply = ask(s.client("lister"), *holders[slot], request);
      for (const auto& entry : reply.listing().entries()) {
        const std::string header = entry.header().ShortDebugString();
        EXPECT_EQ(seen.try_emplace(id_of(entry.header()), header).first->second, header);
      }
    }
  }
}

class CopiedOwner : public testing::Test {
 protected:
  explicit CopiedOwner(Shape shape = {}, CreateOptions options = {})
      : s(shape), original(s.create("original", options)), copy(saved(original)) {}

  ScriptedSession saved(ScriptedSession& owner) {
    EXPECT_TRUE(owner.append("0", kCritical).ok() && owner.append("1", kCritical).ok());
    s.wait(1s);
    return owner.copy_to(s.client("copy"));
  }

  Future<uint32_t> append_and_roll() { return eager_copy.append("other"); }

  Scenario s;
  ScriptedSession original;
  ScriptedSession copy;
  // Its extent is full.
  Client eager{s.world(), "eager", {s.nodes()[0].host().address}, {.extent_records = 2}};
  ScriptedSession eager_copy = original.copy_to(eager);
};

TEST_F(CopiedOwner, ThatIsBehindIsFencedByItsWriteAndErasesNothing) {
  ASSERT_TRUE(original.append("2", kCritical).ok() && original.append("3").ok());
  original.client().crash();
  EXPECT_EQ(copy.append("other").outcome(), "fenced");
  expect_for_good(s, {"0", "1", "2", "3"});
}

TEST_F(CopiedOwner, ThatIsBehindDoesNotDisturbItsOriginal) {
  ASSERT_TRUE(original.append("2").ok());
  const uint64_t ballot = original.handle().log().mark().ballot();
  EXPECT_EQ(copy.commit({.writes = {{0, "x"}}, .appends = {"y", "z"}, .critical = true}).outcome(),
            "fenced");
  EXPECT_TRUE(original.append("3").ok());
  EXPECT_EQ(original.handle().log().mark().ballot(), ballot);
  expect_no_stray_record(s);
  expect_for_good(s, {"0", "1", "2", "3"});
}

TEST_F(CopiedOwner, ThatIsBehindReadsNothingStale) {
  ASSERT_TRUE(original.write(1, "new").ok());
  EXPECT_THAT(copy.blocks(), ElementsAre("<fenced>"));
}

TEST_F(CopiedOwner, ThatIsBehindChangesNoTimeToLive) {
  ASSERT_TRUE(original.append("2").ok());
  EXPECT_EQ(copy.set_ttl(1s).outcome(), "fenced");
  expect_for_good(s, {"0", "1", "2"});
}

TEST_F(CopiedOwner, ThatIsBehindIsFencedUnderALaterBallotToo) {
  ASSERT_TRUE(original.set_ttl(1h).ok() && original.append("2").ok());
  EXPECT_EQ(copy.truncate(0).outcome(), "fenced");
  EXPECT_TRUE(original.append("3").ok());
  expect_for_good(s, {"0", "1", "2", "3"});
}

TEST_F(CopiedOwner, GoesOnIfNothingWasAcknowledgedSince) {
  {
    const GatePtr marks = s.hold(requests(Request::kAccept) & from(original.host()));
    const auto unacknowledged = original.append("never");
    ASSERT_TRUE(s.until_held(marks));
    s.wait(1ms);
    original.client().crash();
    s.wait(1ms);
    marks->drop();
  }
  EXPECT_TRUE(copy.append("2").ok());
  expect_for_good(s, {"0", "1", "2"});
}

// The copy repeats its original's write, and gives it up just before that is acknowledged.
TEST_F(CopiedOwner, ThatWithdrawsAWriteErasesNothingOfItsOriginals) {
  GatePtr marks = s.hold(requests(Request::kAccept) & from(original.host()));
  const auto written = original.append("2");
  ASSERT_TRUE(s.until_held(marks));
  const GatePtr mute = s.hold(from(copy.host()) & ~requests(Request::kRelease));
  const auto withdrawn = copy.append("2");
  ASSERT_TRUE(s.until_held(mute));
  copy.handle().cancel({0, copy.handle().next_call()});
  s.wait(10ms);
  marks.reset();
  EXPECT_TRUE(written.ok());
  expect_for_good(s, {"0", "1", "2"});
}

TEST_F(CopiedOwner, LeavesNoRecordOnASlotThatHasMissedItsOriginalsWrite) {
  Node& away = *s.holders()[0];
  away.crash();
  ASSERT_TRUE(original.append("2").ok());
  original.client().crash();
  away.start();
  s.wait(2s);
  EXPECT_EQ(copy.append("other").outcome(), "fenced");
  s.wait(1s);
  expect_no_stray_record(s);
  expect_for_good(s, {"0", "1", "2"});
}

// Only its critical write's spare slots hear of it, before the original's mark arrives.
TEST_F(CopiedOwner, ThatDiesInARaceLeavesNoRecordOnTheSpareSlots) {
  GatePtr marks = s.hold(requests(Request::kAccept) & from(original.host()));
  const auto written = original.append("2");
  ASSERT_TRUE(s.until_held(marks));
  const GatePtr deaf = s.hold(to(copy.host()) & replies(Request::kPut));
  const auto lost = copy.append("other", kCritical);
  s.wait(10ms);
  copy.client().crash();
  marks.reset();
  EXPECT_TRUE(written.ok());
  s.wait(1s);
  expect_no_stray_record(s);
}

TEST_F(CopiedOwner, CannotHaveASlotEraseARecordOfItsMark) {
  const uint64_t first_ballot = original.handle().log().mark().ballot();
  ASSERT_TRUE(original.set_ttl(1h).ok() && original.append("2", kCritical).ok());
  s.wait(1s);
  for (const bool shows_a_ballot : {false, true}) {
    const uint64_t ballot = original.handle().log().mark().ballot();
    Request request;
    wire::Release& release = *request.mutable_release();
    *release.add_abandoned() = record_ref({1, Ballot{first_ballot}});
    *release.add_abandoned() = record_ref({2, Ballot{ballot}});
    if (shows_a_ballot) release.set_overrules_below(ballot);
    for (int slot = 0; slot < 14; ++slot) {
      *release.mutable_slot() = slot_ref(open_extent(*s.manifest(kName)), slot);
      ask(copy.client(), *s.holders()[slot], request);
    }
  }
  expect_for_good(s, {"0", "1", "2"});
}

struct CopiedOwnerOfShortExtents : CopiedOwner {
  CopiedOwnerOfShortExtents() : CopiedOwner(with_extents_of(3)) {}
};

TEST_F(CopiedOwnerOfShortExtents, IsFencedSeveralExtentsLater) {
  Texts blocks{"0", "1"};
  while (s.position() < 3) {
    ASSERT_TRUE(original.append(blocks.emplace_back(std::to_string(blocks.size()))).ok());
    s.wait(1s);
  }
  original.client().crash();
  EXPECT_EQ(copy.append("other").outcome(), "fenced");
  expect_for_good(s, blocks);
}

TEST_F(CopiedOwner, ThatIsBehindClosesNoExtentShort) {
  ASSERT_TRUE(original.append("2").ok());
  const GatePtr fragments = s.hold(requests(Request::kPut) & from(eager.host()));
  EXPECT_EQ(append_and_roll().outcome(), "fenced");
  expect_for_good(s, {"0", "1", "2"});
}

TEST_F(CopiedOwner, ThatClosesTheExtentLetsNoLongerMarkFollow) {
  GatePtr marks = s.hold(requests(Request::kAccept) & from(original.host()));
  const auto written = original.append("2");
  ASSERT_TRUE(s.until_held(marks));
  GatePtr fragments = s.hold(requests(Request::kPut) & from(eager.host()));
  const auto rival = append_and_roll();
  ASSERT_TRUE(s.until_rolled_to(1));
  marks.reset();
  s.wait(1s);
  fragments.reset();
  ASSERT_NE(written.ok(), rival.ok());
  expect_for_good(s, {"0", "1", written.ok() ? "2" : "other"});
}

struct CopiedOwnerOfAParent : CopiedOwner {
  CopiedOwnerOfAParent() : CopiedOwner({}, {.forkable = true}) {}
};

TEST_F(CopiedOwnerOfAParent, HarmsNoSnapshotAndNoFork) {
  ASSERT_TRUE(original.append("2").ok());
  const Snapshot snapshot = *original.snapshot();
  ScriptedSession fork = *ScriptedSession::fork(s.client("fork"), snapshot, "fork");
  ScriptedSession copy_of_the_fork = fork.copy_to(s.client("copy of the fork"));
  ASSERT_TRUE(fork.append("3").ok());
  EXPECT_EQ(copy.snapshot({.keep_last = 1}).outcome(), "fenced");
  EXPECT_EQ(copy.append("other").outcome(), "fenced");
  EXPECT_EQ(copy_of_the_fork.write(0, "other").outcome(), "fenced");
  s.wait(3min);
  EXPECT_THAT((*ScriptedSession::open_snapshot(s.client("x"), snapshot)).blocks(),
              ElementsAre("0", "1", "2"));
  EXPECT_THAT((*ScriptedSession::resume(s.client("y"), "fork")).blocks(),
              ElementsAre("0", "1", "2", "3"));
}

TEST(CopiedOwnerOfADraft, DoesNotDiscardWhatItsOriginalHasPublished) {
  Scenario s;
  old_session(s);
  const ScriptedSession draft = draft_of(s, "new");
  const ScriptedSession copy = draft.copy_to(s.client("copy"));
  ASSERT_TRUE(publish(s, draft).ok());
  s.wait(5s);
  EXPECT_EQ(discard(s, copy).outcome(), "invalid");
  EXPECT_EQ(seen(s), "new");
}

// Three copies append at the same time, through rolls, and some of them the same bytes.
class RunningCopies : public testing::TestWithParam<int> {};

TEST_P(RunningCopies, LoseNothingThatAnyOfThemIsToldAndLeaveOneOwner) {
  Random random(GetParam());
  Shape shape = with_extents_of(2 + random.below(4));
  shape.racks = random.below(2) == 0 ? 9 : 18;
  Scenario s(shape, GetParam());
  std::vector<ScriptedSession> copies{s.create("0")};
  for (const char* host : {"1", "2"}) copies.push_back(copies[0].copy_to(s.client(host)));
  s.network().conditions().delay = 100us * (1 + random.below(20));

  std::map<uint32_t, std::string> acknowledged;
  for (int round = 0; round < 10; ++round) {
    std::vector<std::pair<std::string, Future<uint32_t>>> appends;
    const bool is_alike = round < GetParam() % 6;
    for (ScriptedSession& copy : copies) {
      const std::string text = fmt::format("{} of {}", round, is_alike ? "all" : copy.host().name);
      appends.emplace_back(text, copy.append(text, {.critical = round % 2 == 0}));
      s.wait(1us * random.below(3000));
    }
    for (const auto& [text, append] : appends) {
      if (!append.ok()) continue;
      EXPECT_EQ(acknowledged.try_emplace(*append, text).first->second, text);
    }
  }
  const auto goes_on = [](ScriptedSession& copy) { return copy.blocks() != Texts{"<fenced>"}; };
  EXPECT_LE(std::ranges::count_if(copies, goes_on), 1);
  s.wait(1min);
  expect_no_stray_record(s);
  const Texts blocks = (*s.resume("next")).blocks();
  EXPECT_THAT(blocks, testing::Each(testing::HasSubstr(" of ")));
  ASSERT_FALSE(acknowledged.empty());
  ASSERT_LT(acknowledged.rbegin()->first, blocks.size());
  for (const auto& [index, text] : acknowledged) EXPECT_EQ(blocks[index], text);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RunningCopies, testing::Range(1, 31));

}  // namespace
}  // namespace shardkeep::sim
