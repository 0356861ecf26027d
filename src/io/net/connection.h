// What the client's and the server's end of a connection have in common.
#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>
#include <string>

#include "base/runtime.h"
#include "io/net/frame_reader.h"
#include "io/net/send_queue.h"
#include "io/net/stream.h"
#include "wire/traffic_class.h"

namespace shardkeep::net {

// Reads and writes frames on a stream. It moves a bounded amount in each iteration of the event
// loop, so that one connection cannot starve the others. Subclasses (rpc_client.cc and
// rpc_server.cc) give the frames their meaning. It must be owned by a shared_ptr.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(boost::asio::io_context& io, Runtime& runtime, FrameKind incoming);
  virtual ~Connection() = default;

  // Starts using the stream. Frames that were sent earlier have been queued, and leave now.
  void attach(std::unique_ptr<ByteStream> stream);
  // Closes the stream and drops the queue. No hook runs afterwards.
  void close();

 protected:
  // Returns whether the header is well formed.
  virtual bool on_header(const FramePrefix& prefix, ByteView header) = 0;
  virtual void on_frame_end(const FramePrefix& prefix) = 0;
  virtual void on_broken(const std::string& why) = 0;
  // Reading pauses while this is false. It is checked again after each write, and by
  // `resume_reading`.
  virtual bool wants_frames() const { return true; }

  // Queues a frame. Frames that are queued in one iteration of the loop are written together.
  SendQueue::Ticket send(wire::Priority priority, Frame frame);
  void resume_reading();
  // When the bytes that are being parsed reached this host.
  Time arrival() const;
  // Marks what this connection sends as belonging to that class.
  void set_class(TrafficClass traffic);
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
  bool deliver_buffered(size_t& frames_left, Time turn_ends);
  void reject_frame();
  void write_for_a_turn();
  void schedule_write();

  boost::asio::io_context& io_;
  Runtime& runtime_;
  std::unique_ptr<ByteStream> stream_;
  FrameReader reader_;
  SendQueue queue_;
  std::optional<TrafficClass> class_;
  bool closed_ = false;
  bool read_paused_ = false;
  bool write_scheduled_ = false;
};

}  // namespace shardkeep::net
