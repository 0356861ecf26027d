#include "core/repair/detect/scrubber.h"

#include "core/repair/tuning.h"

namespace shardkeep::repair {

Scrubber::Scrubber(Runtime& runtime, Storage& store) : runtime_(runtime), store_(store) {
  is_partial_round_ = begin_anywhere();
  step_after(is_partial_round_ ? kScrubPause : kScrubRoundPause);
}

// A process does not know how far the last one got. If each began at the first fragment, a node
// that restarts often would never reach the later ones. Returns false if the store is empty.
bool Scrubber::begin_anywhere() {
  std::vector<HoldingKey> keys;
  for (const auto& [session, held] : store_.sessions())
    keys.insert(keys.end(), held.begin(), held.end());
  if (keys.empty()) return false;
  key_ = keys[runtime_.random.below(keys.size())];
  if (const auto last = store_.find(key_)->last_record())
    record_ = {static_cast<uint32_t>(runtime_.random.below(uint64_t{last->number} + 1))};
  return true;
}

void Scrubber::step_after(Duration pause) {
  bytes_since_pause_ = 0;
  timer_ = runtime_.clock.after(runtime_.random.around(pause), [this] { step_when_idle(); });
}

void Scrubber::step_when_idle() {
  timer_ = runtime_.clock.when_idle([this] { step(); });
}

void Scrubber::step() {
  const size_t step_ends_bytes = bytes_since_pause_ + kScrubBytesPerStep;
  for (auto key = store_.holding_from(key_); key; key = store_.holding_after(key_)) {
    if (std::exchange(key_, *key) != *key) {
      record_ = {};
      bytes_since_pause_ += kScrubBytesPerSlot;
    }
    const HoldingView& holding = *store_.find(key_);
    for (auto at = holding.record_from(record_); at; at = holding.record_after(record_)) {
      record_ = at->id;
      if (bytes_since_pause_ >= kScrubBytesBetweenPauses) return step_after(kScrubPause);
      if (bytes_since_pause_ >= step_ends_bytes) return step_when_idle();
      bytes_since_pause_ += scrub(key_, record_, at->fragment_bytes);
    }
  }
  key_ = {};
  record_ = {};
  if (std::exchange(is_partial_round_, false)) return step_after(kScrubPause);
  runtime_.counters.add("scrub.rounds");
  step_after(kScrubRoundPause);
}

size_t Scrubber::scrub(HoldingKey key, RecordId id, size_t size) {
  if (store_.header(key, id)) store_.verify(key, id);
  runtime_.counters.add("scrub.bytes", size);
  return size + kScrubBytesPerRecord;
}

}  // namespace shardkeep::repair
