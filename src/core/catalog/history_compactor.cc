#include "core/catalog/history_compactor.h"

#include "core/catalog/tuning.h"

namespace shardkeep {

HistoryCompactor::HistoryCompactor(Runtime runtime, Catalog& catalog, const Membership& membership)
    : runtime_(runtime), catalog_(catalog), membership_(membership) {
  timer_ =
      runtime_.clock.after(runtime_.random.around(kHistoryCompactionPeriod), [this] { tick(); });
}

void HistoryCompactor::tick() {
  timer_ = runtime_.clock.after(kHistoryCompactionPeriod, [this] { tick(); });
  if (!membership_.ready() || !is_our_job()) return;
  reading_ = catalog_.get({}, Consistency::kLinearizable, [this](const auto& read) {
    if (read) compact();
  });
}

bool HistoryCompactor::is_our_job() const {
  int ahead = 0;
  for (const auto& [name, peer] : membership_.member_list().by_name()) {
    if (name == membership_.self().name()) return true;
    if (peer.up && ++ahead == kHistoryCompactors) break;
  }
  return false;
}

void HistoryCompactor::compact() {
  const Revision before = std::exchange(seen_, catalog_.stamp().revision);
  if (before <= compacted_) return;
  compacting_ = catalog_.compact(before, [this, before](const Status& status) {
    if (!status) return;
    compacted_ = before;
    runtime_.counters.add("catalog.compacted");
  });
}

}  // namespace shardkeep
