#include "core/catalog/landmarks.h"

#include <algorithm>

#include "base/check.h"

namespace shardkeep {
namespace {

std::vector<std::string> keys_of(const Landmark& landmark) {
  if (landmark.revision == 0) return {};
  if (landmark.tombstone.empty()) return {landmark.key};
  return {landmark.key, landmark.tombstone};
}

// The node's own write vouches for all that came before it, even for a key that an operator has
// since deleted by hand, and so without its tombstone.
std::vector<const Landmark*> needed_of(const Landmarks& all) {
  if (all.own.revision >= all.newest.revision) return {&all.own};
  return {&all.own, &all.newest};
}

}  // namespace

std::vector<KvRange> Landmarks::reads() const {
  std::vector<KvRange> reads;
  for (const Landmark* landmark : needed_of(*this)) {
    for (std::string& key : keys_of(*landmark))
      reads.push_back({.key = std::move(key), .keys_only = true});
  }
  return reads;
}

// A tombstone speaks only for a key that is gone, since other keys share it.
Revision Landmarks::missing_in(std::span<const KvPage> pages) const {
  check(pages.size() == reads().size(), "each read of a landmark has its page");
  for (const Landmark* landmark : needed_of(*this)) {
    const auto its = pages.first(keys_of(*landmark).size());
    pages = pages.subspan(its.size());
    const auto found =
        std::ranges::find(its, false, [](auto& page) { return page.entries.empty(); });
    const Revision changed_at = found == its.end() ? 0 : found->entries.front().revision;
    if (changed_at < landmark->revision) return landmark->revision;
  }
  return 0;
}

}  // namespace shardkeep
