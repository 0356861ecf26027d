// What follows each round on the mark, for each action and tally (R5, R7, R10).
#include "core/session/log/proposer.h"

#include <gtest/gtest.h>

namespace shardkeep::log_end {
namespace {

using enum Tally::Outcome;
using enum Move::Kind;

constexpr int kMajorityOfSlots = 8;
constexpr HandleId kOwner{1};
constexpr HandleId kOther{2};
constexpr Ballot kOwners{100};
constexpr Ballot kRivals{200};

wire::Mark mark_of(HandleId owner, Ballot ballot, uint32_t length = 3) {
  wire::Mark mark;
  mark.set_owner(raw(owner));
  mark.set_ballot(raw(ballot));
  mark.mutable_last_run()->set_end(length);
  return mark;
}

Tally tally_of(Tally::Outcome outcome, Ballot promised, int holding = kMajorityOfSlots,
               wire::Mark highest = mark_of(kOwner, kOwners)) {
  return {.outcome = outcome,
          .promised = promised,
          .highest = std::move(highest),
          .is_highest_chosen = holding >= kMajorityOfSlots,
          .untouched_ms = 1000};
}

TEST(Proposer, TakesTheStepThatTheActionAndTheTallyCallFor) {
  enum Round : uint8_t { kPeek, kPromise, kAccept };
  const Retake retake{kOwner, kOwners};
  const wire::Mark others = mark_of(kOther, kRivals);
  const std::vector<std::tuple<Action, Round, Tally, Move::Kind>> cases{
      {Observe{}, kPeek, tally_of(kMajority, kOwners), kChosen},
      {Observe{}, kPeek, tally_of(kMajority, kOwners, 7), kWrite},
      {Observe{}, kPeek, tally_of(kMajority, kRivals), kChosen},
      {Touch{}, kPeek, tally_of(kMajority, kOwners), kChosen},
      {Touch{}, kPeek, tally_of(kMajority, kRivals), kPeekLater},
      {Salvage{}, kPeek, tally_of(kImpossible, kOwners), kNoMajority},
      {Resume{kOther}, kPromise, tally_of(kMajority, kOwners), kWrite},
      {Resume{kOther}, kPromise, tally_of(kRefused, kRivals), kTakeBallot},
      {Resume{kOther}, kPromise, tally_of(kTooFew, kOwners), kNoMajority},
      {retake, kPromise, tally_of(kMajority, kOwners), kWrite},
      {retake, kPromise, tally_of(kMajority, kRivals, 1, others), kFenced},
      {retake, kPromise, tally_of(kRefused, kRivals, 1, others), kFenced},
      {retake, kPromise, tally_of(kRefused, kRivals, 1, mark_of(kOther, Ballot{50})), kTakeBallot},
      {Delete{}, kPromise, tally_of(kRefused, Ballot{UINT64_MAX}), kCannotOutbid},
      {Settle{}, kAccept, tally_of(kMajority, kOwners), kChosen},
      {Settle{}, kAccept, tally_of(kTooFew, kOwners), kNoMajority},
      {Observe{}, kAccept, tally_of(kUnpromised, kOwners), kTakeBallot},
      {Settle{}, kAccept, tally_of(kRefused, kRivals), kTakeBallot},
      {Observe{}, kAccept, tally_of(kRefused, kRivals), kPeekLater},
  };
  for (size_t i = 0; i < cases.size(); ++i) {
    const auto& [action, round, tally, expected] = cases[i];
    Proposer proposer(action, kOwners);
    const Move step = round == kPeek      ? proposer.after_peek(tally, {})
                      : round == kPromise ? proposer.after_promises(tally, {})
                                          : proposer.after_write(tally, tally.highest);
    EXPECT_EQ(step.kind, expected) << "case " << i;
  }
}

TEST(Proposer, WritesTheHighestMarkUnderItsBallotAndChangesItOnlyIfItIsOpen) {
  wire::Successor successor;
  successor.mutable_extent()->set_id(7);
  const wire::Mark seen = mark_of(kOwner, kOwners);
  // The owner that it writes, and how it closes the mark.
  const std::vector<std::tuple<Action, HandleId, wire::Mark::SequelCase>> cases{
      {Settle{}, kOwner, {}},
      {Resume{kOther}, kOther, {}},
      {Roll{successor}, kOwner, wire::Mark::kSuccessor},
      {Delete{}, kOwner, wire::Mark::kDeletion},
      {DeleteIfUnused{seen, 1s}, kOwner, wire::Mark::kDeletion},
      {DeleteIfUnused{seen, 2s}, kOwner, {}},
      {DeleteIfUnused{mark_of(kOwner, kOwners, 2), 1s}, kOwner, {}},
      {DeleteIfUnused{mark_of(kOwner, Ballot{50}), 1s}, kOwner, {}},
  };
  Random random(1);
  for (size_t i = 0; i < cases.size(); ++i) {
    SCOPED_TRACE(i);
    const auto& [action, owner, sequel] = cases[i];
    Proposer proposer(action);
    const Ballot ballot = proposer.next_ballot(kRivals, random);
    Tally promises = tally_of(kMajority, ballot);
    wire::Mark expected = mark_of(owner, ballot);
    if (sequel == wire::Mark::kSuccessor) *expected.mutable_successor() = successor;
    if (sequel == wire::Mark::kDeletion) expected.set_deletion(true);
    expected.set_closed(sequel != wire::Mark::SEQUEL_NOT_SET);
    if (!is<Resume>(action)) expected.set_tenure(raw(kOwners));
    if (is<Resume>(action)) expected.mutable_ownership()->set_generation(2);
    EXPECT_EQ(proposer.after_promises(promises, {}).mark.DebugString(), expected.DebugString());

    promises.highest.set_closed(true);
    promises.highest.mutable_successor()->mutable_extent()->set_id(8);
    expected = promises.highest;
    expected.set_tenure(raw(kOwners));
    expected.set_ballot(raw(ballot));
    EXPECT_EQ(proposer.after_promises(promises, {}).mark.DebugString(), expected.DebugString());
  }
}

TEST(Proposer, OfAResumePausesAfterEverySecondRefusal) {
  const Action action = Resume{kOther};
  Proposer proposer(action);
  for (const Move::Kind expected : {kTakeBallot, kTakeBallotLater, kTakeBallot}) {
    EXPECT_EQ(proposer.after_promises(tally_of(kRefused, kRivals), {}).kind, expected);
  }
}

TEST(Proposer, OfAReaderOvertakesOnlyARivalThatHasNotMoved) {
  const Action action = Touch{};
  Proposer proposer(action);
  const auto after_meeting = [&](Ballot rival) {
    return proposer.after_peek(tally_of(kMajority, rival), {}).kind;
  };
  EXPECT_EQ(after_meeting(kRivals), kPeekLater);
  EXPECT_EQ(after_meeting(Ballot{300}), kPeekLater);
  EXPECT_EQ(after_meeting(Ballot{300}), kTakeBallotLater);
}

}  // namespace
}  // namespace shardkeep::log_end
