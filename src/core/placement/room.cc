#include "core/placement/room.h"

#include <algorithm>
#include <numeric>

#include "base/bytes.h"
#include "core/placement/code.h"

namespace shardkeep {
namespace {

// The estimate fills the average rack in this many steps.
constexpr uint64_t kStepsPerRack = 64;

// Stores imaginary blocks until too few racks have room. The code narrows as racks fill up.
uint64_t room_for(bool critical, const wire::ClusterSettings& settings,
                  std::vector<uint64_t> free) {
  std::erase(free, 0);
  const uint64_t step =
      1 + std::reduce(free.begin(), free.end()) / std::max<size_t>(free.size(), 1) / kStepsPerRack;
  uint64_t bytes = 0;
  while (const auto code = code_for(settings, static_cast<int>(free.size()))) {
    std::ranges::sort(free, std::greater());
    const size_t fragments = code->k() + (critical ? code->critical_parity() : code->bulk_parity());
    const uint64_t fragment_bytes = std::min(step, free[fragments - 1]);
    for (size_t rack = 0; rack < fragments; ++rack) free[rack] -= fragment_bytes;
    bytes += fragment_bytes * code->k();
    std::erase(free, 0);
  }
  return bytes;
}

}  // namespace

bool has_room(uint64_t free_bytes, uint64_t capacity_bytes) {
  return free_bytes > std::min<uint64_t>(capacity_bytes / 64, 16 * kMiB);
}

Room estimate_room(const wire::ClusterSettings& settings,
                   const std::vector<uint64_t>& free_by_rack) {
  return {.bulk_bytes = room_for(false, settings, free_by_rack),
          .critical_bytes = room_for(true, settings, free_by_rack)};
}

}  // namespace shardkeep
