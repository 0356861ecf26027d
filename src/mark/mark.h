// Marks, and the register that one slot keeps of them. Pure functions: see rounds.h for the rest.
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

// The slot's side. Each says whether the slot goes along, and changes the vote only then.

// A ballot is promised only once, so two proposers that draw the same one cannot both use it.
bool try_promise(wire::Vote& vote, Ballot ballot);
// Keeps the higher of the two marks, and promises the ballot.
bool try_accept(wire::Vote& vote, const wire::Mark& mark);
bool takes_records(const wire::Vote& vote, Ballot ballot);

}  // namespace shardkeep
