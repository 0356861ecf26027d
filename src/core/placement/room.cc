#include "core/placement/room.h"

#include <algorithm>

#include "base/bytes.h"
#include "core/placement/code.h"

namespace shardkeep {
namespace {

// The estimate fills the average rack in this many steps.
constexpr uint64_t kStepsPerRack = 64;

struct RackRoom {
  uint64_t free_bytes = 0;
  size_t zone = 0;
};

// Stores imaginary blocks until too few racks have room. The code narrows as racks fill up.
uint64_t room_for(bool critical, const wire::ClusterSettings& settings, std::vector<RackRoom> racks,
                  size_t zones) {
  uint64_t free_bytes = 0;
  for (const RackRoom& rack : racks) free_bytes += rack.free_bytes;
  const uint64_t step = 1 + free_bytes / std::max<size_t>(racks.size(), 1) / kStepsPerRack;
  for (uint64_t bytes = 0;;) {
    std::erase_if(racks, [](const RackRoom& rack) { return rack.free_bytes == 0; });
    std::vector<int> racks_by_zone(zones);
    for (const RackRoom& rack : racks) ++racks_by_zone[rack.zone];
    const auto code = code_for_zones(settings, racks_by_zone);
    if (!code) return bytes;
    std::ranges::sort(racks, std::greater(), &RackRoom::free_bytes);
    const size_t fragments = code->k() + (critical ? code->critical_parity() : code->bulk_parity());
    std::vector<RackRoom*> chosen;
    std::vector<uint32_t> in_zone(zones);
    for (RackRoom& rack : racks) {
      if (zones < kZonesThatTolerateOne || ++in_zone[rack.zone] <= zone_limit_of(*code))
        chosen.push_back(&rack);
    }
    chosen.resize(fragments);
    const uint64_t fragment_bytes = std::min(step, chosen.back()->free_bytes);
    for (RackRoom* rack : chosen) rack->free_bytes -= fragment_bytes;
    bytes += fragment_bytes * code->k();
  }
}

}  // namespace

bool has_room(uint64_t free_bytes, uint64_t capacity_bytes) {
  return free_bytes > std::min<uint64_t>(capacity_bytes / 64, 16 * kMiB);
}

Room estimate_room(const wire::ClusterSettings& settings, const std::vector<uint64_t>& free_by_rack,
                   const std::vector<size_t>& zone_by_rack, size_t zones) {
  std::vector<RackRoom> racks;
  for (size_t rack = 0; rack < free_by_rack.size(); ++rack) {
    racks.push_back({free_by_rack[rack], zone_by_rack.empty() ? rack : zone_by_rack[rack]});
  }
  if (zone_by_rack.empty()) zones = racks.size();
  return {.bulk_bytes = room_for(false, settings, racks, zones),
          .critical_bytes = room_for(true, settings, racks, zones)};
}

}  // namespace shardkeep
