#include "base/bytes.h"

#include <algorithm>
#include <array>
#include <bit>
#include <mutex>
#include <vector>

namespace shardkeep {
namespace {

// Below this the allocator recycles memory well enough by itself.
constexpr size_t kSmallestPooledBytes = 16 * kKiB;

using Buffer = std::unique_ptr<std::byte[]>;

}  // namespace

struct BufferPool::FreeLists {
  Buffer take(size_t capacity) {
    const std::lock_guard lock(mutex);
    auto& free_list = by_size[std::countr_zero(capacity)];
    if (free_list.empty()) return Buffer(new std::byte[capacity]);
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

  std::mutex mutex;
  size_t room_bytes = 0;
  std::array<std::vector<Buffer>, 64> by_size;
};

BufferPool::BufferPool(size_t max_idle_bytes) : free_lists_(std::make_shared<FreeLists>()) {
  free_lists_->room_bytes = max_idle_bytes;
}

Bytes BufferPool::take(size_t size) {
  if (size < kSmallestPooledBytes) {
    auto buffer = std::make_shared_for_overwrite<std::byte[]>(size);
    return {{buffer.get(), size}, buffer};
  }
  const size_t capacity = std::bit_ceil(size);
  std::shared_ptr<std::byte> buffer(free_lists_->take(capacity).release(),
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
