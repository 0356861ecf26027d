#include "io/net/connection.h"

#include <fmt/core.h>

#include <boost/asio/post.hpp>

namespace shardkeep::net {

Connection::Connection(boost::asio::io_context& io, Runtime& runtime, FrameKind incoming)
    : io_(io), runtime_(runtime), reader_(incoming) {}

void Connection::attach(std::unique_ptr<ByteStream> stream) {
  stream_ = std::move(stream);
  stream_->when_readable(later(&Connection::on_readable));
  schedule_write();
}

void Connection::close() {
  closed_ = true;
  transfer_ = nullptr;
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

void Connection::withdraw(SendQueue::Ticket ticket) {
  if (direction_ == Direction::kOut && queue_.is_batched(ticket)) take_back_transfer();
  queue_.withdraw(ticket, runtime_.buffers);
}

void Connection::skip_rest_of_payload() {
  if (direction_ == Direction::kIn) take_back_transfer();
  reader_.skip_rest_of_payload();
}

// The kernel stamps packets by the wall clock, which may be set, so only their age is used.
Time Connection::arrival() const {
  const Time now = runtime_.clock.now();
  const auto stamp = stream_->last_arrival();
  return stamp ? now - std::clamp<Duration>(std::chrono::system_clock::now() - *stamp, 0s, 1s)
               : now;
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
    if (!self || self->closed_) return;
    self->is_background_ ? self->run_when_idle(step) : ((*self).*step)();
  };
}

void Connection::run_when_idle(void (Connection::*step)()) {
  const auto place = idle_steps_.emplace(idle_steps_.end());
  *place = runtime_.clock.when_idle([this, place, step] {
    const auto keep = shared_from_this();
    idle_steps_.erase(place);
    if (!closed_) (this->*step)();
  });
}

void Connection::on_readable() {
  read_deferred_ = transfer_ != nullptr;
  if (read_deferred_) return;
  send_at_once([this] { read_for_a_turn(); });
}

void Connection::send_at_once(const std::function<void()>& work) {
  const bool write_is_ours = !std::exchange(write_scheduled_, true);
  work();
  if (!write_is_ours || closed_) return;
  write_for_a_turn();
}

void Connection::read_for_a_turn() {
  size_t frames_left = kTurnFrames;
  const Time turn_ends = runtime_.clock.now() + kTurnTime;
  size_t bytes = 0;
  while (deliver_buffered(frames_left, turn_ends)) {
    if (error_ != 0) return fail(stream_->describe(error_));
    if (std::exchange(is_drained_, false) || bytes >= kTurnBytes) {
      stream_->when_readable(later(&Connection::on_readable));
      return;
    }
    const auto room = reader_.room();
    pieces_.assign(room.begin(), room.end());
    bytes += size_of({room.data(), room.size()});
    read_deferred_ = !transfer(Direction::kIn, reader_.awaited_bytes(), [this] {
      outcome_ = stream_->read({pieces_.data(), pieces_.size()});
      reader_.received(outcome_->bytes);
    });
    if (read_deferred_) return;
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

bool Connection::has_output() const {
  return stream_->holds_output() || (!queue_.empty() && stream_->takes_bytes());
}

void Connection::write_for_a_turn() {
  write_deferred_ = transfer_ != nullptr;
  if (write_deferred_) return;
  if (std::exchange(waits_for_room_, false)) queue_.note_full_socket();
  for (size_t bytes = 0; has_output() && !is_full_ && error_ == 0 && bytes < kTurnBytes;) {
    pieces_ = stream_->takes_bytes() ? queue_.next_batch() : SendQueue::Pieces();
    const size_t batch_bytes = size_of({pieces_.data(), pieces_.size()});
    bytes += batch_bytes;
    write_deferred_ = !transfer(Direction::kOut, batch_bytes, [this] {
      queue_.restamp_batch(runtime_.clock.now());
      outcome_ = stream_->write({pieces_.data(), pieces_.size()});
    });
    if (write_deferred_) return;
  }
  if (error_ != 0) return fail(stream_->describe(error_));
  waits_for_room_ = std::exchange(is_full_, false);
  write_scheduled_ = has_output();
  if (write_scheduled_) stream_->when_writable(later(&Connection::write_for_a_turn));
  resume_reading();
  on_written();
}

// Returns whether the transfer has ended already.
bool Connection::transfer(Direction direction, size_t bytes, std::function<void()> work) {
  direction_ = direction;
  transfer_ = runtime_.executor.run(bytes, std::move(work), [this] {
    const auto keep = shared_from_this();
    settle_transfer();
    continue_after_transfer();
  });
  if (transfer_) return false;
  settle_transfer();
  return true;
}

// There is no outcome if the job was taken back before it began.
void Connection::settle_transfer() {
  transfer_ = nullptr;
  const auto outcome = std::exchange(outcome_, std::nullopt);
  if (!outcome) return;
  if (error_ == 0) error_ = outcome->error;
  const bool is_short = outcome->bytes < size_of({pieces_.data(), pieces_.size()});
  if (direction_ == Direction::kIn) {
    runtime_.counters.add("net.bytes_received", outcome->bytes);
    is_drained_ = is_short;
    const auto stamp = stream_->last_arrival();
    if (std::exchange(last_stamp_, stamp) != stamp || outcome->bytes > 0) {
      last_read_ = runtime_.clock.now();
    }
  } else {
    runtime_.counters.add("net.bytes_sent", outcome->bytes);
    queue_.advance(outcome->bytes);
    is_full_ = is_short || stream_->holds_output();
  }
}

void Connection::take_back_transfer() {
  if (!transfer_) return;
  settle_transfer();
  boost::asio::post(io_, later(&Connection::continue_after_transfer));
}

// The other direction goes first, so that neither starves.
void Connection::continue_after_transfer() {
  if (direction_ == Direction::kOut && read_deferred_) on_readable();
  if (!closed_ && write_deferred_) write_for_a_turn();
  if (!closed_ && read_deferred_) on_readable();
}

}  // namespace shardkeep::net
