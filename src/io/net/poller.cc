#include "io/net/poller.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <array>
#include <cerrno>

namespace shardkeep::net {

Poller::Poller()
    : epoll_(epoll_create1(EPOLL_CLOEXEC)), bell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

Poller::~Poller() {
  if (epoll_ >= 0) close(epoll_);
  if (bell_ >= 0) close(bell_);
}

// The bell is edge-triggered, so it rings at each write and need never be read.
std::unique_ptr<Poller> Poller::open() {
  std::unique_ptr<Poller> poller(new Poller);
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = kWoken}};
  if (epoll_ctl(poller->epoll_, EPOLL_CTL_ADD, poller->bell_, &event) != 0) return nullptr;
  return poller;
}

bool Poller::expect(int socket, uint64_t key) const {
  epoll_event event{.events = EPOLLIN | EPOLLONESHOT, .data = {.u64 = key}};
  return epoll_ctl(epoll_, EPOLL_CTL_MOD, socket, &event) == 0 ||
         (errno == ENOENT && epoll_ctl(epoll_, EPOLL_CTL_ADD, socket, &event) == 0);
}

void Poller::remove(int socket) const { epoll_ctl(epoll_, EPOLL_CTL_DEL, socket, nullptr); }

void Poller::wake() const { eventfd_write(bell_, 1); }

Poller::Keys Poller::next(bool may_sleep) const {
  std::array<epoll_event, Keys::static_capacity> events{};
  const int count = epoll_wait(epoll_, events.data(), events.size(), may_sleep ? -1 : 0);
  Keys keys;
  for (int i = 0; i < count; ++i) keys.push_back(uint64_t{events[i].data.u64});
  return keys;
}

}  // namespace shardkeep::net
