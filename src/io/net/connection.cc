#include "io/net/connection.h"

#include <fmt/core.h>

#include <boost/asio/post.hpp>

namespace shardkeep::net {

Connection::Connection(boost::asio::io_context& io, Runtime& runtime, WorkerPool* workers,
                       FrameKind incoming)
    : io_(io), runtime_(runtime), workers_(workers), reader_(incoming) {}

void Connection::attach(std::unique_ptr<ByteStream> stream) {
  stream_ = std::move(stream);
  read_error_ = 0;
  stream_->when_readable(later(&Connection::on_readable));
  schedule_write();
}

void Connection::close() {
  closed_ = true;
  write_ = nullptr;
  watch_ = nullptr;
  count_received();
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
  if (write_ && queue_.is_batched(ticket)) {
    settle_write();
    boost::asio::post(io_, later(&Connection::continue_after_write));
  }
  queue_.withdraw(ticket, runtime_.buffers);
}

void Connection::take_back_reader() {
  if (!watch_) return;
  watch_ = nullptr;
  boost::asio::post(io_, later(&Connection::on_readable));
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
    self->waits_for_turns() ? self->run_in_turn(step) : ((*self).*step)();
  };
}

void Connection::run_in_turn(void (Connection::*step)()) {
  const auto place = waiting_steps_.emplace(waiting_steps_.end());
  *place = await_turn([this, place, step] {
    const auto keep = shared_from_this();
    waiting_steps_.erase(place);
    if (!closed_) (this->*step)();
  });
}

void Connection::on_readable() {
  read_deferred_ = write_ != nullptr;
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
  after_frames();  // Those that a worker has left.
  for (size_t bytes = 0; deliver_buffered(frames_left, turn_ends); bytes += read_once()) {
    if (read_error_ == kDialAgain) return dial_again();
    if (read_error_ != 0) return fail(stream_->describe(read_error_));
    if (lend_reader()) return;
    if (std::exchange(is_drained_, false) || bytes >= kTurnBytes) {
      return stream_->when_readable(later(&Connection::on_readable));
    }
  }
}

// Returns true if it needs more bytes. Otherwise it has already scheduled the next step.
bool Connection::deliver_buffered(size_t& frames_left, Time turn_ends) {
  count_received();
  while (!closed_ && parse_a_frame()) {
    runtime_.counters.add("net.frames_received");
    on_frame_end(reader_.prefix());
    after_frames();
    if (--frames_left > 0 && wants_frames() && runtime_.clock.now() < turn_ends) continue;
    read_paused_ = true;
    resume_reading();
    return false;
  }
  if (is_malformed_ && !closed_) reject_frame();
  if (!closed_) on_read();
  return !closed_;
}

size_t Connection::read_once() {
  auto room = reader_.room();
  const Transfer got = stream_->read({room.data(), room.size()});
  reader_.received(got.bytes);
  uncounted_bytes_ += got.bytes;
  read_bytes_ += got.bytes;
  read_error_ = got.error;
  is_drained_ = got.bytes < size_of({room.data(), room.size()});
  const auto stamp = stream_->last_arrival();
  if (std::exchange(last_stamp_, stamp) != stamp ||
      (got.bytes > 0 && read_bytes_ >= kPrefixBytes)) {
    last_read_ = runtime_.clock.now();
  }
  return got.bytes;
}

// Returns whether it has come to the end of one.
bool Connection::parse_a_frame() {
  using enum FrameReader::Event;
  while (!is_malformed_) {
    const FrameReader::Event event = reader_.next();
    if (event == kNeedsBytes || event == kFrameEnd) return event == kFrameEnd;
    is_malformed_ = event == kMalformed || !on_header(reader_.prefix(), reader_.header());
  }
  return false;
}

void Connection::count_received() {
  if (uncounted_bytes_ > 0)
    runtime_.counters.add("net.bytes_received", uncounted_bytes_.exchange(0));
  if (uncounted_frames_ > 0) {
    runtime_.counters.add("net.frames_received", uncounted_frames_.exchange(0));
  }
}

