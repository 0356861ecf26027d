// The format of a frame, which is one request or reply on a connection. Numbers are little-endian.
//
//   'S' 'K' version kind | header size: 4 | payload size: 4 | call id: 8 | header | payload
//
// The header is a wire::Request or a wire::Reply. A reply repeats the call id of its request.
#pragma once

#include <google/protobuf/message_lite.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/runtime.h"
#include "wire/version.h"

namespace shardkeep::net {

inline constexpr size_t kPrefixBytes = 20;

// No call has this id. A reply that carries it asks the client to start no more calls on the
// connection, and to close it when those that are open have ended, as HTTP/2's GOAWAY does.
inline constexpr uint64_t kGoAwayId = UINT64_MAX;

enum class FrameKind : uint8_t { kRequest = 1, kReply = 2 };

struct FramePrefix {
  uint32_t header_bytes = 0;
  uint32_t payload_bytes = 0;
  uint64_t call_id = 0;
};

struct Frame {
  std::string head;  // The prefix and the header.
  ByteView payload;
  std::shared_ptr<void> payload_owner;  // Empty while the payload is the caller's own memory.
  bool is_stamped = false;              // The head ends with `reply_stamps`.

  size_t size() const { return head.size() + payload.size(); }
};

// Returns nothing if the header or the payload is too large. The fields that are serialized in
// `more` are added to the header's, which spares a copy of it.
std::optional<Frame> make_frame(FrameKind kind, uint64_t call_id,
                                const google::protobuf::MessageLite& header, ByteView payload,
                                std::string_view more = {});

// The serialized time stamps of a reply. They have a fixed size, so that `restamp` can change
// `sent_ns` in a frame that ends with them.
using ReplyStamps = std::array<char, 22>;
ReplyStamps reply_stamps(Time request_arrived, Time sent);
void restamp(Frame& reply, Time sent);

// Returns nothing unless the bytes start a frame of this kind, of our version and of a permitted
// size.
std::optional<FramePrefix> parse_prefix(FrameKind kind,
                                        std::span<const std::byte, kPrefixBytes> bytes);

// If the bytes start a frame of another version, returns that version. The first three bytes mean
// the same in all versions.
std::optional<uint8_t> other_version(ByteView bytes);

}  // namespace shardkeep::net
