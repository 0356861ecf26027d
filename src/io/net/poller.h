// Where worker threads sleep until a socket has bytes for one of them, or until one is woken.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

namespace shardkeep::net {

// Any number of threads may use it at once. Each event goes to one of them: the one that has slept
// for the shortest time, so threads that are not needed stay asleep.
class Poller {
 public:
  // What `next` gives after `wake_one`. No socket may have this key.
  static constexpr uint64_t kWoken = 0;

  // Null if the process is out of descriptors.
  static std::unique_ptr<Poller> open();
  Poller(const Poller&) = delete;
  ~Poller();

  // `next` gives `key` once, when the socket is readable. Returns false if the system refuses.
  [[nodiscard]] bool expect(int socket, uint64_t key) const;
  void forget(int socket) const;
  // Calls that come before `next` has given kWoken count as one.
  void wake_one() const;
  std::optional<uint64_t> next(bool may_sleep) const;

 private:
  Poller();

  const int epoll_;
  const int bell_;
};

}  // namespace shardkeep::net
