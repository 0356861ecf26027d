// A node's answer to wire::FindSlots.
#pragma once

#include <algorithm>

#include "core/gateway/tuning.h"
#include "core/store/storage.h"
#include "wire/gateway.pb.h"

namespace shardkeep {

inline wire::Remains latest_slots_of(const std::string& session, const Storage& store) {
  wire::Remains remains;
  const auto held = store.sessions().find(session);
  if (held == store.sessions().end()) return remains;
  std::vector<HoldingKey> keys(held->second.begin(), held->second.end());
  std::ranges::stable_sort(keys, std::greater(),
                           [&](HoldingKey key) { return store.find(key)->state.position(); });
  keys.resize(std::min(keys.size(), kMaxSlotsFound));
  for (const HoldingKey key : keys) {
    wire::SlotRef& slot = *remains.add_slots();
    slot.set_extent(raw(key.extent));
    slot.set_slot(key.slot);
    slot.set_incarnation(store.find(key)->state.incarnation());
  }
  return remains;
}

}  // namespace shardkeep
