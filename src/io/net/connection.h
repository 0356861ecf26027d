// What the client's and the server's end of a connection have in common.
#pragma once

#include <boost/asio/io_context.hpp>
#include <list>
#include <memory>
#include <string>

#include "base/runtime.h"
#include "io/net/frame_reader.h"
#include "io/net/send_queue.h"
#include "io/net/stream.h"

namespace shardkeep::net {

// Reads and writes frames on a stream. It moves a bounded amount in each iteration of the event
// loop, so that one connection cannot starve the others. Subclasses (rpc_client.cc and
// rpc_server.cc) give the frames their meaning. It must be owned by a shared_ptr.
//
// Each read or write of the stream is a job for the Runtime's executor, so the copying and the
// cipher may run on another thread. A connection has one such transfer at a time, and all else
// happens on the loop's thread.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(boost::asio::io_context& io, Runtime& runtime, FrameKind incoming);
  virtual ~Connection() = default;

  // Starts using the stream. Frames that were sent earlier have been queued, and leave now.
  void attach(std::unique_ptr<ByteStream> stream);
  // Closes the stream and drops the queue. No hook runs afterwards.
  void close();
  // Whether the handshakes are over, so that a frame would leave at once.
  bool is_established() const { return stream_ != nullptr && stream_->takes_bytes(); }
  // When it last read any bytes, even if they completed no frame and no record of TLS.
  Time last_read() const { return last_read_; }

 protected:
  // Returns whether the header is well formed.
  virtual bool on_header(const FramePrefix& prefix, ByteView header) = 0;
  virtual void on_frame_end(const FramePrefix& prefix) = 0;
  virtual void on_broken(const std::string& why) = 0;
  // Reading pauses while this is false. It is checked again after each write, and by
  // `resume_reading`.
  virtual bool wants_frames() const { return true; }
  // Some of the queue may have left.
  virtual void on_written() {}

  // Queues a frame. Frames that are queued in one iteration of the loop are written together.
  SendQueue::Ticket send(wire::Priority priority, Frame frame);
  // Runs `work`, and writes what that sends without another iteration of the loop.
  void send_at_once(const std::function<void()>& work);
  // After these, the connection no longer touches that frame's payload, or the memory into which it
  // was reading one.
  void withdraw(SendQueue::Ticket ticket);
  void skip_rest_of_payload();
  void resume_reading();
  // When the bytes that are being parsed reached this host.
  Time arrival() const;
  // Marks the packets that are sent from now on. The stream must be attached.
  void set_dscp(uint8_t mark) { stream_->set_dscp(mark); }
  void probe_often(bool on) { stream_->probe_often(on); }
  // The turns of a background connection are idle tasks, so they give way to all other events.
  void set_background(bool is_background) { is_background_ = is_background; }
  void fail(const std::string& why);

  Runtime& runtime() { return runtime_; }
  FrameReader& reader() { return reader_; }
  const SendQueue& queue() const { return queue_; }
  bool closed() const { return closed_; }
  bool peer_is_node() const { return stream_ != nullptr && stream_->peer_is_node(); }

 private:
  enum class Direction : uint8_t { kIn, kOut };

  std::function<void()> later(void (Connection::*step)());
  void run_when_idle(void (Connection::*step)());
  void on_readable();
  void read_for_a_turn();
  bool deliver_buffered(size_t& frames_left, Time turn_ends);
  void reject_frame();
  bool has_output() const;
  void write_for_a_turn();
  void schedule_write();

  bool transfer(Direction direction, size_t bytes, std::function<void()> work);
  void settle_transfer();
  void take_back_transfer();
  void continue_after_transfer();

  boost::asio::io_context& io_;
  Runtime& runtime_;
  std::unique_ptr<ByteStream> stream_;
  FrameReader reader_;
  SendQueue queue_;
  std::list<Pending> idle_steps_;
  bool is_background_ = false;
  bool closed_ = false;
  bool read_paused_ = false;
  bool write_scheduled_ = false;
  bool waits_for_room_ = false;

  // What the last transfers found. The stream must be waited for before it is tried again.
  bool is_drained_ = false;
  bool is_full_ = false;
  int error_ = 0;
  Time last_read_ = Time::min();
  std::optional<std::chrono::system_clock::time_point> last_stamp_;
  // These steps wait for the end of the transfer.
  bool read_deferred_ = false;
  bool write_deferred_ = false;

  // While `transfer_` is set, its job has the stream, the outcome, and the reader or the batch.
  Direction direction_ = Direction::kIn;
  SendQueue::Pieces pieces_;
  std::optional<Transfer> outcome_;
  Pending transfer_;
};

}  // namespace shardkeep::net
