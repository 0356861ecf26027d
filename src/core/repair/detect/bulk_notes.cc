#include "core/repair/detect/bulk_notes.h"

#include "core/repair/context/stewardship.h"

namespace shardkeep::repair {

// The oldest record is kept, because a truncation takes it last.
void BulkNotes::on_put(const std::string& session, HoldingKey key, RecordId bulk_record) {
  const uint32_t parity = ctx_.store.find(key)->state.parse_lineage().code().bulk_parity();
  auto& notes = notes_[static_cast<int>(std::min<uint32_t>(parity, kMaxSlots))];
  const auto [entry, is_new] = notes.try_emplace(session);
  if (is_new || entry->second.key != key || !is_held(entry->second))
    entry->second = {key, bulk_record};
  const auto& held = ctx_.store.sessions();
  if (notes.size() > 2 * held.size())
    std::erase_if(notes, [&](const auto& noted) { return !held.contains(noted.first); });
}

bool BulkNotes::is_held(const Note& note) const {
  return ctx_.store.find(note.key) && ctx_.store.has_fragment(note.key, note.record);
}

// Once the extent is sealed, the steward lists it. A session without a majority has no margin.
std::optional<int> BulkNotes::least_parity() {
  std::optional<int> least;
  for (auto& [at_least, notes] : notes_) {
    for (auto next = notes.begin(); next != notes.end() && (!least || at_least < *least);) {
      const auto noted = next++;
      auto& [session, note] = *noted;
      if (least && note.parity >= *least) continue;
      const ManifestRead* read = ctx_.cache.find(session);
      if (!read || !read->manifest) continue;
      const wire::Extent* extent = find_extent(*read->manifest, note.key.extent);
      if (!ctx_.store.find(note.key) || (extent && extent->mark().closed())) {
        notes.erase(noted);
      } else if (extent && is_held(note) && has_a_majority(*read->manifest, ctx_.membership)) {
        note.parity = static_cast<int>(extent->code().bulk_parity());
        least = std::min(least.value_or(kMaxSlots), note.parity);
        if (extent->code().k() > 1) return least;  // No code has less.
      }
    }
  }
  return least;
}

}  // namespace shardkeep::repair
