// Memory for blocks. The first touch of a page costs more than coding it, so memory is touched
// before the timed part and then reused.
#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

namespace shardkeep::load {

// Goes back to its pool with the last copy.
using Buffer = std::shared_ptr<std::span<std::byte>>;

// May be used from any thread, and must outlive its buffers.
class BufferPool {
 public:
  explicit BufferPool(size_t prefaulted_bytes);
  ~BufferPool();

  // Never waits: the pool grows when it is empty.
  Buffer take(size_t bytes);

 private:
  void grow(size_t bytes);

  std::mutex mutex_;
  std::vector<std::span<std::byte>> mappings_;
  std::span<std::byte> unused_;
  std::array<std::vector<std::byte*>, 32> free_by_log2_size_;
};

}  // namespace shardkeep::load
