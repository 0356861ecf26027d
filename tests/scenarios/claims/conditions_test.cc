// Conditional resumes (R22).
#include "tests/scenarios/claims/claims.h"

namespace shardkeep::sim {
namespace {

class Conditions : public testing::Test {
 protected:
  Match marks_from(const std::string& host) {
    return requests(Request::kAccept) & from(s.client(host).host());
  }

  Scenario s;
  ScriptedSession owner = s.create("owner", {.owner = "owner"});
  const uint64_t first = owner.handle().generation();
};

TEST_F(Conditions, AClaimWritesNothingToEtcd) {
  const Revision before = s.etcd().keys().revision();
  EXPECT_EQ(claim_of(*claim(s, "b", first)), (Claim{kName, "b", first + 1}));
  EXPECT_EQ(s.etcd().keys().revision(), before);
  EXPECT_EQ(owner.append("late").outcome(), "fenced");
  EXPECT_EQ(claim_of(owner), (Claim{kName, "owner", first}));
}

TEST_F(Conditions, AStaleClaimTakesNoBallot) {
  ScriptedSession b = *claim(s, "b", first);
  const GatePtr promises = s.hold(requests(Request::kPromise));
  const Result<ScriptedSession> stale = claim(s, "c", first).wait();
  ASSERT_TRUE(stale.is(ErrorCode::kConflict));
  EXPECT_EQ(*stale.error().claim, claim_of(b));
  EXPECT_TRUE(b.append("undisturbed").ok());
  EXPECT_TRUE(promises->held().empty());
}

TEST_F(Conditions, OfFiftyRivalsExactlyOneWinsAndCanWrite) {
  for (uint64_t generation = first; generation < first + 10; ++generation) {
    std::vector<Future<ScriptedSession>> rivals;
    for (int i = 0; i < 50; ++i) {
      rivals.push_back(claim(s, fmt::format("rival-{}", i), generation));
      s.wait((generation - first) * 10us);
    }
    ASSERT_EQ(std::ranges::count(rivals, "conflict", &Future<ScriptedSession>::outcome), 49);
    const auto won = std::ranges::find_if(rivals, &Future<ScriptedSession>::ok);
    ASSERT_NE(won, rivals.end());
    ScriptedSession winner = **won;
    EXPECT_TRUE(winner.append("mine").ok());
    for (const auto& rival : rivals) {
      EXPECT_EQ(rival.ok() ? claim_of(*rival) : *rival.wait().error().claim, claim_of(winner));
    }
  }
}

TEST_F(Conditions, AClaimThatLosesAfterItsLookFencesNobody) {
  GatePtr promises = s.hold(requests(Request::kPromise) & from(s.client("late").host()));
  const auto late = claim(s, "late", first);
  ASSERT_TRUE(s.until_held(promises));
  ScriptedSession b = *claim(s, "b", first);
  promises.reset();
  EXPECT_EQ(late.outcome(), "conflict");
  EXPECT_TRUE(b.append("still mine").ok());
  EXPECT_EQ(present_claim(s), claim_of(b));
}

// The rival has the higher ballot, so its promises are granted after the winner's mark.
TEST_F(Conditions, AreCheckedAgainAfterThePromises) {
  GatePtr marks = s.hold(marks_from("b"));
  const auto b = claim(s, "b", first);
  ASSERT_TRUE(s.until_held(marks));
  GatePtr promises = s.hold(requests(Request::kPromise) & from(s.client("late").host()));
  const auto late = claim(s, "late", first);
  ASSERT_TRUE(s.until_held(promises));
  marks.reset();
  ASSERT_TRUE(b.ok());
  promises.reset();
  EXPECT_EQ(late.outcome(), "conflict");
  EXPECT_TRUE((*b).append("still mine").ok());
}

// Its mark reaches seven slots. A reader, which hears one of those, has it chosen.
class HalfWritten : public Conditions {
 protected:
  HalfWritten() {
    s.wait(10ms);
    EXPECT_EQ(present_claim(s), (Claim{kName, "b", first + 1}));
  }

