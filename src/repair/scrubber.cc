#include "repair/scrubber.h"

namespace shardkeep::repair {
namespace {

constexpr size_t kRecordCostsBytes = 8 * kKiB;  // Parsing its entries takes about as long.

}  // namespace

Scrubber::Scrubber(Runtime& runtime, Store& store) : runtime_(runtime), store_(store) {
  step_after(kPauseBetweenRounds);
}

void Scrubber::step_after(Duration pause) {
  timer_ = runtime_.clock.after(runtime_.random.around(pause), [this] { step(); });
}

void Scrubber::step() {
  size_t bytes = 0;
  const auto& holdings = store_.holdings();
  for (auto holding = holdings.lower_bound(key_); holding != holdings.end(); ++holding) {
    if (std::exchange(key_, holding->first) != holding->first) record_ = {};
    const auto& records = holding->second.records;
    // Looked up afresh each time, because a damaged header erases its record.
    for (auto at = records.lower_bound(record_); at != records.end();
         at = records.upper_bound(record_)) {
      record_ = at->first;
      if (bytes >= kBytesPerStep) return step_after(kPauseBetweenSteps);
      bytes += scrub(key_, record_);
    }
  }
  runtime_.counters.add("scrub.rounds");
  key_ = {};
  record_ = {};
  step_after(kPauseBetweenRounds);
}

size_t Scrubber::scrub(HoldingKey key, RecordId id) {
  const size_t size = store_.find(key)->records.at(id).fragment.size();
  if (store_.header(key, id)) store_.verify(key, id);
  runtime_.counters.add("scrub.bytes", size);
  return size + kRecordCostsBytes;
}

}  // namespace shardkeep::repair
