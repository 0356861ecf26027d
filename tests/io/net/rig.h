// One loop with a server on loopback, and a plain socket for playing a peer by hand.
#pragma once

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <deque>
#include <optional>
#include <vector>

#include "io/net/event_loop.h"
#include "io/net/frame.h"
#include "tests/io/net/eager_threads.h"

namespace shardkeep::net {

inline std::vector<std::byte> pattern(size_t size, uint64_t seed = 1) {
  std::vector<std::byte> bytes(size);
  Random random(seed);
  for (auto& byte : bytes) byte = static_cast<std::byte>(random.next());
  return bytes;
}

inline wire::Request numbered(uint32_t number, wire::Priority priority = wire::PACED) {
  wire::Request request;
  request.set_priority(priority);
  request.mutable_get()->set_number(number);
  return request;
}

// Answers with the request's payload, and with its number in `free_bytes`.
struct Echo : Service {
  Bytes receive_buffer_for(const wire::Request&, size_t size) override {
    return has_room ? pool.take(size) : Bytes{};
  }
  void handle(const wire::Request& request, Bytes payload, Responder respond) override {
    seen.push_back(request.get().number());
    if (holds) return held.push_back(std::move(respond));
    wire::Reply reply;
    reply.set_free_bytes(request.get().number());
    reply.set_detail(request.lookup().session());
    respond(reply, std::move(payload));
  }

  BufferPool pool;
  bool has_room = true;
  bool holds = false;
  std::vector<uint32_t> seen;
  std::vector<Responder> held;
};

class PlainSocket {
 public:
  explicit PlainSocket(int descriptor = socket(AF_INET, SOCK_STREAM, 0)) : fd_(descriptor) {}
  PlainSocket(const PlainSocket&) = delete;
  ~PlainSocket() { close(fd_); }

  void connect_to(uint16_t port) const {
    const sockaddr_in to = loopback(port);
    ASSERT_EQ(connect(fd_, reinterpret_cast<const sockaddr*>(&to), sizeof to), 0);
  }
  // The port refuses connections until it listens, and nobody else can take it.
  uint16_t bind_anywhere() const {
    sockaddr_in at = loopback(0);
    socklen_t size = sizeof at;
    EXPECT_EQ(bind(fd_, reinterpret_cast<sockaddr*>(&at), size), 0);
    getsockname(fd_, reinterpret_cast<sockaddr*>(&at), &size);
    return ntohs(at.sin_port);
  }
  void listen(int backlog) const { ::listen(fd_, backlog); }
  uint16_t listen_anywhere(int backlog) const {
    const uint16_t port = bind_anywhere();
    listen(backlog);
    return port;
  }
  int take_caller() const { return accept(fd_, nullptr, nullptr); }
  bool readable() const {
    pollfd event{fd_, POLLIN};
    return poll(&event, 1, 0) == 1;
  }
  // How much of it the kernel took without blocking.
  size_t offer(std::string_view bytes) const {
    return std::max<ssize_t>(0, send(fd_, bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT));
  }
  // What has arrived so far.
  std::string take() const {
    std::string bytes(kMiB, '\0');
    bytes.resize(std::max<ssize_t>(0, recv(fd_, bytes.data(), bytes.size(), MSG_DONTWAIT)));
    return bytes;
  }
  // From now on the kernel drops every packet for this socket, as if its host had no power.
  // None has so high a time to live. A socket filter would do too, but on some kernels needs root.
  void fall_silent() const {
    const int least_ttl = 255;
    ASSERT_EQ(setsockopt(fd_, IPPROTO_IP, IP_MINTTL, &least_ttl, sizeof least_ttl), 0);
  }
  bool was_closed() const {
    char byte = 0;
    return readable() && recv(fd_, &byte, 1, 0) <= 0;
  }

 private:
  static sockaddr_in loopback(uint16_t port) {
    return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  }
  int fd_;
};

inline Address at_port(uint16_t port) { return "127.0.0.1:" + std::to_string(port); }

inline std::string flatten(const Frame& frame) {
  return frame.head +
         std::string(reinterpret_cast<const char*>(frame.payload.data()), frame.payload.size());
}

class Rig : public testing::Test {
 protected:
  explicit Rig(LoopOptions options = {}, Credentials credentials = {})
      : loop(std::move(credentials), options) {}

  struct Call {
    Pending pending;
    std::optional<wire::Reply> reply;
  };

  Call& start(const Address& to, const wire::Request& request, CallBuffers buffers = {}) {
    Call& call = calls.emplace_back();
    call.pending = loop.transport().call(to, request, buffers,
                                         [&call](wire::Reply& reply) { call.reply = reply; });
    return call;
  }
  wire::Reply await(Call& call) {
    run_until([&] { return call.reply.has_value(); });
    return call.reply.value();
  }
  wire::Reply ask(const wire::Request& request, CallBuffers buffers = {}) {
    return await(start(address, request, buffers));
  }
  void expect_exact_echoes_amid_cancellations(const Address& to) {
    Random random(5);
    const auto source = pattern(2 * kMiB);
    std::deque<std::vector<std::byte>> payloads;
    std::deque<std::vector<std::byte>> receive_buffers;
    for (uint32_t i = 0; i < 1500; ++i) {
      const size_t size = random.below(size_t{2} << random.below(20));
      payloads.emplace_back(source.begin() + i, source.begin() + i + static_cast<long>(size));
      start(to, numbered(i, wire::Priority(random.below(9))),
            {payloads.back(), receive_buffers.emplace_back(size)});
      for (auto turns = random.below(3); turns > 0; --turns) run_one();
      const size_t victim = i - random.below(std::min(i + 1, 20U));
      if (random.below(2) == 0 && !calls[victim].reply) {
        calls[victim].pending.reset();
        payloads[victim] = std::vector<std::byte>();  // Freed, for the sanitizer to guard.
        receive_buffers[victim] = std::vector<std::byte>();
      }
    }
    for (uint32_t i = 0; i < calls.size(); ++i) {
      if (calls[i].pending == nullptr) continue;
      ASSERT_EQ(await(calls[i]).free_bytes(), i);
      ASSERT_TRUE(receive_buffers[i] == payloads[i]);
    }
  }
  void run_until(const std::function<bool()>& done) {
    for (const Time end = now() + 60s; !done(); run_one()) ASSERT_LT(now(), end);
  }
  void run_for(Duration time) {
    for (const Time end = now() + time; now() < end;) run_one();
  }
  void run_one() {
    loop.io().restart();
    const Pending wake_up = loop.runtime().clock.after(1ms, [] {});
    loop.run_one();
  }
  Time now() { return loop.runtime().clock.now(); }
  uint64_t count(std::string_view name) {
    loop.runtime().counters.add(name, 0);
    return loop.runtime().counters.values().at(name);
  }

  EventLoop loop;
  Echo echo;
  std::unique_ptr<Listening> listening = *loop.listen("127.0.0.1:0", echo);
  Address address = at_port(listening->port());
  std::deque<Call> calls;
};

}  // namespace shardkeep::net
