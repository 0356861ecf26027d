#include "core/holder/partial_fragments.h"

#include <algorithm>

#include "core/holder/tuning.h"

namespace shardkeep {
namespace {

bool covers(const PartialFragments::Pieces& pieces, size_t bytes) {
  size_t covered = 0;
  for (const auto& [offset, piece] : pieces) {
    if (offset > covered) return false;
    covered = std::max(covered, offset + piece.size());
  }
  return covered == bytes;
}

}  // namespace

std::optional<PartialFragments::Pieces> PartialFragments::add(const Name& name,
                                                              size_t fragment_bytes, size_t offset,
                                                              Bytes piece) {
  const auto known = partials_.find(name);
  if (known != partials_.end() && known->second.fragment_bytes != fragment_bytes) remove(known);
  const size_t charge = std::max(piece.size(), kLeastPieceCharge);
  while (charged_bytes_ + charge > kMaxPartialBytes && !partials_.empty()) {
    remove(std::ranges::min_element(partials_, {},
                                    [](const auto& entry) { return entry.second.last_piece; }));
  }
  const auto entry = partials_.try_emplace(name, Partial{fragment_bytes}).first;
  Partial& partial = entry->second;
  partial.pieces[offset] = std::move(piece);
  partial.last_piece = clock_.now();
  partial.charged_bytes += charge;
  charged_bytes_ += charge;
  if (partial.charged_bytes >= fragment_bytes && covers(partial.pieces, fragment_bytes))
    return remove(entry);
  if (!sweep_) drop_idle_later();
  return std::nullopt;
}

PartialFragments::Pieces PartialFragments::remove(Partials::iterator partial) {
  charged_bytes_ -= partial->second.charged_bytes;
  return std::move(partials_.extract(partial).mapped().pieces);
}

void PartialFragments::drop_idle_later() {
  sweep_ = clock_.after(kPartialLifetime, [this] {
    sweep_ = nullptr;
    for (auto next = partials_.begin(); next != partials_.end();) {
      const auto partial = next++;
      if (clock_.now() - partial->second.last_piece >= kPartialLifetime) remove(partial);
    }
    if (!partials_.empty()) drop_idle_later();
  });
}

}  // namespace shardkeep
