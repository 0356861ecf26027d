#include "app/client/fresh_memory.h"

#include <sys/mman.h>

#include <memory>

namespace shardkeep {

void FreshMemory::will_fill(ByteSpan place) {
  if (place.data() == run_.data() + run_.size()) {
    run_ = {run_.data(), run_.size() + place.size()};
  } else {
    advise();
    run_ = place;
  }
}

void FreshMemory::advise() const {
  constexpr size_t kHugePageBytes = 2 * kMiB;
  void* start = run_.data();
  size_t bytes = run_.size();
  if (std::align(kHugePageBytes, kHugePageBytes, start, bytes) == nullptr) return;
  const ByteSpan pages(static_cast<std::byte*>(start), bytes - bytes % kHugePageBytes);
  // A buffer that has served for less is fresh at its end.
  unsigned char is_resident = 0;
  if (mincore(pages.last(kHugePageBytes).data(), 1, &is_resident) == 0 && (is_resident & 1) == 0) {
    madvise(pages.data(), pages.size(), MADV_HUGEPAGE);
  }
}

}  // namespace shardkeep
