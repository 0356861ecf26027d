// Splits an incoming stream of bytes into frames.
#pragma once

#include <sys/uio.h>

#include <boost/container/static_vector.hpp>
#include <functional>
#include <memory>

#include "io/net/frame.h"
#include "io/net/limits.h"

namespace shardkeep::net {

// Headers pass through a small buffer. Payloads are read from the socket straight into their
// destination, to avoid a copy.
class FrameReader {
 public:
  enum class Event : uint8_t {
    kNeedsBytes,  // Read into `room`, and report with `received`.
    kHeader,  // `prefix` and `header` are there. Unless `receive_into` is called, the payload is
              // skipped.
    kFrameEnd,
    kMalformed,
  };
  using Room = boost::container::static_vector<iovec, kBuffersPerRead + 1>;

  explicit FrameReader(FrameKind kind);

  Event next();
  void allow_headers_of(size_t bytes) { max_header_bytes_ = bytes; }

  Room room();
  void received(size_t bytes);

  bool is_between_frames() const { return !in_payload_ && begin_ == end_; }
  // What a long header has added to the buffer.
  size_t extra_bytes() const { return capacity_ - kReadAheadBytes; }
  FrameKind kind() const { return kind_; }
  const FramePrefix& prefix() const { return prefix_; }
  ByteView header() const { return header_; }  // Valid until the next call of `next`.
  std::optional<uint8_t> malformed_version() const {
    return in_payload_ ? std::nullopt : other_version(unread());
  }
  // `memory` and `further` must add up to exactly the payload's size. `received` calls
  // `on_received` as CallBuffers describes.
  void receive_into(ByteSpan memory, std::span<const ByteSpan> further = {},
                    std::function<void(ByteView)> on_received = {});
  void skip_rest_of_payload() { receive_into({}); }
  // How much of the payload has yet to be read into that memory.
  size_t awaited_bytes() const { return receive_buffer_.empty() ? 0 : payload_left_bytes_; }

 private:
  Event next_header();
  Event continue_payload();
  Event wait_for(size_t bytes);
  size_t land(size_t most_bytes);
  void show_landed();
  ByteView unread() const { return {buffer_.get() + begin_, end_ - begin_}; }

  FrameKind kind_;
  size_t max_header_bytes_ = kMaxHeaderBytes;
  std::unique_ptr<std::byte[]> buffer_;
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;

  FramePrefix prefix_;
  ByteView header_;
  bool in_payload_ = false;
  size_t payload_left_bytes_ = 0;
  ByteSpan receive_buffer_;  // These are for what is left of the payload.
  std::span<const ByteSpan> further_buffers_;
  std::function<void(ByteView)> on_received_;
  const std::byte* shown_until_ = nullptr;
};

}  // namespace shardkeep::net
