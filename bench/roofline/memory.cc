#include "memory.h"

#include <sys/mman.h>

#include <cstring>
#include <stdexcept>

namespace shardkeep::bench {

ByteSpan fresh_memory(size_t bytes) {
  void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::runtime_error("not enough memory: try a smaller session");
  return {static_cast<std::byte*>(start), bytes};
}

ByteSpan used_memory(size_t bytes) {
  const ByteSpan memory = fresh_memory(bytes);
  madvise(memory.data(), bytes, MADV_HUGEPAGE);
  std::memset(memory.data(), 1, bytes);
  return memory;
}

}  // namespace shardkeep::bench
