// Tells the workers which of their sockets have bytes.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <memory>

namespace shardkeep::net {

// Any number of threads may use it at once.
class Poller {
 public:
  // What `next` gives after `wake`. No socket may have this key.
  static constexpr uint64_t kWoken = 0;
  using Keys = boost::container::static_vector<uint64_t, 64>;

  // Null if the process is out of descriptors.
  static std::unique_ptr<Poller> open();
  Poller(const Poller&) = delete;
  ~Poller();

  // `next` gives `key` once, when the socket is readable. Returns false if the system refuses.
  [[nodiscard]] bool expect(int socket, uint64_t key) const;
  void remove(int socket) const;
  // Calls that come before `next` has given kWoken count as one.
  void wake() const;
  Keys next(bool may_sleep) const;

 private:
  Poller();

  const int epoll_;
  const int bell_;
};

}  // namespace shardkeep::net
