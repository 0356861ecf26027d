// The bytes that `shardkeep bench` writes. They are computed from a key, so a read can be checked
// without keeping a copy. Every word depends on the key and on its offset, so the check notices
// bytes of another block, and fragments in the wrong order.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>

namespace shardkeep::cli {

// The multiplier is odd, so no two words of a block are equal.
inline uint64_t content_word(uint64_t key, size_t offset) {
  return key + offset * 0x9e3779b97f4a7c15;
}

inline void fill_content(uint64_t key, std::span<std::byte> block) {
  size_t at = 0;
  for (; at + sizeof(key) <= block.size(); at += sizeof(key)) {
    const uint64_t word = content_word(key, at);
    std::memcpy(&block[at], &word, sizeof(word));
  }
  const uint64_t last = content_word(key, at);
  std::ranges::copy(std::as_bytes(std::span(&last, 1)).first(block.size() - at),
                    block.subspan(at).begin());
}

inline bool has_content(uint64_t key, std::span<const std::byte> block) {
  uint64_t differences = 0;
  size_t at = 0;
  for (; at + sizeof(key) <= block.size(); at += sizeof(key)) {
    uint64_t word = 0;
    std::memcpy(&word, &block[at], sizeof(word));
    differences |= word ^ content_word(key, at);
  }
  const uint64_t last = content_word(key, at);
  return differences == 0 &&
         std::ranges::equal(std::as_bytes(std::span(&last, 1)).first(block.size() - at),
                            block.subspan(at));
}

}  // namespace shardkeep::cli
