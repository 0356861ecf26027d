#include "wire/lineage.h"

#include <algorithm>

#include "wire/extent.h"

namespace shardkeep {
namespace {

wire::Lineage lineage_in(const wire::Manifest& manifest, const wire::Code& code) {
  wire::Lineage lineage;
  *lineage.mutable_code() = code;
  lineage.set_recoveries(manifest.recoveries());
  if (manifest.ttl_serial() == 0) return lineage;
  lineage.mutable_ttl()->set_ms(manifest.ttl_ms());
  lineage.mutable_ttl()->set_serial(manifest.ttl_serial());
  return lineage;
}

// No owner outlives a rollback. A tenant may have sent the mark, with any fields.
wire::Mark abridged(wire::Mark mark) {
  mark.DiscardUnknownFields();
  mark.clear_owner();
  mark.clear_ownership();
  mark.clear_entrance();
  mark.clear_compacting();
  mark.clear_sequel();
  return mark;
}

void add_past(wire::Agree& slot, const wire::Manifest& manifest, const wire::Extent& own,
              const wire::Roll* recovery) {
  wire::Past past;
  const auto& extents = manifest.extents();
  for (int i = 0; i < extents.size() && extents[i].position() < own.position(); ++i) {
    const bool is_open = i + 1 == extents.size();
    const bool is_being_cut = is_open && recovery != nullptr;
    if (!is_being_cut && extents[i].recoveries() == (is_open ? own : extents[i + 1]).recoveries())
      continue;
    wire::Cut& cut = *past.add_cuts();
    cut.set_position(extents[i].position());
    cut.set_recoveries(extents[i].recoveries());
    if (!is_open) *cut.mutable_final_mark() = abridged(extents[i].mark());
    if (is_being_cut) *cut.mutable_final_mark() = abridged(recovery->final_mark());
  }
  past.mutable_cuts()->DeleteSubrange(0, std::max(0, past.cuts_size() - kMaxCuts));
  if (const RangeSet missing = missing_positions(manifest); !missing.empty()) {
    auto& bounds = *(*past.mutable_missing() = ranges_of(missing)).mutable_bounds();
    bounds.erase(bounds.begin(), bounds.end() - std::min(bounds.size(), 2 * kMaxMissingRanges));
  }
  if (past.has_missing() || !past.cuts().empty()) *slot.mutable_past() = std::move(past);
}

}  // namespace

RangeSet missing_positions(const wire::Manifest& manifest) {
  RangeSet missing;
  if (open_extent(manifest).position() >= UINT32_MAX) return missing;
  uint32_t next = 0;
  for (const wire::Extent& extent : manifest.extents()) {
    if (next < extent.position()) missing.add(next, extent.position());
    next = extent.position() + 1;
  }
  return missing;
}

void describe_successor(wire::Agree& slot, const wire::Manifest& manifest,
                        const wire::Extent& successor, const wire::Roll* recovery) {
  wire::Lineage& lineage = *slot.mutable_lineage() = lineage_in(manifest, successor.code());
  lineage.set_follows(open_extent(manifest).id());
  lineage.set_by_recovery(recovery != nullptr);
  add_past(slot, manifest, successor, recovery);
}

void describe_copy(wire::Agree& slot, const wire::Manifest& manifest, const wire::Extent& extent) {
  if (extent.position() == 0) return;
  wire::Code as_placed = extent.code();
  const uint32_t guests = std::ranges::count_if(extent.slots(), is_guest);
  as_placed.set_extra_slots(as_placed.extra_slots() - std::min(guests, as_placed.extra_slots()));
  wire::Lineage& lineage = *slot.mutable_lineage() = lineage_in(manifest, as_placed);
  if (extent.has_recoveries()) lineage.set_recoveries(extent.recoveries());
  add_past(slot, manifest, extent, nullptr);
  if (slot.past().has_missing()) slot.mutable_past()->set_copied_in(open_extent(manifest).id());
}

}  // namespace shardkeep
