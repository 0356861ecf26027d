#include "io/access/etcd_charge.h"

#include "wire/extent.h"

namespace shardkeep {
namespace {

// The key, the envelope, and the manifest's own fields, as far as a Create may pad them.
constexpr uint64_t kSessionBytes = 1536;
constexpr uint64_t kFramingBytes = 4;

}  // namespace

// A sealed extent cannot grow. The open one is charged for the largest mark that can seal it,
// because sealing is never refused.
uint64_t etcd_charge(const wire::Manifest* manifest, ExtentId extent) {
  const wire::Extent* named = manifest ? find_extent(*manifest, extent) : nullptr;
  if (!named) return kUnpublishedSlotBytes;
  const uint64_t reserved = named->mark().closed() ? 0 : kMaxMarkBytes + kSessionBytes;
  return (kFramingBytes + named->ByteSizeLong() + reserved) / named->slots_size() + 1;
}

}  // namespace shardkeep
