// Writes and reads the fixed layouts of lean handshakes and of our own certificates.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace shardkeep {

// The bytes that these pairs of hexadecimal digits stand for. Each pair but the last is followed by
// a space.
template <size_t Letters>
consteval auto bytes_in(const char (&text)[Letters]) {
  const auto value = [](char digit) { return digit <= '9' ? digit - '0' : digit - 'a' + 10; };
  static_assert(Letters % 3 == 0);
  std::array<std::byte, Letters / 3> bytes{};
  for (size_t i = 0; i < bytes.size(); ++i)
    bytes[i] = static_cast<std::byte>(value(text[3 * i]) * 16 + value(text[3 * i + 1]));
  return bytes;
}

inline ByteView bytes_of(std::string_view text) { return std::as_bytes(std::span(text)); }

using ByteString = std::vector<std::byte>;

inline ByteString joined(std::initializer_list<ByteView> parts) {
  size_t bytes = 0;
  for (const ByteView part : parts) bytes += part.size();
  ByteString all(bytes);
  ByteSpan room = all;
  for (const ByteView part : parts)
    copy_bytes(part, std::exchange(room, room.subspan(part.size())));
  return all;
}

// The parts behind their size, which is big-endian and takes `width` bytes.
inline ByteString sized(size_t width, std::initializer_list<ByteView> parts) {
  ByteString all = joined(parts);
  for (size_t size = all.size(); width-- > 0; size >>= 8)
    all.insert(all.begin(), static_cast<std::byte>(size));
  return all;
}

// Takes fields from the front of some bytes. Once one is missing or wrong, all later ones are empty
// and `has_ended_well` is false, so it is enough to ask that at the end.
class Fields {
 public:
  explicit Fields(ByteView bytes) : rest_(bytes) {}

  ByteView rest() const { return rest_; }
  bool has_ended_well() const { return is_sound_ && rest_.empty(); }
  void demand(bool holds) {
    if (!holds) *this = Fields();
  }

  ByteView take(size_t bytes) {
    demand(bytes <= rest_.size());
    return is_sound_ ? std::exchange(rest_, rest_.subspan(bytes)).first(bytes) : ByteView();
  }
  template <typename Array>
  Array take() {
    Array field{};
    copy_bytes(take(field.size()), field);
    return field;
  }
  void expect(ByteView bytes) { demand(std::ranges::equal(take(bytes.size()), bytes)); }
  size_t number(size_t width) {
    size_t value = 0;
    for (const std::byte byte : take(width)) value = value << 8 | std::to_integer<size_t>(byte);
    return value;
  }
  ByteView take_sized(size_t width) { return take(number(width)); }

 private:
  Fields() : is_sound_(false) {}

  ByteView rest_;
  bool is_sound_ = true;
};

}  // namespace shardkeep
