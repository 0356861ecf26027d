// shardkeep-bare: moves a storm's bytes over bare TCP, as a yardstick for the resumes.
//   shardkeep-bare CONGESTION_CONTROL
// Each line of its input is one connection, on which a receiver dials, asks, and gets its bytes:
//   SENDER_IP SENDER_NAMESPACE RECEIVER_NAMESPACE DUE_NS BYTES
// A namespace is a path, or "-" for this one. For each line it prints the nanoseconds from when it
// was due until its last byte. Each end has a thread, which is ready before the clock starts.
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <barrier>
#include <bit>
#include <chrono>
#include <cstring>
#include <functional>
#include <iostream>
#include <string>
#include <thread>
#include <vector>

#include "sockets.h"

namespace shardkeep::bare {
namespace {

using Clock = std::chrono::steady_clock;

// With eight connections for a session, its bytes go through more memory than a cache holds.
constexpr size_t kMostLandingBytes = size_t{32} << 20;
constexpr size_t kMostFileBytes = size_t{256} << 20;
constexpr size_t kHugePageBytes = size_t{2} << 20;
constexpr int kReceiveBufferBytes = 8 << 20;
constexpr int kTcpRtoMinUs = 45;  // Linux 6.15 has it, and our headers may not.
// From when all threads are ready until the start, so that each sleeps on a timer of its own.
constexpr std::chrono::milliseconds kLead{100};

struct Flow {
  std::string sender_ip;
  std::string sender_namespace;
  std::string receiver_namespace;
  int64_t due_ns = 0;
  size_t bytes = 0;
  sockaddr_in address{};
  std::chrono::nanoseconds taken{};
};

void enter(const std::string& path) {
  if (path == "-") return;
  const int file = checked(open(path.c_str(), O_RDONLY), "open");
  checked(setns(file, CLONE_NEWNET), "setns");
  close(file);
}

// Threads of short flows get the cores first, or they would wait for those of long ones. This needs
// root, and without it all stay equal.
void prioritize(const Flow& flow) {
  const int doublings = static_cast<int>(std::bit_width(flow.bytes >> 18));
  setpriority(PRIO_PROCESS, gettid(), std::min(PRIO_MIN + 4 * doublings, 0));
}

std::span<std::byte> touched_memory(size_t bytes) {
  void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  if (bytes >= kHugePageBytes) madvise(start, bytes, MADV_HUGEPAGE);
  std::memset(start, 1, bytes);
  return {static_cast<std::byte*>(start), bytes};
}

// Sockets and memory are left for the process's end to free, and threads wait for the last one, so
// that no clean-up takes a core from a flow that is still running.
class Replay {
 public:
  Replay(std::string congestion_control, std::span<Flow> flows)
      : congestion_control_(std::move(congestion_control)),
        flows_(flows),
        all_threads_(2 * std::ssize(flows), [this] { start_ = Clock::now() + kLead; }) {
    for (const Flow& flow : flows) file_bytes_ = std::min(file_bytes_ + flow.bytes, kMostFileBytes);
    file_ = make_file(file_bytes_);
  }

  void run() {
    std::vector<std::jthread> threads;
    size_t offset = 0;
    for (Flow& flow : flows_) {
      threads.emplace_back([this, &flow, offset] { send(flow, offset); });
      threads.emplace_back([this, &flow] { receive(flow); });
      offset += flow.bytes;
    }
  }

 private:
  // At least as good as src/io/net/tcp.cc, so that the store gets no credit for better options.
  int tuned_socket() const {
    const int socket = open_socket();
    const auto set = [socket](int level, int option, int value) {
      setsockopt(socket, level, option, &value, sizeof value);
    };
    setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, congestion_control_.data(),
               congestion_control_.size());
    set(IPPROTO_TCP, TCP_NODELAY, 1);
    set(IPPROTO_TCP, TCP_DEFER_ACCEPT, 1);
    set(IPPROTO_TCP, kTcpRtoMinUs, 10'000);
    for (const int mark : {kReceiveBufferBytes, 1}) set(SOL_SOCKET, SO_RCVLOWAT, mark);
    return socket;
  }

  void send(Flow& flow, size_t offset) {
    enter(flow.sender_namespace);
    const int listener = tuned_socket();
    flow.address = listen_on(listener, {inet_addr(flow.sender_ip.c_str())});
    prioritize(flow);
    all_threads_.arrive_and_wait();
    const int connection = checked(accept(listener, nullptr, nullptr), "accept");
    std::byte request{};
    receive_all(connection, {&request, 1});
    for (size_t sent = 0; sent < flow.bytes;) {
      const size_t from = (offset + sent) % file_bytes_;
      const size_t bytes = std::min(flow.bytes - sent, file_bytes_ - from);
      send_range(connection, file_, static_cast<off_t>(from), static_cast<off_t>(from + bytes));
      sent += bytes;
    }
    all_threads_.arrive_and_wait();
  }

  void receive(Flow& flow) {
    enter(flow.receiver_namespace);
    const auto memory = touched_memory(std::clamp<size_t>(flow.bytes, 1, kMostLandingBytes));
    const int connection = tuned_socket();
    prioritize(flow);
    all_threads_.arrive_and_wait();
    const Clock::time_point due = start_ + std::chrono::nanoseconds(flow.due_ns);
    std::this_thread::sleep_until(due);
    connect_to(connection, flow.address);
    checked(write(connection, "g", 1), "write");
    for (size_t received = 0; received < flow.bytes; received += memory.size()) {
      receive_all(connection, memory.first(std::min(flow.bytes - received, memory.size())));
    }
    flow.taken = Clock::now() - due;
    all_threads_.arrive_and_wait();
  }

  const std::string congestion_control_;
  const std::span<Flow> flows_;
  std::barrier<std::function<void()>> all_threads_;
  Clock::time_point start_;
  size_t file_bytes_ = 0;
  int file_ = -1;
};

}  // namespace
}  // namespace shardkeep::bare

int main(int argc, char** argv) {
  if (argc != 2) {
    std::cerr << "usage: shardkeep-bare CONGESTION_CONTROL\n";
    return 2;
  }
  std::vector<shardkeep::bare::Flow> flows;
  for (shardkeep::bare::Flow flow; std::cin >> flow.sender_ip >> flow.sender_namespace >>
                                   flow.receiver_namespace >> flow.due_ns >> flow.bytes;) {
    flows.push_back(flow);
  }
  if (!std::cin.eof()) {
    std::cerr << "shardkeep-bare: line " << flows.size() + 1 << " is not a connection\n";
    return 2;
  }
  shardkeep::bare::Replay(argv[1], flows).run();
  for (const auto& flow : flows) std::cout << flow.taken.count() << '\n';
}
