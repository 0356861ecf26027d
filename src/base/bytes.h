// Views of bytes, buffers with shared ownership, and a pool that recycles large buffers.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdlib>
#include <memory>
#include <span>

namespace shardkeep {

using ByteView = std::span<const std::byte>;
using ByteSpan = std::span<std::byte>;

inline constexpr size_t kKiB = 1024;
inline constexpr size_t kMiB = 1024 * kKiB;

// Copies `from` to the start of `to`. It avoids std::ranges::copy, which in GCC 12 moves constant
// bytes one at a time.
inline void copy_bytes(ByteView from, ByteSpan to) {
  std::copy(from.begin(), from.end(), to.begin());
}

// A span of bytes, and shared ownership of the memory behind it. That is a pooled buffer or a range
// of an arena.
struct Bytes {
  ByteSpan span;
  std::shared_ptr<void> owner;

  size_t size() const { return span.size(); }
  Bytes slice(size_t offset, size_t length) const { return {span.subspan(offset, length), owner}; }
};

// Recycles buffers, because the page faults of fresh memory cost far more than erasure coding it.
// Buffers may outlive the pool, and may be released on any thread.
class BufferPool {
 public:
  // Gives `capacity` bytes that std::free releases, or null. At first only `size` of them are used.
  using Allocate = void* (*)(size_t size, size_t capacity);
  explicit BufferPool(Allocate allocate = [](size_t, size_t capacity) {
    return std::malloc(capacity);
  });

  Bytes take(size_t size);  // The contents are uninitialised.
  Bytes copy(ByteView bytes);

 private:
  struct FreeLists;
  std::shared_ptr<FreeLists> free_lists_;
};

}  // namespace shardkeep
