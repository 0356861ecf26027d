// The space that a holding counts as, for quotas and for `shardkeep du` alike.
#pragma once

#include "core/store/storage.h"

namespace shardkeep {

// Roughly what a record and a holding take beyond their headers, in the arena's table and in the
// index.
inline constexpr uint64_t kRecordChargeBytes = 256;
inline constexpr uint64_t kHoldingChargeBytes = 1024;

inline uint64_t charge_for(const HoldingView& holding) {
  const HoldingView::Usage usage = holding.usage();
  return kHoldingChargeBytes + kRecordChargeBytes * usage.records + usage.bytes;
}

}  // namespace shardkeep
