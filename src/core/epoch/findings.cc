#include "core/epoch/findings.h"

#include <utility>

#include "core/holder/drop_notes.h"
#include "core/paxos/mark.h"
#include "core/paxos/roll.h"
#include "wire/extent.h"

namespace shardkeep::epoch {

wire::Testimony testify(const Storage& store, const wire::Testify& request) {
  wire::Testimony testimony;
  const auto held = store.sessions().find(request.session());
  if (held == store.sessions().end()) return testimony;
  const ExtentId extent{request.extent()};
  RangeSet dropped;
  for (const HoldingKey key : held->second) {
    const HoldingView& holding = *store.find(key);
    const wire::Vote& vote = holding.state.vote();
    if (holding.state.session_id() != request.session_id()) continue;
    if (holding.last_record()) testimony.set_has_records(true);
    dropped.add(drops_noted_in(key, vote, extent));
    const bool is_stub = vote.dropped_in() != 0;
    if (key.extent != extent || holding.state.incarnation() == 0 || is_stub) continue;
    testimony.set_agreed(true);
    if (vote.has_mark()) *testimony.mutable_mark() = vote.mark();
    if (holding.lacks_its_successor()) testimony.mutable_mark()->clear_successor();
  }
  *testimony.mutable_dropped() = ranges_of(dropped);
  return testimony;
}

Findings::Findings(wire::Manifest manifest)
    : manifest_(std::move(manifest)), mark_(open_extent(manifest_).mark()) {}

void Findings::add(const wire::Testimony& testimony) {
  has_records_ |= testimony.has_records();
  witnesses_ += testimony.agreed() ? 1 : 0;
  dropped_.add(numbers_in(testimony.dropped()));
  const wire::Mark& mark = testimony.mark();
  if (!testimony.has_mark() || !is_well_formed(mark) || precedes(mark, mark_)) return;
  // A full node keeps a closed mark without its successor.
  if (precedes(mark_, mark) || mark.has_successor()) mark_ = mark;
}

wire::Manifest Findings::manifest() const {
  wire::Manifest manifest = manifest_;
  auto& extents = *manifest.mutable_extents();
  for (int i = extents.size() - 2; i >= 0; --i) {
    const uint64_t position = extents[i].position();
    if (position < UINT32_MAX && dropped_.contains(position)) extents.DeleteSubrange(i, 1);
  }
  return manifest;
}

std::vector<wire::Extent> Findings::possible_successors() const {
  if (mark_.has_successor()) return {mark_.successor().extent()};
  if (!mark_.closed() || mark_.deletion()) return {};
  return {manifest_.successors().begin(), manifest_.successors().end()};
}

std::optional<wire::Manifest> Findings::rolled_to(const wire::Extent& successor) const {
  if (find_extent(manifest_, ExtentId{successor.id()})) return {};
  wire::Manifest after = manifest();
  wire::Mark final_mark = mark_;
  final_mark.clear_sequel();
  apply_roll(after, final_mark, successor);
  if (!is_well_formed(after)) return {};
  return after;
}

bool Findings::is_certain() const { return witnesses_ >= majority_of(open_extent(manifest_)); }

bool Findings::is_within_tolerance() const {
  const wire::Extent& open = open_extent(manifest_);
  return is_certain() &&
         std::cmp_less_equal(open.slots_size() - witnesses_, open.code().bulk_parity());
}

}  // namespace shardkeep::epoch
