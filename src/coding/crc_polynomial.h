// Arithmetic modulo the polynomial of CRC-64/XZ. A value is a polynomial over GF(2) with x^0 in the
// highest bit, as the CRC has it.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

namespace shardkeep::crc {

inline constexpr uint64_t kModulus = 0xC96C5795D7870F42;
inline constexpr uint64_t kOne = uint64_t{1} << 63;

constexpr uint64_t multiply(uint64_t a, uint64_t b) {
  uint64_t product = 0;
  for (; a != 0; a <<= 1) {
    product ^= b * (a >> 63);
    b = (b >> 1) ^ (kModulus * (b & 1));
  }
  return product;
}

// Entry i is x^(2^i).
inline constexpr auto kSquares = [] {
  std::array<uint64_t, 64> squares{kOne >> 1};
  for (size_t i = 1; i < squares.size(); ++i) squares[i] = multiply(squares[i - 1], squares[i - 1]);
  return squares;
}();

// Multiplies by x^bits, which advances a checksum over that many zero bits.
constexpr uint64_t shift(uint64_t value, uint64_t bits) {
  for (; bits != 0; bits &= bits - 1) value = multiply(value, kSquares[std::countr_zero(bits)]);
  return value;
}

}  // namespace shardkeep::crc
