#include "core/epoch/findings.h"

#include "core/paxos/mark.h"
#include "wire/extent.h"

namespace shardkeep::epoch {
namespace {

void add_mark(Trace& trace, const wire::Mark& mark, bool is_of_a_copy) {
  if (!is_well_formed(mark)) return;
  if (is_of_a_copy) {
    if (!trace.final_mark || precedes(*trace.final_mark, mark)) trace.final_mark = mark;
    return;
  }
  if (precedes(mark, trace.highest_vote)) return;
  // A full node keeps a closed mark without its successor.
  if (!trace.highest_vote.has_successor() || precedes(trace.highest_vote, mark))
    trace.highest_vote = mark;
}

// A copy knows less than a voter, and its count may be a later one. A voter that was absent (R3)
// knows as little.
void add_lineage(Trace& trace, const wire::StoredHolding& state) {
  const bool was_placed = state.lineage().follows() != 0;
  const bool knows_best =
      was_placed || (state.incarnation() != 0 && !(trace.lineage && trace.lineage->follows() != 0));
  if (state.has_lineage() && (!trace.lineage || knows_best)) {
    trace.lineage = state.lineage();
    trace.recoveries = state.lineage().recoveries() + (state.lineage().by_recovery() ? 1 : 0);
  }
  if (state.has_past() && (!trace.past || knows_best)) trace.past = state.past();
  if (!trace.lineage) trace.recoveries = std::max(trace.recoveries, state.vote().recoveries());
}

// A drop counts only in a log that has the extent which was open then. For a copy, that is a later
// one than its own.
void add_missing(Traces& traces, Trace& own, const wire::StoredHolding& state) {
  if (!state.past().has_missing()) return;
  const RangeSet missing = numbers_in(state.past().missing());
  const bool is_copy = state.past().copied_in() != 0;
  const ExtentId open{is_copy ? state.past().copied_in() : state.lineage().follows()};
  traces[open].id = open;
  traces[open].dropped.add(missing);
  if (!is_copy) own.dropped.add(missing);
}

}  // namespace

const wire::Mark* Trace::cut_at(uint64_t earlier) const {
  if (!past) return nullptr;
  const auto cut = std::ranges::find(past->cuts(), earlier, &wire::Cut::position);
  const bool has_mark = cut != past->cuts().end() && cut->final_mark().closed();
  return has_mark && is_well_formed(cut->final_mark()) ? &cut->final_mark() : nullptr;
}

bool Trace::has_records() const {
  return std::ranges::any_of(slots, [](const FoundSlot& found) { return found.records > 0; });
}

bool has_records(const Traces& traces) {
  return std::ranges::any_of(traces, [](const auto& entry) { return entry.second.has_records(); });
}

void add_finding(Findings& findings, const wire::Member& member,
                 const wire::Holdings::Entry& holding) {
  if (holding.slot() >= kMaxSlots) return;
  const wire::StoredHolding& state = holding.state();
  const wire::Vote& vote = state.vote();
  const bool is_stub = vote.dropped_in() != 0;
  const ExtentId id{is_stub ? vote.dropped_in() : holding.extent()};
  Traces& traces = findings[SessionId{state.session_id()}];
  Trace& trace = traces[id];
  trace.id = id;
  trace.dropped.add(numbers_in(vote.dropped()));
  if (is_stub) return;

  trace.position = state.position();
  FoundSlot& found = trace.slots.emplace_back();
  found.slot = static_cast<int>(holding.slot());
  found.holder.set_node(member.node());
  found.holder.set_incarnation(state.incarnation());
  found.holder.set_rack(member.rack());
  found.records = holding.records();
  trace.voters += state.incarnation() != 0 ? 1 : 0;
  if (vote.has_mark()) add_mark(trace, vote.mark(), state.incarnation() == 0);
  if (vote.has_final_mark()) trace.noted_cut = vote.final_mark();
  trace.was_in_the_log |= vote.has_lineage();
  if (vote.has_opening()) trace.opening = vote.opening();
  trace.is_used |= vote.promised() != 0 || vote.has_mark() || vote.recoveries() != 0;
  add_lineage(trace, state);
  add_missing(traces, trace, state);
}

}  // namespace shardkeep::epoch
