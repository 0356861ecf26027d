#include "core/epoch/line.h"

#include <set>
#include <span>
#include <tuple>

#include "core/epoch/ancestry.h"
#include "core/epoch/found_holders.h"
#include "core/paxos/mark.h"
#include "core/paxos/roll.h"
#include "wire/extent.h"

namespace shardkeep::epoch {
namespace {

using Links = std::span<const Link>;

bool is_empty(const Trace& trace) { return length_of(trace.mark()) == 0; }

// Whether no chosen mark can be above the one that was found.
bool is_certain(const Link& link) {
  return link.trace.final_mark || link.trace.voters >= majority_of(link.extent);
}

bool is_surely_closed(const Link& link) { return link.trace.mark().closed() && is_certain(link); }

// The extent of that trace, if it comes after `last` in the same history. Unless that is known, it
// must name `last` or have its count of recoveries.
std::optional<wire::Extent> sequel_of(const Trace& last, const Trace& trace,
                                      const wire::Manifest& snapshot, bool is_same_history) {
  const bool is_next = trace.position == last.position + 1;
  const wire::Extent& named = last.highest_vote.successor().extent();
  if (is_next && named.id() == raw(trace.id)) return named;
  const bool by_recovery = trace.lineage && trace.lineage->by_recovery();
  if (is_next && named.id() != 0 && is_empty(trace) && !by_recovery) return {};

  const auto reserved = std::ranges::find(snapshot.successors(), raw(trace.id), &wire::Extent::id);
  if (reserved != snapshot.successors().end()) return *reserved;
  if (!trace.lineage) return {};
  is_same_history |= trace.was_in_the_log && trace.recoveries > last.recoveries;
  if (!is_same_history && trace.lineage->follows() != raw(last.id) &&
      trace.lineage->recoveries() != last.recoveries)
    return {};
  return extent_without_holders(trace.id, trace.lineage->code());
}

// Of several extents in one position, only one that was opened has records. If two have, a recovery
// has given up the first. Rival recoveries may have proposed different cuts. Until one's extent is
// used, nothing has been freed, and the shortest is as good as any.
auto rank_of(const Trace& trace, const Ancestry& ancestry) {
  const wire::Mark* cut = trace.cut_at(trace.position - 1);
  const bool has_majority = trace.lineage && 2 * trace.voters > width_of(trace.lineage->code());
  return std::tuple(ancestry.includes(trace), !is_empty(trace), trace.recoveries,
                    trace.opening.has_value(), trace.highest_vote.owner() != 0, trace.is_used,
                    has_majority, cut ? -int64_t{length_of(*cut)} : 0);
}

std::vector<Link> follow(const wire::Manifest& snapshot, const Traces& traces) {
  const wire::Extent& open = open_extent(snapshot);
  const auto found = traces.find(ExtentId{open.id()});
  Trace first = found == traces.end() ? Trace{.id = ExtentId{open.id()}} : found->second;
  first.position = open.position();
  first.recoveries = snapshot.recoveries();
  std::vector<Link> links{{std::move(first), open}};

  const Ancestry ancestry(snapshot, traces);
  std::map<uint64_t, std::vector<const Trace*>> by_position;
  for (const auto& [id, trace] : traces) {
    if (trace.position > open.position() && trace.position < UINT32_MAX &&
        !ancestry.excludes(trace))
      by_position[trace.position].push_back(&trace);
  }
  for (const auto& [position, rivals] : by_position) {
    std::optional<Link> best;
    const Trace& last = links.back().trace;
    const bool is_ancestor = links.size() == 1 || ancestry.includes(last);
    for (const Trace* trace : rivals) {
      if (best && rank_of(*trace, ancestry) <= rank_of(best->trace, ancestry)) continue;
      if (auto extent = sequel_of(last, *trace, snapshot, is_ancestor && ancestry.includes(*trace)))
        best = {*trace, *extent};
    }
    if (best) links.push_back(*std::move(best));
  }
  return links;
}

// A slot that a recovery did without may have a later vote, whose records have been freed since.
// Nor does such a vote's time to live count: later extents have the one that does.
void apply_cuts(std::vector<Link>& links) {
  std::map<uint64_t, wire::Mark> cuts;
  for (size_t i = links.size() - 1; i > 0; --i) {
    Trace& trace = links[i].trace;
    Trace& before = links[i - 1].trace;
    for (const wire::Cut& cut :
         (trace.past ? *trace.past : wire::Past::default_instance()).cuts()) {
      if (const wire::Mark* mark = trace.cut_at(cut.position()))
        cuts.emplace(cut.position(), *mark);
    }
    if (const wire::Mark* mark = trace.cut_at(trace.position - 1)) {
      if (length_of(*mark) == 0) trace.dropped.add(trace.position - 1, trace.position);
      if (!trace.opening) {
        trace.opening.emplace().set_blocks(mark->blocks());
        *trace.opening->mutable_ttl() = mark->ttl();
        trace.opening->mutable_ownership();  // A cut does not say that there was no label.
      }
    }
    if (!before.final_mark) before.final_mark = before.noted_cut;
    const auto cut = cuts.find(before.position);
    if (cut != cuts.end()) before.final_mark = cut->second;
    if (cut != cuts.end() || (trace.lineage && before.position + 1 < trace.position))
      before.highest_vote.clear_ttl();
  }
}

// Only what was noted while one of these extents was open, because every record that made a dropped
// extent needless is then in this log too (R9).
RangeSet positions_gone(Links links) {
  RangeSet gone;
  for (const Link& link : links) gone.add(link.trace.dropped);
  for (const Link& link : links.subspan(1)) {
    const bool follows_an_empty_one = continues(link.trace.highest_vote, {});
    if (follows_an_empty_one) gone.add(link.trace.position - 1, link.trace.position);
  }
  return gone.below(links.back().trace.position);
}

// A vote with records says which mark they come after, whatever the earlier extent's slots
// remember.
bool has_its_final_mark(const Link& link, const Trace& next) {
  if (next.position == link.trace.position + 1 && length_of(next.highest_vote) > 0)
    return continues(next.highest_vote, link.trace.mark());
  return is_surely_closed(link);
}

bool is_unbroken(Links links) {
  if (links.size() == 1) return true;
  const RangeSet gone = positions_gone(links);
  for (size_t i = 0; i + 1 < links.size(); ++i) {
    const Trace& next = links[i + 1].trace;
    const uint64_t from = links[i].trace.position + (has_its_final_mark(links[i], next) ? 1 : 0);
    if (from < next.position && !RangeSet(from, next.position).without(gone).empty()) return false;
  }
  // The session's length must be known too. An extent that has gone may have changed it.
  const Trace& last = links.back().trace;
  const Link& before = links[links.size() - 2];
  return !is_empty(last) || last.opening ||
         (before.trace.position + 1 == last.position && is_surely_closed(before));
}

void keep_the_later(wire::TimeToLive& latest, const Trace& trace) {
  const auto consider = [&](const wire::TimeToLive& ttl) {
    if (ttl.serial() > latest.serial()) latest = ttl;
  };
  consider(trace.highest_vote.ttl());
  if (trace.lineage) consider(trace.lineage->ttl());
  if (trace.opening) consider(trace.opening->ttl());
}

// An owner may have changed it in an extent that has gone, or without writing anything (R12).
wire::TimeToLive latest_ttl(Links links) {
  wire::TimeToLive latest;
  for (const Link& link : links) keep_the_later(latest, link.trace);
  return latest;
}

// The extents that were written later than these, and could not be joined to them. All that is left
// of a write may be the length or the time to live that an empty extent notes.
std::vector<const Trace*> strays_of(const wire::Manifest& snapshot, const Traces& traces,
                                    const Line& line) {
  uint32_t recoveries = snapshot.recoveries();
  uint32_t blocks = open_extent(snapshot).mark().blocks();
  std::set<ExtentId> joined;
  for (const wire::Extent& extent : snapshot.extents()) joined.insert(ExtentId{extent.id()});
  for (const auto& [trace, extent] : line.links) {
    joined.insert(trace.id);
    if (trace.opening) blocks = trace.opening->blocks();
    if (!is_empty(trace)) blocks = trace.mark().blocks();
    // A recovery has given something up only if it has taken effect.
    if (trace.lineage) recoveries = std::max(recoveries, trace.lineage->recoveries());
    if (trace.is_used) recoveries = std::max(recoveries, trace.recoveries);
  }
  std::vector<const Trace*> strays;
  for (const auto& [id, trace] : traces) {
    wire::TimeToLive ttl;
    keep_the_later(ttl, trace);
    const bool shows_a_write = !is_empty(trace) || trace.has_records() ||
                               (trace.opening && trace.opening->blocks() != blocks) ||
                               ttl.serial() > std::max(line.ttl.serial(), snapshot.ttl_serial());
    const bool is_later = std::pair(trace.recoveries, trace.position) >=
                          std::pair(recoveries, line.links.back().trace.position);
    if (!joined.contains(id) && shows_a_write && is_later) strays.push_back(&trace);
  }
  return strays;
}

}  // namespace

Line find_line(const wire::Manifest& snapshot, const Traces& traces) {
  Line line{.links = follow(snapshot, traces)};
  apply_cuts(line.links);
  line.ttl = latest_ttl(line.links);
  while (!is_unbroken(line.links)) line.links.pop_back();
  line.gone = positions_gone(line.links);
  const Link& last = line.links.back();
  const bool has_rolled = last.trace.mark().closed() && !last.trace.mark().deletion();
  const std::vector<const Trace*> strays = strays_of(snapshot, traces, line);
  line.is_cut_short = has_rolled || !is_certain(last) || !strays.empty();
  line.strands_records = std::ranges::any_of(strays, &Trace::has_records);
  for (const auto& [id, trace] : traces) {
    if (!line.is_cut_short && !last.trace.mark().deletion() && trace.position < UINT32_MAX &&
        trace.recoveries > last.trace.recoveries) {
      line.last_position_taken = std::max(line.last_position_taken, trace.position);
    }
  }
  return line;
}

}  // namespace shardkeep::epoch
