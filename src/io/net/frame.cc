#include "io/net/frame.h"

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>

#include "io/net/limits.h"
#include "wire/transport.h"

namespace shardkeep::net {
namespace {

std::array<uint8_t, 4> magic_of(FrameKind kind) {
  return {'S', 'K', kWireVersion, static_cast<uint8_t>(kind)};
}

// Writes a field of a protobuf, whose tag takes two bytes and whose value is padded to nine.
constexpr size_t kStampBytes = sizeof(ReplyStamps) / 2;
void write_stamp(int field, Time time, char* to) {
  const auto write_varint = [&to](uint64_t value, size_t bytes) {
    for (; bytes > 0; --bytes, value >>= 7) {
      *to++ = static_cast<char>((value & 0x7f) | (bytes > 1 ? 0x80 : 0));
    }
  };
  write_varint(field << 3, 2);
  write_varint(stamp_of(time), kStampBytes - 2);
}

}  // namespace

ReplyStamps reply_stamps(Time request_arrived, Time sent) {
  ReplyStamps stamps;
  write_stamp(wire::Reply::kRequestArrivedNsFieldNumber, request_arrived, stamps.data());
  write_stamp(wire::Reply::kSentNsFieldNumber, sent, &stamps[kStampBytes]);
  return stamps;
}

void restamp(Frame& reply, Time sent) {
  write_stamp(wire::Reply::kSentNsFieldNumber, sent, &reply.head[reply.head.size() - kStampBytes]);
}

std::optional<Frame> make_frame(FrameKind kind, uint64_t call_id,
                                const google::protobuf::MessageLite& header, ByteView payload,
                                std::string_view more) {
  const size_t header_bytes = header.ByteSizeLong() + more.size();
  if (header_bytes > kMaxHeaderBytes || payload.size() > kMaxPayloadBytes) return std::nullopt;

  Frame frame{.head = std::string(kPrefixBytes + header_bytes, '\0'), .payload = payload};
  auto* out = reinterpret_cast<uint8_t*>(frame.head.data());
  std::ranges::copy(magic_of(kind), out);
  boost::endian::store_little_u32(out + 4, header_bytes);
  boost::endian::store_little_u32(out + 8, payload.size());
  boost::endian::store_little_u64(out + 12, call_id);
  uint8_t* end = header.SerializeWithCachedSizesToArray(out + kPrefixBytes);
  std::ranges::copy(more, end);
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
