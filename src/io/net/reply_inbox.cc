#include "io/net/reply_inbox.h"

namespace shardkeep::net {
namespace {

size_t size_if_large(const CallBuffers& buffers) {
  const size_t bytes = buffers.receive_bytes();
  return bytes >= kMinSharedJobBytes ? bytes : 0;
}

}  // namespace

void ReplyInbox::expect(uint64_t call_id, CallBuffers buffers) {
  if (buffers.receive_buffer.empty()) return;
  const std::lock_guard lock(mutex_);
  large_bytes_ += size_if_large(buffers);
  expected_.emplace_hint(expected_.end(), call_id, std::move(buffers));
}

bool ReplyInbox::try_to_abandon(uint64_t call_id) {
  const std::lock_guard lock(mutex_);
  const auto found = expected_.find(call_id);
  if (found != expected_.end() && &found->second == landing_) return false;
  erase(call_id);
  return true;
}

void ReplyInbox::abandon(uint64_t call_id, FrameReader& reader) {
  if (try_to_abandon(call_id)) return;
  reader.skip_rest_of_payload();
  const std::lock_guard lock(mutex_);
  landing_ = nullptr;
  erase(call_id);
}

void ReplyInbox::erase(uint64_t call_id) {
  if (const auto call = expected_.extract(call_id)) {
    large_bytes_ -= size_if_large(call.mapped());
  }
}

std::optional<ReplyInbox::Arrival> ReplyInbox::take() {
  const std::lock_guard lock(mutex_);
  if (arrivals_.empty()) return std::nullopt;
  std::optional first = std::move(arrivals_.front());
  arrivals_.pop_front();
  return first;
}

bool ReplyInbox::on_header(FrameReader& reader) {
  const ByteView header = reader.header();
  if (!reply_.ParseFromArray(header.data(), static_cast<int>(header.size()))) return false;
  const size_t bytes = reader.prefix().payload_bytes;
  if (reply_.status() != wire::Reply::OK || bytes == 0) return true;
  const std::lock_guard lock(mutex_);
  const auto found = expected_.find(reader.prefix().call_id);
  if (found == expected_.end() || found->second.receive_bytes() != bytes) return true;
  landing_ = &found->second;
  // The function stays here, so that what it has captured is destroyed on the loop's thread.
  reader.receive_into(landing_->receive_buffer, landing_->further_buffers,
                      [&show = landing_->on_received](ByteView part) {
                        if (show) show(part);
                      });
  return true;
}

void ReplyInbox::on_frame_end(const FramePrefix& prefix, Time arrived) {
  reply_.set_arrived_ns(stamp_of(arrived));
  const std::lock_guard lock(mutex_);
  // A second reply to the same call must not change bytes that have been checksummed.
  CallBuffers* landed = std::exchange(landing_, nullptr);
  if (landed != nullptr) {
    large_bytes_ -= size_if_large(*landed);
    landed->receive_buffer = {};
    landed->further_buffers = {};
  }
  arrivals_.push_back({prefix, std::move(reply_), landed != nullptr});
}

size_t ReplyInbox::bytes_for_a_worker() const {
  const std::lock_guard lock(mutex_);
  return arrivals_.size() < kTurnFrames ? large_bytes_ : 0;
}

}  // namespace shardkeep::net
