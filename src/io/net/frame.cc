#include "io/net/frame.h"

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>

#include "io/net/limits.h"

namespace shardkeep::net {
namespace {

std::array<uint8_t, 4> magic_of(FrameKind kind) {
  return {'S', 'K', kWireVersion, static_cast<uint8_t>(kind)};
}

}  // namespace

std::optional<Frame> make_frame(FrameKind kind, uint64_t call_id,
                                const google::protobuf::MessageLite& header, ByteView payload,
                                const google::protobuf::MessageLite* more) {
  const size_t header_bytes = header.ByteSizeLong() + (more ? more->ByteSizeLong() : 0);
  if (header_bytes > kMaxHeaderBytes || payload.size() > kMaxPayloadBytes) return std::nullopt;

  Frame frame{.head = std::string(kPrefixBytes + header_bytes, '\0'), .payload = payload};
  auto* out = reinterpret_cast<uint8_t*>(frame.head.data());
  std::ranges::copy(magic_of(kind), out);
  boost::endian::store_little_u32(out + 4, header_bytes);
  boost::endian::store_little_u32(out + 8, payload.size());
  boost::endian::store_little_u64(out + 12, call_id);
  uint8_t* end = header.SerializeWithCachedSizesToArray(out + kPrefixBytes);
  if (more) more->SerializeWithCachedSizesToArray(end);
  return frame;
}

std::optional<FramePrefix> parse_prefix(FrameKind kind,
                                        std::span<const std::byte, kPrefixBytes> bytes) {
  const auto* in = reinterpret_cast<const uint8_t*>(bytes.data());
  if (!std::ranges::equal(std::span(in, 4), magic_of(kind))) return std::nullopt;
  const FramePrefix prefix{.header_bytes = boost::endian::load_little_u32(in + 4),
                           .payload_bytes = boost::endian::load_little_u32(in + 8),
                           .call_id = boost::endian::load_little_u64(in + 12)};
  if (prefix.header_bytes > kMaxHeaderBytes || prefix.payload_bytes > kMaxPayloadBytes) {
    return std::nullopt;
  }
  return prefix;
}

std::optional<uint8_t> other_version(ByteView bytes) {
  const auto* in = reinterpret_cast<const uint8_t*>(bytes.data());
  if (bytes.size() < 3 || in[0] != 'S' || in[1] != 'K' || in[2] == kWireVersion)
    return std::nullopt;
  return in[2];
}

}  // namespace shardkeep::net
