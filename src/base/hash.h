// Hash functions that give the same result on every node, whatever its compiler or standard
// library. They are too weak for checksums: see coding/checksum.h for those.
#pragma once

#include <cstdint>
#include <string_view>

namespace shardkeep {

// Combines two numbers with the finaliser of SplitMix64.
constexpr uint64_t mix(uint64_t a, uint64_t b) {
  uint64_t x = a + (b + 1) * 0x9e3779b97f4a7c15;
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

constexpr uint64_t hash_of(std::string_view text) {
  uint64_t hash = 0;
  for (const char c : text) hash = mix(hash, static_cast<unsigned char>(c));
  return hash;
}

}  // namespace shardkeep
