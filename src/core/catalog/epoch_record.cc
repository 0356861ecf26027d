#include "core/catalog/epoch_record.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace shardkeep {
namespace {

constexpr size_t kWordBytes = 17;  // Sixteen digits and a space.
// In the upper half of an epoch. The step leaves room for the recoveries of one session, and the
// bound on the clock for a million more steps.
constexpr uint64_t kLeastStep = 64;
constexpr int64_t kLatestTimeS = UINT32_MAX - (kLeastStep << 20);

uint64_t word_in(const std::string& text, size_t index) {
  uint64_t word = 0;
  const size_t start = std::min(index * kWordBytes, text.size());
  std::from_chars(text.data() + start, text.data() + text.size(), word, 16);
  return word;
}

}  // namespace

EpochRecord epoch_in(const KvPage& id_page) {
  if (id_page.entries.empty()) return {};
  const std::string& value = id_page.entries.front().value;
  return {word_in(value, 1), word_in(value, value.size() > 3 * kWordBytes ? 3 : 2)};
}

// Release 0.3.0 has etcd's id in the third word. Its nodes would free the sessions that a snapshot
// lacks, so they must not enter the epoch. With another id there, they keep their alarm.
std::string id_value(ClusterId cluster, EpochRecord epoch) {
  return fmt::format("{:016x} {:016x} {:016x} {:016x}", raw(cluster), epoch.number, ~epoch.etcd,
                     epoch.etcd);
}

uint64_t epoch_after(uint64_t known, Duration wall_time, Random& random) {
  const auto time_s = static_cast<uint64_t>(std::clamp<int64_t>(wall_time / 1s, 0, kLatestTimeS));
  return std::max(time_s, (known >> 32) + kLeastStep) << 32 | random.below(UINT32_MAX);
}

}  // namespace shardkeep
