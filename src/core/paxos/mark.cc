#include "core/paxos/mark.h"

#include <algorithm>
#include <tuple>

namespace shardkeep {
namespace {

// A ballot is a count followed by this many random bits, which make it unlikely that two proposers
// draw the same one.
constexpr int kRandomBits = 11;

}  // namespace

bool precedes(const wire::Mark& a, const wire::Mark& b) {
  return std::tuple(a.ballot(), length_of(a), a.closed(), a.compacting().serial()) <
         std::tuple(b.ballot(), length_of(b), b.closed(), b.compacting().serial());
}

wire::Mark rank_of(const wire::Mark& mark) {
  wire::Mark rank;
  rank.set_ballot(mark.ballot());
  rank.mutable_last_run()->set_end(length_of(mark));
  rank.set_closed(mark.closed());
  if (mark.has_compacting()) rank.mutable_compacting()->set_serial(mark.compacting().serial());
  return rank;
}

// A later run begins at or after the end of all that was chosen before its ballot.
bool falls_short_of(const wire::Mark& later, const wire::Mark& chosen) {
  const wire::Run& run = later.last_run();
  const wire::Run& seen = chosen.last_run();
  if (seen.end() == 0) return false;
  if (run.ballot() == seen.ballot()) return run.end() < seen.end();
  return run.ballot() < seen.ballot() || run.start() < seen.end();
}

bool includes(const wire::Run& run, RecordId record) {
  return run.start() <= record.number && record.number < run.end() &&
         run.ballot() == raw(record.ballot);
}

bool next_record_starts_a_run(const wire::Mark& mark) {
  return mark.has_last_run() && mark.last_run().ballot() != mark.ballot();
}

void add_record(wire::Mark& mark) {
  const uint32_t length = length_of(mark);
  if (next_record_starts_a_run(mark)) mark.mutable_last_run()->set_start(length);
  mark.mutable_last_run()->set_ballot(mark.ballot());
  mark.mutable_last_run()->set_end(length + 1);
}

void add_record(wire::Mark& mark, const wire::RecordHeader& record) {
  uint32_t lowest = length_of(mark) == 0 ? UINT32_MAX : mark.unchanged_below();
  if (record.has_block()) lowest = std::min(lowest, record.block().index());
  if (record.has_demotes()) lowest = std::min(lowest, record.demotes());
  mark.set_unchanged_below(lowest);
  if (record.block().tier() == wire::RecordHeader::PINNED) mark.set_pins(true);
  add_record(mark);
}

bool cannot_be_outbid(Ballot ballot) {
  return raw(ballot) >> kRandomBits == UINT64_MAX >> kRandomBits;
}

Ballot ballot_above(Ballot seen, Random& random) {
  return Ballot{((raw(seen) >> kRandomBits) + 1) << kRandomBits | random.below(1 << kRandomBits)};
}

// The mask leaves half of all ballots above the result, however wrong the clock is.
Ballot ballot_at(Duration wall_time) {
  return Ballot{(static_cast<uint64_t>(wall_time / 1us) << kRandomBits) & (UINT64_MAX >> 1)};
}

bool try_promise(wire::Vote& vote, Ballot ballot) {
  if (raw(ballot) <= vote.promised()) return false;
  vote.set_promised(raw(ballot));
  return true;
}

bool try_accept(wire::Vote& vote, const wire::Mark& mark) {
  if (mark.ballot() < vote.promised()) return false;
  vote.set_promised(mark.ballot());
  if (!vote.has_mark() || precedes(vote.mark(), mark)) *vote.mutable_mark() = mark;
  return true;
}

bool takes_records(const wire::Vote& vote, Ballot ballot) { return raw(ballot) >= vote.promised(); }

}  // namespace shardkeep
