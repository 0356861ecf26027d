// An event loop for one thread, with real sockets and timers. It provides the Runtime and the
// Transport of a real process.
#pragma once

#include <functional>
#include <memory>

#include "base/runtime.h"
#include "io/net/authenticator.h"
#include "io/net/connection_limits.h"
#include "io/net/credentials.h"
#include "io/net/mapped_file.h"
#include "io/net/scheduler.h"
#include "io/net/thread_limits.h"
#include "shardkeep/result.h"
#include "wire/transport.h"

namespace boost::asio {
class io_context;
}

namespace shardkeep {

class Listening : public Operation {
 public:
  virtual uint16_t port() const = 0;
};

struct LoopOptions {
  net::ConnectionLimits connections = net::limits_of_client();
  net::ThreadLimits threads;
  DscpMarks dscp = kDefaultDscp;
  // Whether large buffers get huge pages. The first touch of one stops the thread until all of it
  // is cleared, which has taken 6 ms in a virtual machine. A node cannot afford that.
  bool has_huge_buffers = true;
  // Whether `longest_turn` is measured. That takes a system call for most events of a quiet loop.
  bool measures_turns = true;
};

// Only `post` and `stop` may be called from another thread. Every Pending that came from the loop
// must be destroyed before it.
class EventLoop {
 public:
  explicit EventLoop(Credentials credentials = {}, LoopOptions options = {});
  ~EventLoop();

  Runtime& runtime();
  Transport& transport();
  // Open connections present it before their next request, and later ones from the start.
  void set_token(std::string token);
  boost::asio::io_context& io();
  net::Scheduler& scheduler();
  // The most processor time that one event has taken in the last minute or two.
  Duration longest_turn() const;

  // Serves requests at `address` until the result is destroyed. Port 0 takes any free port.
  Result<std::unique_ptr<Listening>> listen(const Address& address, Service& service,
                                            net::MappedFile mapped = {});
  // The same over TLS, with a separate service for each connection. `authenticator` must outlive
  // the result.
  Result<std::unique_ptr<Listening>> listen(const Address& address, Authenticator& authenticator);

  void run();  // Runs until `stop`, even if that was called first. It may be called again.
  void stop();
  // Waits for one event or turn, and runs it. Returns false once the loop has been stopped.
  bool run_one();
  void post(std::function<void()> work);  // Runs on the loop's thread, in the order of posting.

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace shardkeep
