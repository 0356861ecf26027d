#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <span>

namespace shardkeep {

using ByteView = std::span<const std::byte>;
using ByteSpan = std::span<std::byte>;

inline constexpr size_t kKiB = 1024;
inline constexpr size_t kMiB = 1024 * kKiB;

// To the start of `to`. GCC 12's std::ranges::copy moves constant bytes one at a time.
inline void copy_bytes(ByteView from, ByteSpan to) {
  std::copy(from.begin(), from.end(), to.begin());
}

// Bytes together with a share in whatever keeps them valid: a pooled buffer, or a cell of an arena.
struct Bytes {
  ByteSpan span;
  std::shared_ptr<void> owner;

  size_t size() const { return span.size(); }
  Bytes slice(size_t offset, size_t length) const { return {span.subspan(offset, length), owner}; }
};

// Recycles buffers, because the first touch of fresh memory costs far more than coding it. Buffers
// may outlive the pool, and be dropped on any thread.
class BufferPool {
 public:
  explicit BufferPool(size_t max_idle_bytes = 128 * kMiB);

  Bytes take(size_t size);  // Uninitialised.
  Bytes copy(ByteView bytes);

 private:
  struct Shelves;
  std::shared_ptr<Shelves> shelves_;
};

}  // namespace shardkeep