// Only a socket on which bytes have come since it was last lent: the handshakes stay on the loop,
// and a silent peer needs no worker. A background connection must keep to its turns.
bool Connection::lend_reader() {
  if (workers_ == nullptr || read_bytes_ == read_bytes_when_lent_ || is_background_) return false;
  if (!workers_->would_watch(bytes_for_a_worker())) return false;
  read_bytes_when_lent_ = read_bytes_;
  const bool waits = std::exchange(is_drained_, false) && !stream_->holds_input();
  watch_ = workers_->watch({.socket = stream_->lend_socket(),
                            .step = [this] { return read_on_a_worker(); },
                            .report = [this](bool has_ended) { on_worker_report(has_ended); }},
                           waits ? Watcher::Next::kWait : Watcher::Next::kRead);
  return true;
}

Watcher::Progress Connection::read_on_a_worker() {
  using enum Watcher::Next;
  bool has_news = false;
  for (size_t bytes = 0; bytes < kStepBytes;) {
    bytes += read_once();
    for (;; has_news = true) {
      // A caller whose replies have all come is about to ask for more, so its socket stays lent.
      const bool may_wait = reader_.kind() == FrameKind::kReply && reader_.is_between_frames();
      if (!may_wait && bytes_for_a_worker() == 0) return {kEnd, has_news};
      if (!parse_a_frame()) break;
      ++uncounted_frames_;
      on_frame_end(reader_.prefix());
    }
    if (is_malformed_ || read_error_ != 0) return {kEnd, has_news};
    if (std::exchange(is_drained_, false))
      return {stream_->holds_input() ? kRead : kWait, has_news};
  }
  return {kRead, has_news};
}

void Connection::on_worker_report(bool has_ended) {
  const auto keep = shared_from_this();
  if (has_ended || !workers_->would_watch(kMinSharedJobBytes)) {
    watch_ = nullptr;
    return on_readable();
  }
  count_received();
  after_frames();
}

void Connection::reject_frame() {
  runtime_.counters.add("net.malformed_frames");
  const auto version = reader_.malformed_version();
  if (!version) return fail("it sent a malformed frame, or speaks another protocol");
  runtime_.counters.add("net.version_mismatches");
  met_another_version_ = true;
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
  if (write_) return;
  if (std::exchange(waits_for_room_, false)) queue_.note_full_socket();
  for (size_t bytes = 0; has_output() && !is_full_ && write_error_ == 0 && bytes < kTurnBytes;) {
    pieces_ = stream_->takes_bytes() ? queue_.next_batch() : SendQueue::Pieces();
    bytes += size_of({pieces_.data(), pieces_.size()});
    if (!write_batch()) return;
  }
  if (write_error_ != 0) {
    watch_ = nullptr;
    return fail(stream_->describe(write_error_));
  }
  waits_for_room_ = std::exchange(is_full_, false);
  write_scheduled_ = has_output();
  if (write_scheduled_) stream_->when_writable(later(&Connection::write_for_a_turn));
  resume_reading();
  on_written();
}

// Returns whether the write has ended already.
bool Connection::write_batch() {
  const auto work = [this] {
    queue_.restamp_batch(runtime_.clock.now());
    written_ = stream_->write({pieces_.data(), pieces_.size()});
  };
  Executor& executor = watch_ ? *watch_ : runtime_.executor;
  write_ = executor.run(size_of({pieces_.data(), pieces_.size()}), work, [this] {
    const auto keep = shared_from_this();
    settle_write();
    continue_after_write();
  });
  if (write_) return false;
  settle_write();
  return true;
}

// Nothing was written if the job was taken back before it began.
void Connection::settle_write() {
  write_ = nullptr;
  const auto written = std::exchange(written_, std::nullopt);
  if (!written) return;
  write_error_ = written->error;
  runtime_.counters.add("net.bytes_sent", written->bytes);
  queue_.advance(written->bytes);
  is_full_ = written->bytes < size_of({pieces_.data(), pieces_.size()}) || stream_->holds_output();
}

// Reading goes first, so that it does not starve.
void Connection::continue_after_write() {
  if (read_deferred_) on_readable();
  if (!closed_) write_for_a_turn();
}

}  // namespace shardkeep::net
