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
inline uint32_t length_of(const wire::Mark& mark) { return mark.last_run().end(); }

// Marks are ordered by (ballot, length, closed), and then by the serial of `compacting`.
bool precedes(const wire::Mark& a, const wire::Mark& b);
// A mark with only those fields.
wire::Mark rank_of(const wire::Mark& mark);

// Whether a mark of the same extent lacks records of one that was chosen before it. That takes more
// disks that go back unnoticed than the slack allows (R25).
bool falls_short_of(const wire::Mark& later, const wire::Mark& chosen);

// Whether the record is in that run. For records before a mark's last run, see runs.h.
bool includes(const wire::Run& run, RecordId record);

// Whether the next record under the mark's ballot must name the mark's last run as its previous
// one.
bool next_record_starts_a_run(const wire::Mark& mark);

// Adds the next record, written under the mark's own ballot.
void add_record(wire::Mark& mark);
// Does the same, and notes in the mark which blocks the record changes.
void add_record(wire::Mark& mark, const wire::RecordHeader& record);

// Only a forged mark has such a ballot.
bool cannot_be_outbid(Ballot ballot);
Ballot ballot_above(Ballot seen, Random& random);

// A guess at a ballot above all that were taken before this time. A resumer starts from it, so that
// its first Promise is granted. A wrong clock costs one refusal, which tells the right ballot.
Ballot ballot_at(Duration wall_time);

// The acceptor's rules. Each returns whether the slot agrees, and changes the vote only if it does.

// Refuses a ballot that equals the promised one, so that two proposers that draw the same ballot
// cannot both use it.
bool try_promise(wire::Vote& vote, Ballot ballot);
// Keeps the higher of the two marks, and promises the ballot.
bool try_accept(wire::Vote& vote, const wire::Mark& mark);
// Whether the slot stores records that were written under this ballot.
bool takes_records(const wire::Vote& vote, Ballot ballot);

}  // namespace shardkeep
