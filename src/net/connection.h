#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>
#include <string>

#include "base/runtime.h"
#include "net/frame_reader.h"
#include "net/send_queue.h"
#include "net/stream.h"

namespace shardkeep::net {

// Moves frames both ways over a stream, a fair share in each turn of the loop. What the frames mean
// is up to the calling end (caller.cc) and the serving end (listener.cc). Owned by a shared_ptr.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(boost::asio::io_context& io, Runtime& runtime, FrameKind incoming);
  virtual ~Connection() = default;

  // Frames that were sent before this have waited in the queue.
  void attach(std::unique_ptr<ByteStream> stream);
  // Closes the stream and drops the queue. No hook runs afterwards.
  void close();

 protected:
  // Says whether the header is well formed.
  virtual bool on_header(const FramePrefix& prefix, ByteView header) = 0;
  virtual void on_frame_end(const FramePrefix& prefix) = 0;
  virtual void on_broken(const std::string& why) = 0;
  // After it has said no, reading goes on at the next `resume_reading` or write that changes that.
  virtual bool wants_frames() const { return true; }

  // Frames sent in one turn of the loop leave together.
  SendQueue::Ticket send(wire::Priority priority, Frame frame);
  void resume_reading();
  void fail(const std::string& why);

  Runtime& runtime() { return runtime_; }
  FrameReader& reader() { return reader_; }
  SendQueue& queue() { return queue_; }
  const SendQueue& queue() const { return queue_; }
  bool closed() const { return closed_; }
  bool peer_is_node() const { return stream_ != nullptr && stream_->peer_is_node(); }

 private:
  std::function<void()> later(void (Connection::*step)());
  void on_readable();
  void read_for_a_turn();
  bool deliver_buffered(size_t& frames_left);
  void reject_frame();
  void write_for_a_turn();
  void schedule_write();

  boost::asio::io_context& io_;
  Runtime& runtime_;
  std::unique_ptr<ByteStream> stream_;
  FrameReader reader_;
  SendQueue queue_;
  bool closed_ = false;
  bool read_paused_ = false;
  bool write_scheduled_ = false;
};

}  // namespace shardkeep::net
