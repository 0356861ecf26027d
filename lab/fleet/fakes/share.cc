// In place of src/core/manifests/share.cc. Some sixty nodes cache each manifest, which is little to
// each of them, and 60 GB to a process that is the whole fleet.
#include "core/manifests/share.h"

#include <array>
#include <mutex>

namespace shardkeep {

std::shared_ptr<const wire::Manifest> share(const wire::Manifest& manifest, Revision changed_at) {
  struct Place {
    std::mutex mutex;
    Revision changed_at = 0;
    std::weak_ptr<const wire::Manifest> manifest;
  };
  static std::array<Place, 1 << 20> places;

  Place& place = places[(manifest.id() + changed_at) % places.size()];
  const std::lock_guard lock(place.mutex);
  auto shared = place.changed_at == changed_at ? place.manifest.lock() : nullptr;
  if (!shared || shared->name() != manifest.name())
    place.manifest = shared = std::make_shared<const wire::Manifest>(manifest);
  place.changed_at = changed_at;
  return shared;
}

}  // namespace shardkeep
