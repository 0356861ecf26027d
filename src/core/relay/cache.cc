#include "core/relay/cache.h"

#include "core/relay/tuning.h"

namespace shardkeep::relay {

CachedRecord* RecordCache::find(const Key& key) {
  const auto found = index_.find(key);
  if (found == index_.end()) return nullptr;
  CachedRecord& entry = *found->second;
  entry.used_at = runtime_.clock.now();
  if (entry.is_ready) ready_.splice(ready_.end(), ready_, found->second);
  return &entry;
}

bool RecordCache::make_room(size_t entries, size_t bytes) {
  const auto fits = [&] {
    return used_bytes_ + entries * kBytesOfAnEntry + bytes <= capacity_bytes_;
  };
  while (!fits() && !ready_.empty()) erase(ready_.front());
  return fits();
}

CachedRecord& RecordCache::add(const Key& key, size_t bytes) {
  coming_.push_back({.key = key, .bytes = runtime_.buffers.take(bytes)});
  index_.emplace(key, std::prev(coming_.end()));
  used_bytes_ += kBytesOfAnEntry + bytes;
  return coming_.back();
}

void RecordCache::set_ready(CachedRecord& entry) {
  entry.is_ready = true;
  entry.used_at = runtime_.clock.now();
  ready_.splice(ready_.end(), coming_, index_.at(entry.key));
  if (!expiry_) expire_later();
  for (const auto& waiter : std::exchange(entry.waiters, {})) waiter(&entry);
}

void RecordCache::erase(CachedRecord& entry) {
  const auto waiters = std::move(entry.waiters);
  used_bytes_ -= kBytesOfAnEntry + entry.bytes.size();
  (entry.is_ready ? ready_ : coming_).erase(index_.extract(entry.key).mapped());
  for (const auto& waiter : waiters) waiter(nullptr);
}

void RecordCache::expire_later() {
  expiry_ = runtime_.clock.after(kKeepUnusedFor / 4, [this] {
    const Time now = runtime_.clock.now();
    while (!ready_.empty() && now - ready_.front().used_at >= kKeepUnusedFor) erase(ready_.front());
    if (!ready_.empty()) return expire_later();
    expiry_ = nullptr;
  });
}

}  // namespace shardkeep::relay