  GatePtr rest = s.hold(marks_from("b") & to(s.slots(0, 7)));
  const Future<ScriptedSession> b = claim(s, "b", first);
};

TEST_F(HalfWritten, AClaimThatARivalHasOutbidRecognisesItsOwnMark) {
  Request promise;
  promise.mutable_promise()->set_ballot(uint64_t{1} << 63);
  for (int slot = 0; slot < 14; ++slot) {
    *promise.mutable_promise()->mutable_slot() = slot_ref(open_extent(*s.manifest(kName)), slot);
    ask(s.client("rival"), *s.holders()[slot], promise);
  }
  rest.reset();
  ASSERT_EQ(b.outcome(), "ok");
  EXPECT_GT((*b).handle().log().mark().ballot(), promise.promise().ballot());
  EXPECT_TRUE((*b).append("mine").ok());
  EXPECT_EQ(present_claim(s), (Claim{kName, "b", first + 1}));
}

TEST_F(HalfWritten, AClaimThatWasOvertakenHasWonAndIsFenced) {
  ScriptedSession c = *claim(s, "c", first + 1);
  rest.reset();
  ASSERT_EQ(b.outcome(), "ok");
  EXPECT_EQ(claim_of(*b), (Claim{kName, "b", first + 1}));
  EXPECT_EQ((*b).append("late").outcome(), "fenced");
  EXPECT_TRUE(c.append("mine").ok());
}

TEST_F(HalfWritten, AClaimThatManyHaveOvertakenIsInDoubt) {
  for (uint64_t next = first + 1; next < first + 7; ++next) ASSERT_TRUE(claim(s, "c", next).ok());
  rest.reset();
  EXPECT_EQ(b.outcome(), "in_doubt");
}

TEST_F(HalfWritten, AClaimWhoseSessionHasGoneIsNotRefusedByANamesake) {
  ASSERT_TRUE(ScriptedSession::remove(s.client("c"), kName).ok());
  ScriptedSession c = s.create("c");
  rest.reset();
  EXPECT_EQ(b.outcome(), "in_doubt");
  EXPECT_TRUE(c.append("mine").ok());
}

TEST_F(Conditions, AClaimIsInDoubtOnlyOnceItsMarkHasLeftAndCanBeRepeated) {
  GatePtr held = s.hold(requests(Request::kPromise));
  EXPECT_EQ(claim(s, "b", first, 1s).outcome(), "unavailable");
  held = s.hold(replies(Request::kAccept));
  EXPECT_EQ(claim(s, "b", first, 1s).outcome(), "in_doubt");
  held.reset();
  const Result<ScriptedSession> again = claim(s, "b", first).wait();
  ASSERT_TRUE(again.is(ErrorCode::kConflict));
  EXPECT_EQ(again.error().claim->owner, "b");
  EXPECT_TRUE(claim(s, "b", again.error().claim->generation).ok());
}

TEST_F(Conditions, ARivalThatDiesAfterItsPromisesHoldsNobodyUp) {
  ASSERT_TRUE(owner.append("a").ok());
  const GatePtr unaware = s.hold(marks_from("owner") & to(s.slots(0, 6)));
  ASSERT_TRUE(owner.append("b").ok());
  const GatePtr marks = s.hold(marks_from("dies"));
  const auto dying = claim(s, "dies", first);
  ASSERT_TRUE(s.until_held(marks));
  s.client("dies").crash();
  EXPECT_EQ(claim(s, "stale", first - 1, 1s).outcome(), "conflict");
  EXPECT_EQ(claim(s, "b", first, 1s).outcome(), "ok");
}

TEST_F(Conditions, BadInputIsRefusedAtOnce) {
  const std::string label(kMaxOwnerBytes + 1, 'x');
  EXPECT_EQ(ScriptedSession::resume(s.client("b"), kName, {label}).outcome(), "invalid");
  EXPECT_EQ(ScriptedSession::create(s.client("b"), "new", {.owner = label}).outcome(), "invalid");
  EXPECT_EQ(claim(s, "b", 0).outcome(), "invalid");
  EXPECT_EQ(claim(s, "b", kMaxGeneration + 1).outcome(), "invalid");
  EXPECT_EQ(owned_by(s, {"b", ""}).outcome(), "invalid");
  EXPECT_EQ(owned_by(s, {label}).outcome(), "invalid");
  EXPECT_TRUE(owner.append("undisturbed").ok());
}

TEST_F(Conditions, ASlotTakesNoGenerationOrLabelBeyondTheLimits) {
  Request request;
  wire::Mark& mark = *request.mutable_accept()->mutable_mark();
  const auto status_at = [&](int slot) {
    *request.mutable_accept()->mutable_slot() = slot_ref(open_extent(*s.manifest(kName)), slot);
    return ask(s.client("forger"), *s.holders()[slot], request).status();
  };
  mark.set_ballot(1);
  mark.mutable_ownership()->set_label(std::string(kMaxOwnerBytes + 1, 'x'));
  EXPECT_EQ(status_at(0), wire::Reply::INVALID);
  mark.mutable_ownership()->clear_label();
  mark.mutable_ownership()->set_generation(kMaxGeneration + 1);
  EXPECT_EQ(status_at(0), wire::Reply::INVALID);

  mark.mutable_ownership()->set_generation(kMaxGeneration);
  for (int slot = 0; slot < 14; ++slot) ASSERT_EQ(status_at(slot), wire::Reply::OK);
  EXPECT_EQ(s.resume("b").outcome(), "invalid");
  EXPECT_EQ(claim(s, "b", kMaxGeneration).outcome(), "invalid");
  EXPECT_TRUE(ScriptedSession::remove(s.client("b"), kName).ok());
}

}  // namespace
}  // namespace shardkeep::sim
