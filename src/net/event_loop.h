// One thread's worth of real sockets and timers: the Runtime and the Transport of a real process.
#pragma once

#include <functional>
#include <memory>

#include "base/runtime.h"
#include "shardkeep/result.h"
#include "wire/transport.h"

namespace boost::asio {
class io_context;
}

namespace shardkeep {

// Only `post` and `stop` may be called from another thread. Every Pending that came from the loop
// must be destroyed before it.
class EventLoop {
 public:
  EventLoop();
  ~EventLoop();

  Runtime& runtime();
  Transport& transport();
  boost::asio::io_context& io();

  // Serves requests at `address` until the Pending is destroyed.
  Result<Pending> listen(const Address& address, Service& service);

  void run();  // Until `stop`.
  void stop();
  void post(std::function<void()> work);  // Runs on the loop's thread, in the order of posting.

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace shardkeep
