#include "buffers.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <new>

namespace shardkeep::load {
namespace {

constexpr size_t kSmallestBytes = 4096;
constexpr size_t kHugePageBytes = size_t{2} << 20;

}  // namespace

BufferPool::BufferPool(size_t prefaulted_bytes) {
  if (prefaulted_bytes == 0) return;
  grow(prefaulted_bytes);
  std::memset(unused_.data(), 1, unused_.size());
}

BufferPool::~BufferPool() {
  for (auto mapping : mappings_) munmap(mapping.data(), mapping.size());
}

Buffer BufferPool::take(size_t bytes) {
  const size_t rounded = std::bit_ceil(std::max(bytes, kSmallestBytes));
  auto& free = free_by_log2_size_.at(std::countr_zero(rounded));
  std::lock_guard lock(mutex_);
  if (free.empty()) {
    if (unused_.size() < rounded) grow(rounded);
    free.push_back(unused_.data());
    unused_ = unused_.subspan(rounded);
  }
  auto* taken = new std::span<std::byte>(free.back(), bytes);
  free.pop_back();
  return Buffer(taken, [this, &free](std::span<std::byte>* returned) {
    std::lock_guard lock(mutex_);
    free.push_back(returned->data());
    delete returned;
  });
}

void BufferPool::grow(size_t bytes) {
  bytes = (bytes + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
  void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  madvise(start, bytes, MADV_HUGEPAGE);
  unused_ = mappings_.emplace_back(static_cast<std::byte*>(start), bytes);
}

}  // namespace shardkeep::load
