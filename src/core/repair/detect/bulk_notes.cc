#include "core/repair/detect/bulk_notes.h"

#include "core/repair/context/stewardship.h"

namespace shardkeep::repair {

// The oldest record is kept, because a truncation takes it last.
void BulkNotes::on_put(const std::string& session, HoldingKey key,
                       const wire::RecordHeader& header) {
  if (!header.has_block() || header.block().tier() != wire::RecordHeader::BULK) return;
  const auto [entry, is_new] = notes_.try_emplace(session);
  if (is_new || entry->second.key != key || !is_held(entry->second))
    entry->second = {key, id_of(header)};
  const auto& held = ctx_.store.sessions();
  if (notes_.size() > 2 * held.size())
    std::erase_if(notes_, [&](const auto& noted) { return !held.contains(noted.first); });
}

bool BulkNotes::is_held(const Note& note) const {
  return ctx_.store.find(note.key) && ctx_.store.has_fragment(note.key, note.record);
}

// Once the extent is sealed, the steward lists it. A session without a majority has no margin.
std::optional<int> BulkNotes::least_parity() const {
  std::optional<int> least;
  for (const auto& [session, note] : notes_) {
    const ManifestRead* read = ctx_.cache.find(session);
    if (!read || !read->manifest) continue;
    const wire::Extent& open = open_extent(*read->manifest);
    const auto parity = static_cast<int>(open.code().bulk_parity());
    if (ExtentId{open.id()} == note.key.extent && (!least || parity < *least) && is_held(note) &&
        has_a_majority(*read->manifest, ctx_.membership)) {
      least = parity;
    }
  }
  return least;
}

}  // namespace shardkeep::repair
