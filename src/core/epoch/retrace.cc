#include "core/epoch/retrace.h"

#include "core/catalog/epoch_record.h"
#include "core/epoch/found_holders.h"
#include "core/epoch/line.h"
#include "core/holder/sparing.h"
#include "core/paxos/mark.h"
#include "core/paxos/roll.h"
#include "core/paxos/snapshots.h"
#include "core/paxos/ttl.h"
#include "wire/extent.h"

namespace shardkeep::epoch {
namespace {

wire::Extent& last_extent(wire::Manifest& manifest) {
  return *manifest.mutable_extents()->rbegin();
}

void roll(wire::Manifest& manifest, wire::Mark final_mark, wire::Extent successor) {
  final_mark.set_closed(true);
  final_mark.clear_sequel();
  successor.clear_mark();
  apply_roll(manifest, final_mark, std::move(successor));
}

// A final mark has no generation or label (R22), and an extent that had only resumes has gone.
wire::Ownership latest_ownership(const wire::Extent& open, const Line& line) {
  wire::Ownership latest = open.mark().ownership();
  const auto consider = [&](const wire::Ownership& later) {
    if (later.generation() >= latest.generation()) latest = later;
  };
  for (const auto& [trace, extent] : line.links) {
    if (trace.position < open.position()) continue;
    if (trace.opening && !trace.opening->has_ownership()) latest.clear_label();
    if (trace.opening) consider(trace.opening->ownership());
    consider(trace.highest_vote.ownership());
  }
  return latest;
}

wire::Manifest continued(wire::Manifest manifest, const Line& line) {
  const wire::Ownership ownership = latest_ownership(open_extent(manifest), line);
  for (size_t i = 1; i < line.links.size(); ++i) {
    const auto& [trace, extent] = line.links[i];
    roll(manifest, line.links[i - 1].trace.mark(), extent);
    last_extent(manifest).set_position(trace.position);
    last_extent(manifest).set_recoveries(trace.recoveries);
    if (trace.opening) last_extent(manifest).mutable_mark()->set_blocks(trace.opening->blocks());
  }
  // An extent with copies was sealed, and only a sealed one can name them. So an extent that no
  // node has stands in for its successor, until the recovery replaces that.
  // A stand-in also keeps the recovery out of the positions that are taken.
  const auto& [trace, extent] = line.links.back();
  if (trace.final_mark || !is_as_placed(extent, trace.slots) ||
      line.last_position_taken > trace.position) {
    wire::Roll cut;
    wire::Mark& mark = *cut.mutable_final_mark() = trace.mark();
    if (length_of(mark) == 0) mark.set_blocks(last_extent(manifest).mark().blocks());
    // The copies may also be those of a snapshot's records, whose mark no vote has any more (F6).
    if (!trace.final_mark && !is_as_placed(extent, trace.slots))
      keep_what_was_chosen(manifest, cut);
    roll(manifest, std::move(mark), extent);
    last_extent(manifest).set_position(std::max(trace.position + 1, line.last_position_taken));
    last_extent(manifest).set_id(~extent.id());
  }
  auto& extents = *manifest.mutable_extents();
  for (int i = extents.size() - 2; i >= 0; --i) {
    const uint64_t position = extents[i].position();
    if (position < UINT32_MAX && line.gone.contains(position)) extents.DeleteSubrange(i, 1);
  }
  adopt_ttl(manifest, line.ttl);
  if (ownership.generation() > 0)
    *last_extent(manifest).mutable_mark()->mutable_ownership() = ownership;
  return manifest;
}

// No extent has the count that an earlier retracing has given a session which it did not find.
wire::Manifest as_last_used(wire::Manifest snapshot) {
  if (has_vanished(snapshot)) snapshot.set_recoveries(open_extent(snapshot).recoveries());
  return snapshot;
}

}  // namespace

Retraced retrace(const wire::Manifest& snapshot, const Traces& traces,
                 const std::set<NodeId>& members, uint64_t epoch) {
  const Line line = find_line(as_last_used(snapshot), traces);
  wire::Manifest manifest = continued(snapshot, line);
  const Link& last = line.links.back();
  const bool is_anything_left =
      last.trace.voters >= majority_of(last.extent) || has_records(traces);
  bool lacks_a_slot = false;
  bool lacks_slots = false;  // So many that a block may be lost for it.
  const Trace none;
  for (wire::Extent& extent : *manifest.mutable_extents()) {
    const auto found = traces.find(ExtentId{extent.id()});
    const Trace& trace = found == traces.end() ? none : found->second;
    enter_holders(extent, trace.slots, members);
    const bool is_written = extent.mark().closed() || length_of(trace.mark()) > 0;
    const size_t lacking = is_written ? slots_lacking(extent, trace.slots) : 0;
    lacks_a_slot |= lacking > 0;
    lacks_slots |= lacking > extent.code().bulk_parity();
  }

  // The count of recoveries rises at once, which fences the handles and the drops of earlier
  // epochs.
  manifest.set_retraced_in(epoch);
  manifest.set_recoveries(std::max(manifest.recoveries() + 1, least_recoveries_in(epoch)));
  manifest.clear_recoveries_were_exact();
  if (manifest.has_forkable()) manifest.mutable_forkable()->set_spares(true);  // F7.
  manifest.set_was_cut_short(line.is_cut_short ||
                             (awaits_recovery(snapshot) && snapshot.was_cut_short()));
  manifest.set_strands_records(line.strands_records ||
                               (awaits_recovery(snapshot) && snapshot.strands_records()));
  manifest.clear_blocks_not_found();
  last_extent(manifest).clear_epoch();
  manifest.set_vanished_at(is_anything_left ? 0 : manifest.recoveries());
  // With a count of its own, a stand-in makes the extent before it a cut. No vote has that end.
  if (is_anything_left && open_extent(manifest).id() != last.extent.id())
    last_extent(manifest).set_recoveries(manifest.recoveries());
  const wire::Extent& open = open_extent(manifest);
  const bool is_written = open.id() == last.extent.id() && length_of(last.trace.mark()) > 0;
  wire::Mark end = is_written ? last.trace.mark() : open.mark();
  return {std::move(manifest), std::move(end),
          is_anything_left && (line.is_cut_short || lacks_slots), lacks_a_slot};
}

void give_up_late_nodes(wire::Manifest& vanished) {
  last_extent(vanished).set_epoch(vanished.retraced_in());
}

}  // namespace shardkeep::epoch
