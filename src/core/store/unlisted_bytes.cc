#include "core/store/unlisted_bytes.h"

#include <algorithm>

namespace shardkeep {

Pending UnlistedBytes::add(const std::string& session, uint64_t bytes) {
  constexpr uint64_t kBookkeepingBytes = 256;
  bytes = std::max(bytes, kBookkeepingBytes);
  const auto entry = by_session_->try_emplace(session).first;
  entry->second += bytes;
  return on_destruction([all = by_session_, entry, bytes] {
    entry->second -= bytes;
    if (entry->second == 0) all->erase(entry);
  });
}

uint64_t UnlistedBytes::with_prefix(const std::string& prefix) const {
  uint64_t bytes = 0;
  for (auto at = by_session_->lower_bound(prefix);
       at != by_session_->end() && at->first.starts_with(prefix); ++at) {
    bytes += at->second;
  }
  return bytes;
}

void UnlistedBytes::reclaim(const std::string& prefix) const {
  if (const auto reclaimer = reclaimer_.lock()) (*reclaimer)(prefix);
}

}  // namespace shardkeep
