// Marks, and the acceptor's side of the Paxos register that stores them. A mark says which records
// are in an extent's log and who owns the session.
//
// These are pure functions. The proposer's side is in rounds.h.
#pragma once

#include "base/ids.h"
#include "base/runtime.h"
#include "wire/message.pb.h"

namespace shardkeep {

// The number of records in the log.
inline uint32_t length_of(const wire::Mark& mark) {
  return mark.runs().empty() ? 0 : mark.runs().rbegin()->end();
}

// Marks are ordered by (ballot, length, closed).
bool precedes(const wire::Mark& a, const wire::Mark& b);

bool includes(const wire::Mark& mark, RecordId record);

// Whether a record can never enter the log, given a mark that a majority has accepted.
bool excludes_for_good(const wire::Mark& chosen, RecordId record);

// Adds the next record, written under the mark's own ballot.
void add_record(wire::Mark& mark);

// The mark with which the extent after a sealed one starts.
wire::Mark first_mark_after(const wire::Mark& final_mark);

Ballot ballot_above(Ballot seen, Random& random);

// The acceptor's rules. Each returns whether the slot agrees, and changes the vote only if it does.

// Refuses a ballot that equals the promised one, so that two proposers that draw the same ballot
// cannot both use it.
bool try_promise(wire::Vote& vote, Ballot ballot);
// Keeps the higher of the two marks, and promises the ballot.
bool try_accept(wire::Vote& vote, const wire::Mark& mark);
// Whether the slot stores records that were written under this ballot.
bool takes_records(const wire::Vote& vote, Ballot ballot);

}  // namespace shardkeep
