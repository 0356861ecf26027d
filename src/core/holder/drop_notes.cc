#include "core/holder/drop_notes.h"

#include <algorithm>
#include <optional>

#include "core/holder/tuning.h"
#include "wire/extent.h"

namespace shardkeep {
namespace {

std::optional<HoldingKey> slot_in_open_extent(const Storage& store,
                                              const wire::Manifest& manifest) {
  const auto held = store.sessions().find(manifest.name());
  if (held == store.sessions().end()) return std::nullopt;
  for (const HoldingKey key : held->second) {
    if (raw(key.extent) == open_extent(manifest).id() &&
        store.find(key)->state.session_id() == manifest.id()) {
      return key;
    }
  }
  return std::nullopt;
}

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

}  // namespace

DropNotes::DropNotes(Runtime runtime, Storage& store, ManifestCache& cache)
    : runtime_(runtime),
      store_(store),
      cache_(cache),
      subscription_(cache.on_change([this](const std::string& session) {
        const ManifestRead* read = cache_.find(session);
        if (!read || !read->manifest || missing_positions(*read->manifest).empty()) return;
        changed_.insert(session);
        take_notes_after({});
      })) {}

void DropNotes::take_notes_after(Duration pause) {
  step_ = runtime_.clock.after(pause, [this] {
    std::erase_if(changed_, [this](const std::string& name) { return take_note(name); });
    if (!changed_.empty()) take_notes_after(kGcIdlePause);
  });
}

// Returns false if the node is full. The note then waits, and leaves the reserve to the votes.
bool DropNotes::take_note(const std::string& session) {
  const ManifestRead* read = cache_.find(session);
  const auto key =
      read && read->manifest ? slot_in_open_extent(store_, *read->manifest) : std::nullopt;
  // Only a handle drops, and a slot must not look used before one has come.
  if (!key || !store_.find(*key)->state.has_vote()) return true;
  if (store_.largest_free_bytes() == 0) return false;
  wire::Vote vote = store_.find(*key)->state.vote();
  RangeSet dropped = numbers_in(vote.dropped());
  dropped.add(missing_positions(*read->manifest));
  if (const auto& ranges = dropped.ranges(); ranges.size() > kMaxDropNoteRanges) {
    dropped = dropped.without({0, ranges[ranges.size() - kMaxDropNoteRanges].start});
  }
  *vote.mutable_dropped() = ranges_of(dropped);
  return store_.set_vote(*key, vote);
}

// The note is from the same open extent, so every record that made those extents needless is in the
// log of this manifest too.
bool repeat_drops(const Storage& store, wire::Manifest& manifest) {
  const auto key = slot_in_open_extent(store, manifest);
  if (!key) return false;
  const RangeSet dropped = numbers_in(store.find(*key)->state.vote().dropped());
  auto& extents = *manifest.mutable_extents();
  const int before = extents.size();
  for (int i = before - 2; i >= 0; --i) {
    const uint64_t position = extents[i].position();
    if (position < UINT32_MAX && dropped.contains(position)) extents.DeleteSubrange(i, 1);
  }
  return extents.size() < before;
}

}  // namespace shardkeep
