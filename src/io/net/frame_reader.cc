#include "io/net/frame_reader.h"

#include <algorithm>
#include <cstring>

namespace shardkeep::net {
namespace {

// A node has thousands of connections, and reads one at a time. So a reader has a buffer only while
// it is in the middle of a frame, and the next one finds it here, still in the processor's cache.
thread_local std::unique_ptr<std::byte[]> spare_buffer;

}  // namespace

FrameReader::FrameReader(FrameKind kind) : kind_(kind), capacity_(kReadAheadBytes) {}

FrameReader::Event FrameReader::next() { return in_payload_ ? continue_payload() : next_header(); }

FrameReader::Event FrameReader::next_header() {
  if (unread().size() < kPrefixBytes) return wait_for(kPrefixBytes);
  const auto prefix = parse_prefix(kind_, unread().first<kPrefixBytes>());
  if (!prefix || prefix->header_bytes > max_header_bytes_) return Event::kMalformed;
  const size_t head_bytes = kPrefixBytes + prefix->header_bytes;
  if (unread().size() < head_bytes) return wait_for(head_bytes);

  prefix_ = *prefix;
  header_ = unread().subspan(kPrefixBytes, prefix_.header_bytes);
  begin_ += head_bytes;
  in_payload_ = true;
  payload_left_bytes_ = prefix_.payload_bytes;
  return Event::kHeader;
}

FrameReader::Event FrameReader::continue_payload() {
  const size_t bytes = std::min(unread().size(), payload_left_bytes_);
  for (ByteView rest = unread().first(bytes); !rest.empty() && !receive_buffer_.empty();) {
    std::memcpy(receive_buffer_.data(), rest.data(), std::min(rest.size(), receive_buffer_.size()));
    rest = rest.subspan(land(rest.size()));
  }
  begin_ += bytes;
  payload_left_bytes_ -= bytes;
  if (payload_left_bytes_ > 0) return wait_for(0);
  in_payload_ = false;
  return Event::kFrameEnd;
}

// Moves what is unread to the front of a buffer that holds `bytes`. Only a long header needs more
// than the usual buffer, and only until it has been read.
FrameReader::Event FrameReader::wait_for(size_t bytes) {
  const ByteView kept = unread();
  const size_t capacity = std::max(bytes, kReadAheadBytes);
  if (capacity != capacity_) {
    auto resized = std::make_unique_for_overwrite<std::byte[]>(capacity);
    std::memcpy(resized.get(), kept.data(), kept.size());
    buffer_ = std::move(resized);
    capacity_ = capacity;
  } else if (begin_ > 0) {
    std::memmove(buffer_.get(), kept.data(), kept.size());
  }
  begin_ = 0;
  end_ = kept.size();
  if (buffer_ && end_ == 0 && !in_payload_) spare_buffer = std::move(buffer_);
  return Event::kNeedsBytes;
}

void FrameReader::receive_into(ByteSpan memory, std::span<const ByteSpan> further,
                               std::function<void(ByteView)> on_received) {
  receive_buffer_ = memory;
  further_buffers_ = further;
  on_received_ = std::move(on_received);
  shown_until_ = memory.data();
}

FrameReader::Room FrameReader::room() {
  if (!buffer_) buffer_ = std::move(spare_buffer);
  if (!buffer_) buffer_ = std::make_unique_for_overwrite<std::byte[]>(kReadAheadBytes);
  Room room;
  if (!receive_buffer_.empty()) room.push_back({receive_buffer_.data(), receive_buffer_.size()});
  for (const ByteSpan buffer : further_buffers_) {
    if (room.size() == kBuffersPerRead) return room;
    room.push_back({buffer.data(), buffer.size()});
  }
  const bool is_skipping = in_payload_ && receive_buffer_.empty();
  const bool follows_large = prefix_.payload_bytes > kReadAheadBytes && end_ == 0 && !is_skipping;
  room.push_back(
      {buffer_.get() + end_, follows_large ? kReadAheadAfterLargeBytes : capacity_ - end_});
  return room;
}

void FrameReader::received(size_t bytes) {
  while (bytes > 0 && !receive_buffer_.empty()) {
    const size_t landed_bytes = land(bytes);
    payload_left_bytes_ -= landed_bytes;
    bytes -= landed_bytes;
    show_landed();
  }
  end_ += bytes;
}

// Returns how many of those bytes the present buffer has taken.
size_t FrameReader::land(size_t most_bytes) {
  const size_t bytes = std::min(most_bytes, receive_buffer_.size());
  receive_buffer_ = receive_buffer_.subspan(bytes);
  if (!receive_buffer_.empty() || further_buffers_.empty()) return bytes;
  show_landed();
  receive_buffer_ = further_buffers_.front();
  further_buffers_ = further_buffers_.subspan(1);
  shown_until_ = receive_buffer_.data();
  return bytes;
}

void FrameReader::show_landed() {
  if (!on_received_ || shown_until_ == receive_buffer_.data()) return;
  on_received_(ByteView(shown_until_, receive_buffer_.data() - shown_until_));
  shown_until_ = receive_buffer_.data();
}

}  // namespace shardkeep::net
