// What the client's and the server's end of a connection have in common.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <list>
#include <memory>
#include <string>

#include "base/runtime.h"
#include "io/net/frame_reader.h"
#include "io/net/send_queue.h"
#include "io/net/stream.h"
#include "io/net/worker_pool.h"

namespace shardkeep::net {

// Reads and writes frames on a stream. It moves a bounded amount in each iteration of the event
// loop, so that one connection cannot starve the others. Subclasses (rpc_client.cc and
// rpc_server.cc) give the frames their meaning. It must be owned by a shared_ptr.
//
// Each write of the stream is a job for the executor, so the cipher and the copying may run on
// another thread. While large payloads are due and the loop is busy, the reader is lent to the
// workers. They wait for the socket themselves, and go on from frame to frame for as long as
// `bytes_for_a_worker` allows. All else happens on the loop's thread.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(boost::asio::io_context& io, Runtime& runtime, WorkerPool* workers,
             FrameKind incoming);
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
  // These three run on the thread that has the reader. The first says how many bytes of large
  // payloads can be read without the loop. Once that is 0, a worker begins no further frame.
  virtual size_t bytes_for_a_worker() = 0;
  // Returns whether the header is well formed.
  virtual bool on_header(const FramePrefix& prefix, ByteView header) = 0;
  virtual void on_frame_end(const FramePrefix& prefix) = 0;
  // Runs on the loop's thread, as all below do, once frames have ended.
  virtual void after_frames() {}
  // The reader is about to wait for more bytes.
  virtual void on_read() {}
  virtual void on_broken(const std::string& why) = 0;
  // The stream's handshake has ended with kDialAgain. The queue stays for the next `attach`.
  virtual void dial_again() {}
  // Reading pauses while this is false. It is checked again after each write, and by
  // `resume_reading`.
  virtual bool wants_frames() const { return true; }
  // Some of the queue may have left.
  virtual void on_written() {}

  // Whether its steps give way to all other events, and how they wait for their turn.
  virtual bool waits_for_turns() const { return is_background_; }
  virtual Pending await_turn(std::function<void()> step) {
    return runtime_.clock.when_idle(std::move(step));
  }

  // Queues a frame. Frames that are queued in one iteration of the loop are written together.
  SendQueue::Ticket send(wire::Priority priority, Frame frame);
  // Runs `work`, and writes what that sends without another iteration of the loop.
  void send_at_once(const std::function<void()>& work);
  // After this, the connection no longer touches that frame's payload.
  void withdraw(SendQueue::Ticket ticket);
  // After this, no other thread uses the reader until the loop's next turn.
  void take_back_reader();
  void resume_reading();
  // When the bytes that are being parsed reached this host.
  Time arrival() const;
  // Marks the packets that are sent from now on. The stream must be attached.
  void set_dscp(uint8_t mark) { stream_->set_dscp(mark); }
  ByteStream* stream() { return stream_.get(); }  // Null until it is attached, and once closed.
  // The turns of a background connection are idle tasks, so they give way to all other events.
  void set_background(bool is_background) { is_background_ = is_background; }
  void fail(const std::string& why);
  // The errno of the write or read that has failed, or 0.
  int stream_error() const { return write_error_ != 0 ? write_error_ : read_error_; }

  Runtime& runtime() { return runtime_; }
  FrameReader& reader() { return reader_; }
  const SendQueue& queue() const { return queue_; }
  bool closed() const { return closed_; }
  bool met_another_version() const { return met_another_version_; }
  bool peer_is_node() const { return stream_ != nullptr && stream_->peer_is_node(); }

 private:
  std::function<void()> later(void (Connection::*step)());
  void run_in_turn(void (Connection::*step)());
  void on_readable();
  void read_for_a_turn();
  bool deliver_buffered(size_t& frames_left, Time turn_ends);
  size_t read_once();
  bool parse_a_frame();
  void count_received();
  bool lend_reader();
  Watcher::Progress read_on_a_worker();
  void on_worker_report(bool has_ended);
  void reject_frame();

  bool has_output() const;
  void write_for_a_turn();
  void schedule_write();
  bool write_batch();
  void settle_write();
  void continue_after_write();

  boost::asio::io_context& io_;
  Runtime& runtime_;
  WorkerPool* const workers_;  // May be null.
  std::unique_ptr<ByteStream> stream_;
  FrameReader reader_;
  SendQueue queue_;
  std::list<Pending> waiting_steps_;
  bool is_background_ = false;
  bool closed_ = false;
  bool met_another_version_ = false;
  bool read_paused_ = false;
  bool write_scheduled_ = false;
  bool waits_for_room_ = false;

  // What the last write found. The stream must be waited for before it is tried again.
  bool is_full_ = false;
  int write_error_ = 0;
  bool read_deferred_ = false;  // Until the write has ended.

  // The thread that reads tells the loop through these.
  std::atomic<Time> last_read_ = Time::min();
  std::atomic<size_t> uncounted_bytes_ = 0;
  std::atomic<size_t> uncounted_frames_ = 0;

  // While `watch_` is set, its steps have the reader and these.
  bool is_drained_ = false;
  uint64_t read_bytes_ = 0;
  uint64_t read_bytes_when_lent_ = 0;
  bool is_malformed_ = false;
  int read_error_ = 0;
  std::optional<std::chrono::system_clock::time_point> last_stamp_;
  std::unique_ptr<Executor> watch_;

  // While `write_` is set, its job has the stream, the queue's batch, and these.
  SendQueue::Pieces pieces_;
  std::optional<Transfer> written_;
  Pending write_;
};

}  // namespace shardkeep::net
