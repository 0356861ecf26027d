// Keeps etcd's history short. Every write leaves its predecessor there, and nothing reads that.
#include <fmt/format.h>

#include <algorithm>

#include "core/catalog/catalog.h"
#include "core/catalog/tuning.h"

namespace shardkeep {
namespace {

constexpr uint64_t kBytesPerRevision = 128;     // What etcd keeps beside a key and its value.
constexpr const char* kWinsKey = "compaction";  // The wins since the last one, in decimal.

}  // namespace

// A write wins with a probability proportional to its bytes. So the wins measure the history
// however fast it grows, without any node knowing what the others write.
void Catalog::compact_by_chance(const KvTxn& txn) {
  uint64_t bytes = 0;
  for (const KvWrite& write : txn.writes) {
    bytes += kBytesPerRevision + write.key.size() + (write.value ? write.value->size() : 0);
  }
  if (bytes == 0 || runtime_.random.below(kMeanBytesPerWinningLot) >= bytes) return;
  // The winner may be the write that counts the last win, which must not be cancelled from within.
  winning_lot_ = runtime_.clock.after({}, [this] {
    compaction_ = client_.size_in_use([this](const Result<uint64_t>& size) {
      const uint64_t needed = size ? *size / kHistoryIsOneIn / kMeanBytesPerWinningLot : 0;
      needed > 1 ? count_a_win(std::min(needed, kMostWinsPerCompaction))
                 : compact("catalog.compacted_for_volume");
    });
  });
}

// etcd queues the compactions that it is asked for, and never merges them. A large one falls behind
// for good if every win asks for one. Smaller odds would not do, since a long wait fills its quota.
void Catalog::count_a_win(uint64_t wins_needed) {
  const auto is_due = std::make_shared<bool>();
  const auto edit = [=](const Item& item) {
    const uint64_t wins = std::strtoull(item.value.value_or("").c_str(), nullptr, 10) + 1;
    *is_due = wins >= wins_needed;
    return Change{std::to_string(*is_due ? 0 : wins)};
  };
  compaction_ = update(kWinsKey, edit, Urgency::kForeground, [this, is_due](const auto&) {
    if (*is_due) compact("catalog.compacted_for_volume");
  });
}

void Catalog::compact(std::string_view counter) {
  compaction_ = client_.compact(stamp_.revision, [this, counter](const Status& status) {
    if (status) {
      runtime_.counters.add(counter);
      return compaction_alarm_.clear();
    }
    if (is_refusal(status.error())) {
      compaction_alarm_ = fmt::format(
          "compacting etcd's history is refused, so etcd will fill up ({}). Give etcd's user with "
          "the common name of node.pem the role root",
          status.error().message);
    }
    if (compaction_alarm_.empty()) return;
    compaction_ =
        runtime_.clock.after(kRefusedCompactionRetryDelay, [this, counter] { compact(counter); });
  });
}

}  // namespace shardkeep
