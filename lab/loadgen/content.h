// What blocks hold. A content id stands for one write: the size and every byte follow from it, so
// any process can check any block without having been told about it (docs/testing/history.md).
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace shardkeep::load {

using ContentId = uint64_t;

inline constexpr size_t kMinContentBytes = sizeof(ContentId);
inline constexpr uint32_t kMaxWriters = 1 << 15;

// Hands out ids that no other writer of the run does.
class ContentIds {
 public:
  explicit ContentIds(uint32_t writer) : writer_(writer) {}
  ContentId next(size_t bytes);

 private:
  uint64_t writer_;
  uint64_t count_ = 0;
};

size_t size_of(ContentId id);

// `block` has size_of(id) bytes.
void fill(ContentId id, std::span<std::byte> block);

// The id that `block` is an exact copy of, or 0.
ContentId identify(std::span<const std::byte> block);

}  // namespace shardkeep::load
