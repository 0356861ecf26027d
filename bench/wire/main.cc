// Measures the transport alone, on loopback: one calling thread, and a thread for each server.
//   shardkeep-wirebench SERVERS REPLY_BYTES CALLS_IN_FLIGHT
#include <fmt/core.h>

#include <list>
#include <thread>
#include <vector>

#include "io/net/event_loop.h"

namespace shardkeep {
namespace {

constexpr Duration kRunTime = 3s;
constexpr size_t kMemoryBytes = 256 * kMiB;  // On each side: more than the caches hold.

// Hands out slices of its memory in turn.
class Memory {
 public:
  explicit Memory(size_t bytes) : bytes_(bytes) {}
  ByteSpan next(size_t size) {
    if (offset_ + size > bytes_.size()) offset_ = 0;
    return ByteSpan(bytes_).subspan(std::exchange(offset_, offset_ + size), size);
  }

 private:
  std::vector<std::byte> bytes_;
  size_t offset_ = 0;
};

class Source : public Service {
 public:
  explicit Source(size_t memory_bytes) : memory_(memory_bytes) {}
  ~Source() override { loop_.stop(); }

  Address address() const { return fmt::format("127.0.0.1:{}", listening_->port()); }
  Bytes receive_buffer_for(const wire::Request&, size_t) override { return {}; }
  void handle(const wire::Request& request, Bytes, Responder respond) override {
    respond({}, {memory_.next(request.get().length())});
  }

 private:
  Memory memory_;
  EventLoop loop_;
  std::unique_ptr<Listening> listening_ = *loop_.listen("127.0.0.1:0", *this);
  std::jthread thread_{[this] { loop_.run(); }};
};

void run(size_t servers, size_t reply_bytes, size_t in_flight) {
  std::list<Source> sources;
  std::vector<Address> addresses;
  while (addresses.size() < servers) {
    addresses.push_back(sources.emplace_back(kMemoryBytes / servers).address());
  }
  EventLoop loop;
  Memory receive_buffer(kMemoryBytes);
  wire::Request request;
  request.mutable_get()->set_length(reply_bytes);

  uint64_t replies = 0;
  std::vector<Pending> calls(in_flight);
  const std::function<void(size_t)> call = [&](size_t i) {
    calls[i] = loop.transport().call(addresses[i % servers], request,
                                     {.receive_buffer = receive_buffer.next(reply_bytes)},
                                     [&, i](const wire::Reply& reply) {
                                       if (reply.status() == wire::Reply::OK) ++replies;
                                       call(i);
                                     });
  };
  for (size_t i = 0; i < in_flight; ++i) call(i);
  const Pending end = loop.runtime().clock.after(kRunTime, [&] { loop.stop(); });
  loop.run();

  const double rate = replies / std::chrono::duration<double>(kRunTime).count();
  fmt::print("{:.0f} calls/s, {:.1f} Gbit/s\n", rate, rate * reply_bytes * 8 / 1e9);
}

}  // namespace
}  // namespace shardkeep

int main(int argc, char** argv) {
  if (argc != 4) {
    fmt::print(stderr, "usage: {} SERVERS REPLY_BYTES CALLS_IN_FLIGHT\n", argv[0]);
    return 2;
  }
  shardkeep::run(std::stoul(argv[1]), std::stoul(argv[2]), std::stoul(argv[3]));
}
