// The floor under `tools/lab compare`: what single calls cost without TLS, if nothing is done but
// to exchange the messages that the protocol needs, and to code and checksum the bytes.
//
// As there, 16 callers have one call in flight each, to 20 nodes on loopback. Each is a thread.
#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/uio.h>

#include <atomic>
#include <ctime>
#include <numeric>
#include <thread>

#include "base/check.h"
#include "base/runtime.h"
#include "coding/checksum.h"
#include "coding/reed_solomon.h"
#include "memory.h"

namespace shardkeep::bench {
namespace {

constexpr int kNodes = 20;
constexpr int kCallers = 16;
constexpr int kSlots = 15;
constexpr size_t kArenaBytes = 64 * kMiB;
constexpr Duration kTrial = 1s;

struct Request {
  size_t sent_bytes = 0;
  size_t wanted_bytes = 0;
};

// A block's fragments are read from k nodes, or written to n, after which `votes` accept its mark.
struct Call {
  const char* name = "";
  int k = 1;
  int n = 0;
  int votes = 0;
};

void send_all(int socket, const Request& head, ByteView payload) {
  std::array parts{iovec{const_cast<Request*>(&head), sizeof head},
                   iovec{const_cast<std::byte*>(payload.data()), payload.size()}};
  check(std::cmp_equal(writev(socket, parts.data(), 2), sizeof head + payload.size()),
        "it is sent");
}

// Reads one message, whose payload must fit, with as few system calls as it arrives in.
Request receive(int socket, ByteSpan room) {
  Request head;
  std::array parts{iovec{&head, sizeof head}, iovec{room.data(), room.size()}};
  const ssize_t got = readv(socket, parts.data(), 2);
  check(std::cmp_greater_equal(got, sizeof head), "a head arrives whole");
  const ByteSpan rest = room.first(head.sent_bytes).subspan(got - sizeof head);
  check(rest.empty() || recv(socket, rest.data(), rest.size(), MSG_WAITALL) == std::ssize(rest),
        "the payload follows");
  checksum(room.first(head.sent_bytes));
  return head;
}

[[noreturn]] void serve(int callers, ByteSpan arena) {
  constexpr size_t kRoomBytes = 2 * kMiB;
  for (size_t at = 0;; at %= arena.size() - kRoomBytes) {
    epoll_event event{};
    if (epoll_wait(callers, &event, 1, -1) != 1) continue;
    const auto [sent_bytes, wanted_bytes] = receive(event.data.fd, arena.subspan(at, kRoomBytes));
    send_all(event.data.fd, {wanted_bytes}, arena.subspan(at, wanted_bytes));
    at += sent_bytes + wanted_bytes;
  }
}

// Returns the caller's end.
int connect_to(int node) {
  static const int listener = socket(AF_INET, SOCK_STREAM, 0);
  static sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* name = reinterpret_cast<sockaddr*>(&address);
  socklen_t length = sizeof address;
  check(address.sin_port != 0 || (bind(listener, name, length) == 0 && listen(listener, 1) == 0 &&
                                  getsockname(listener, name, &length) == 0),
        "loopback has a free port");
  const int caller = socket(AF_INET, SOCK_STREAM, 0);
  check(connect(caller, name, length) == 0, "it can be reached");
  epoll_event event{.events = EPOLLIN, .data = {.fd = accept(listener, nullptr, nullptr)}};
  for (const int on = 1; const int end : {caller, int{event.data.fd}}) {
    setsockopt(end, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    setsockopt(end, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  }
  check(epoll_ctl(node, EPOLL_CTL_ADD, event.data.fd, &event) == 0, "the node takes it");
  return caller;
}

void make(const Call& call, const std::vector<int>& slots, ByteSpan block, BufferPool& buffers) {
  const size_t size = block.size() / call.k;
  if (call.n == 0) {
    for (int slot = 0; slot < call.k; ++slot) send_all(slots[slot], {0, size}, {});
    for (int slot = 0; slot < call.k; ++slot)
      receive(slots[slot], block.subspan(slot * size, size));
    return;
  }
  Fragments fragments(block, call.k, buffers);
  std::vector<int> holders(call.n);
  std::iota(holders.begin(), holders.end(), 0);
  fragments.prepare(holders);
  for (const int slot : holders) send_all(slots[slot], {size}, fragments.of(slot));
  for (const int slot : holders) receive(slots[slot], {});
  for (int slot = 0; slot < call.votes; ++slot) send_all(slots[slot], {}, {});
  for (int slot = 0; slot < call.votes; ++slot) receive(slots[slot], {});
}

void measure(const Call& call, size_t block_bytes, const std::vector<std::vector<int>>& callers) {
  std::atomic<size_t> calls = 0;
  const Time end = Time::clock::now() + kTrial;
  const std::clock_t cpu_before = std::clock();
  std::vector<std::jthread> threads;
  for (const std::vector<int>& slots : callers) {
    threads.emplace_back([&] {
      std::vector<std::byte> block(block_bytes);
      for (BufferPool buffers; Time::clock::now() < end; ++calls) make(call, slots, block, buffers);
    });
  }
  threads.clear();
  const double gib = static_cast<double>(calls * block_bytes) / (1024 * kMiB);
  const double cpu_s = static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC;
  fmt::print("{:5} KiB  {:32}{:7.2f} GiB/s {:7.2f} CPU s/GiB\n", block_bytes / kKiB, call.name,
             gib / std::chrono::duration<double>(kTrial).count(), cpu_s / gib);
}

}  // namespace
}  // namespace shardkeep::bench

int main() {
  using namespace shardkeep;
  using namespace shardkeep::bench;
  std::vector<int> nodes(kNodes);
  for (int& node : nodes) {
    node = epoll_create1(0);
    std::thread(serve, node, used_memory(kArenaBytes)).detach();
  }
  std::vector<std::vector<int>> callers(kCallers);
  for (Random random(1); std::vector<int> & slots : callers) {
    std::ranges::shuffle(nodes, random.engine());
    for (int slot = 0; slot < kSlots; ++slot) slots.push_back(connect_to(nodes[slot]));
  }
  for (const size_t bytes : {64 * kKiB, 2 * kMiB}) {
    measure({"read from 8", 8}, bytes, callers);
    measure({"read one whole copy", 1}, bytes, callers);
    measure({"write to 10, then 15 votes", 8, 10, kSlots}, bytes, callers);
    measure({"write to 10, then 8 votes", 8, 10, 8}, bytes, callers);
    measure({"write to 10, without votes", 8, 10}, bytes, callers);
    measure({"write 4 whole copies", 1, 4}, bytes, callers);
  }
}
