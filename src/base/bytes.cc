#include "base/bytes.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>
#include <mutex>
#include <vector>

namespace shardkeep {
namespace {

// Below this the allocator recycles memory well enough by itself.
constexpr size_t kSmallestPooledBytes = 16 * kKiB;
constexpr size_t kMaxIdleBytes = 128 * kMiB;

struct Free {
  void operator()(std::byte* data) const { std::free(data); }
};
using Buffer = std::unique_ptr<std::byte, Free>;

}  // namespace

struct BufferPool::FreeLists {
  Buffer take(size_t size, size_t capacity) {
    const std::lock_guard lock(mutex);
    auto& free_list = by_size[std::countr_zero(capacity)];
    if (free_list.empty()) {
      Buffer fresh(static_cast<std::byte*>(allocate(size, capacity)));
      if (fresh == nullptr) throw std::bad_alloc();
      return fresh;
    }
    Buffer buffer = std::move(free_list.back());
    free_list.pop_back();
    room_bytes += capacity;
    return buffer;
  }

  void give_back(Buffer buffer, size_t capacity) {
    const std::lock_guard lock(mutex);
    if (capacity > room_bytes) return;
    room_bytes -= capacity;
    by_size[std::countr_zero(capacity)].push_back(std::move(buffer));
  }

  Allocate allocate = nullptr;
  std::mutex mutex;
  size_t room_bytes = kMaxIdleBytes;
  std::array<std::vector<Buffer>, 64> by_size;
};

BufferPool::BufferPool(Allocate allocate) : free_lists_(std::make_shared<FreeLists>()) {
  free_lists_->allocate = allocate;
}

Bytes BufferPool::take(size_t size) {
  if (size < kSmallestPooledBytes) {
    auto buffer = std::make_shared_for_overwrite<std::byte[]>(size);
    return {{buffer.get(), size}, buffer};
  }
  const size_t capacity = std::bit_ceil(size);
  std::shared_ptr<std::byte> buffer(free_lists_->take(size, capacity).release(),
                                    [free_lists = free_lists_, capacity](std::byte* data) {
                                      free_lists->give_back(Buffer(data), capacity);
                                    });
  return {{buffer.get(), size}, buffer};
}

Bytes BufferPool::copy(ByteView bytes) {
  Bytes result = take(bytes.size());
  copy_bytes(bytes, result.span);
  return result;
}

}  // namespace shardkeep
