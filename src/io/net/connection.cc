#include "io/net/connection.h"

#include <fmt/core.h>

#include <boost/asio/post.hpp>

namespace shardkeep::net {

Connection::Connection(boost::asio::io_context& io, Runtime& runtime, FrameKind incoming)
    : io_(io), runtime_(runtime), reader_(incoming) {}

void Connection::attach(std::unique_ptr<ByteStream> stream) {
  stream_ = std::move(stream);
  if (class_) set_class(*std::exchange(class_, std::nullopt));
  stream_->when_readable(later(&Connection::on_readable));
  schedule_write();
}

void Connection::close() {
  closed_ = true;
  stream_.reset();
  queue_ = {};
  reader_.skip_rest_of_payload();
}

void Connection::fail(const std::string& why) {
  if (closed_) return;
  const auto keep = shared_from_this();
  close();
  on_broken(why);
}

SendQueue::Ticket Connection::send(wire::Priority priority, Frame frame) {
  const auto ticket = queue_.push(priority, std::move(frame));
  schedule_write();
  return ticket;
}

// The kernel stamps packets by the wall clock, which may be set, so only their age is used.
Time Connection::arrival() const {
  const Time now = runtime_.clock.now();
  const auto stamp = stream_->last_arrival();
  return stamp ? now - std::clamp<Duration>(std::chrono::system_clock::now() - *stamp, 0s, 1s)
               : now;
}

void Connection::set_class(TrafficClass traffic) {
  if (std::exchange(class_, traffic) != traffic && stream_)
    stream_->set_dscp(kDefaultDscp[static_cast<size_t>(traffic)]);
}

void Connection::resume_reading() {
  if (!read_paused_ || !wants_frames()) return;
  read_paused_ = false;
  boost::asio::post(io_, later(&Connection::on_readable));
}

// A step runs only if the connection is still open, and keeps it in memory whatever the hooks do.
std::function<void()> Connection::later(void (Connection::*step)()) {
  return [weak = weak_from_this(), step] {
    const auto self = weak.lock();
    if (self && !self->closed_) ((*self).*step)();
  };
}

void Connection::on_readable() {
  // What the hooks send meanwhile leaves at once afterwards, without another turn of the loop.
  const bool write_is_ours = !std::exchange(write_scheduled_, true);
  read_for_a_turn();
  if (write_is_ours && !closed_) write_for_a_turn();
}

void Connection::read_for_a_turn() {
  size_t frames_left = kTurnFrames;
  const Time turn_ends = runtime_.clock.now() + kTurnTime;
  size_t bytes = 0;
  bool drained = false;
  while (deliver_buffered(frames_left, turn_ends)) {
    if (drained || bytes >= kTurnBytes) {
      stream_->when_readable(later(&Connection::on_readable));
      return;
    }
    auto room = reader_.room();
    const Transfer transfer = stream_->read({room.data(), room.size()});
    if (transfer.error != 0) return fail(stream_->describe(transfer.error));
    runtime_.counters.add("net.bytes_received", transfer.bytes);
    reader_.received(transfer.bytes);
    bytes += transfer.bytes;
    drained = transfer.bytes < size_of({room.data(), room.size()});
  }
}

// Returns true if it needs more bytes. Otherwise it has already scheduled the next step.
bool Connection::deliver_buffered(size_t& frames_left, Time turn_ends) {
  while (!closed_) {
    switch (reader_.next()) {
      case FrameReader::Event::kNeedsBytes:
        return true;
      case FrameReader::Event::kHeader:
        if (on_header(reader_.prefix(), reader_.header())) break;
        [[fallthrough]];
      case FrameReader::Event::kMalformed:
        reject_frame();
        return false;
      case FrameReader::Event::kFrameEnd:
        runtime_.counters.add("net.frames_received");
        on_frame_end(reader_.prefix());
        if (--frames_left > 0 && wants_frames() && runtime_.clock.now() < turn_ends) break;
        read_paused_ = true;
        resume_reading();
        return false;
    }
  }
  return false;
}

void Connection::reject_frame() {
  runtime_.counters.add("net.malformed_frames");
  const auto version = reader_.malformed_version();
  if (!version) return fail("it sent a malformed frame, or speaks another protocol");
  runtime_.counters.add("net.version_mismatches");
  // Sends an empty reply, which carries our version, so that the client can report the mismatch
  // too.
  if (reader_.kind() == FrameKind::kRequest && queue_.empty()) {
    queue_.push(wire::CONTROL, *make_frame(FrameKind::kReply, 0, wire::Reply(), {}));
    write_for_a_turn();
  }
  fail(
      fmt::format("it speaks version {} of shardkeep's protocol, and this program version {}; "
                  "use the same release on both",
                  *version, kWireVersion));
}

void Connection::schedule_write() {
  if (stream_ == nullptr || std::exchange(write_scheduled_, true)) return;
  boost::asio::post(io_, later(&Connection::write_for_a_turn));
}

void Connection::write_for_a_turn() {
  size_t bytes = 0;
  while (!queue_.empty() && bytes < kTurnBytes) {
    auto batch = queue_.next_batch();
    const Transfer transfer = stream_->write({batch.data(), batch.size()});
    if (transfer.error != 0) return fail(stream_->describe(transfer.error));
    runtime_.counters.add("net.bytes_sent", transfer.bytes);
    queue_.advance(transfer.bytes);
    bytes += transfer.bytes;
    if (transfer.bytes < size_of({batch.data(), batch.size()})) break;
  }
  write_scheduled_ = !queue_.empty();
  if (write_scheduled_) stream_->when_writable(later(&Connection::write_for_a_turn));
  resume_reading();
}

}  // namespace shardkeep::net
