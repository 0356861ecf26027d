#include "mark/mark.h"

#include <tuple>

namespace shardkeep {

bool precedes(const wire::Mark& a, const wire::Mark& b) {
  return std::tuple(a.ballot(), length_of(a), a.closed()) <
         std::tuple(b.ballot(), length_of(b), b.closed());
}

bool includes(const wire::Mark& mark, RecordId record) {
  for (const auto& run : mark.runs()) {
    if (record.number < run.end()) return run.ballot() == raw(record.ballot);
  }
  return false;
}

bool excludes_for_good(const wire::Mark& chosen, RecordId record) {
  return !includes(chosen, record) && (chosen.closed() || raw(record.ballot) < chosen.ballot());
}

void add_record(wire::Mark& mark) {
  const uint32_t length = length_of(mark);
  if (length == 0 || mark.runs().rbegin()->ballot() != mark.ballot()) {
    mark.add_runs()->set_ballot(mark.ballot());
  }
  mark.mutable_runs()->rbegin()->set_end(length + 1);
}

wire::Mark first_mark_after(const wire::Mark& final_mark) {
  wire::Mark mark;
  mark.set_owner(final_mark.owner());
  mark.set_blocks(final_mark.blocks());
  return mark;
}

Ballot ballot_above(Ballot seen, Random& random) {
  return Ballot{((raw(seen) >> 32) + 1) << 32 | random.next() >> 32};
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
