#include "bare.h"

#include <arpa/inet.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <deque>
#include <future>
#include <iostream>
#include <limits>
#include <numeric>
#include <system_error>
#include <thread>

#include "coding/checksum.h"
#include "coding/reed_solomon.h"
#include "io/crypto/aead.h"
#include "io/crypto/records.h"
#include "io/net/thread_limits.h"
#include "memory.h"
#include "shardkeep/types.h"

namespace shardkeep::bench {
namespace {

constexpr int kDataFragments = 8;
constexpr int kAllFragments = 12;  // Of a critical block.
constexpr size_t kFragmentBytes = kUsualBlockBytes / kDataFragments;
constexpr size_t kRecords = kFragmentBytes / kMaxRecordContentBytes;
constexpr size_t kBlocksAhead = 2;  // For each thread.

// A request is one of these bytes. A Put is followed by its fragment, and answered with a byte.
constexpr std::byte kGet{'g'};
constexpr std::byte kPut{'p'};

template <typename T>
T checked(T result, const char* call) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), call);
  return result;
}

sockaddr_in endpoint(const std::string& ip, uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {inet_addr(ip.c_str())}};
}

int connect_to(const std::string& address) {
  const int descriptor = checked(socket(AF_INET, SOCK_STREAM, 0), "socket");
  const size_t colon = address.find(':');
  const sockaddr_in to = endpoint(address.substr(0, colon), std::stoi(address.substr(colon + 1)));
  checked(connect(descriptor, reinterpret_cast<const sockaddr*>(&to), sizeof to), "connect");
  return descriptor;
}

// One end of a blocking connection. Its key and nonce are zeros, since it protects nothing.
class Line {
 public:
  explicit Line(int socket) : socket_(socket) {
    const int on = 1;
    setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
    // This enlarges the receive buffer, as in io/net/tcp.cc.
    for (const int mark : {8 << 20, 1}) {
      setsockopt(socket, SOL_SOCKET, SO_RCVLOWAT, &mark, sizeof mark);
    }
  }
  Line(const Line&) = delete;
  ~Line() { close(socket_); }

  void send_all(ByteView bytes, int flags = 0) const {
    checked(send(socket_, bytes.data(), bytes.size(), flags | MSG_NOSIGNAL), "send");
  }

  std::byte receive_byte() const {
    std::byte byte{};
    receive_all({&byte, 1});
    return byte;
  }

  void send_fragment(ByteView fragment) {
    for (size_t i = 0; i < kRecords; ++i) {
      sealer_->begin({}, record(i).first(kRecordHeaderBytes));
      sealer_->update(fragment.subspan(i * kMaxRecordContentBytes, kMaxRecordContentBytes),
                      &record(i)[kRecordHeaderBytes]);
      finish(*sealer_, record(i));
    }
    send_all(sealed());
  }

  void receive_fragment(ByteSpan into) {
    receive_all(sealed());
    for (size_t i = 0; i < kRecords; ++i) {
      const ByteSpan part = into.subspan(i * kMaxRecordContentBytes, kMaxRecordContentBytes);
      opener_->begin({}, record(i).first(kRecordHeaderBytes));
      opener_->update(record(i).subspan(kRecordHeaderBytes, part.size()), part.data());
      finish(*opener_, record(i));
      checksum(part);
    }
  }

 private:
  static ByteSpan sealed() {
    thread_local std::vector<std::byte> memory(kRecords * kMaxRecordBytes);
    return memory;
  }
  static ByteSpan record(size_t i) {
    return sealed().subspan(i * kMaxRecordBytes, kMaxRecordBytes);
  }
  static void finish(Aead& cipher, ByteSpan record) {
    if (!cipher.finish(record.last<Aead::kTagBytes>())) throw std::runtime_error("a wrong tag");
  }
  static std::unique_ptr<Aead> cipher(Aead::Direction direction) {
    return make_aead(EVP_aes_128_gcm(), std::array<std::byte, 16>{}, direction);
  }

  void receive_all(ByteSpan into) const {
    if (recv(socket_, into.data(), into.size(), MSG_WAITALL) != std::ssize(into)) {
      throw std::system_error(std::make_error_code(std::errc::connection_reset), "recv");
    }
  }

  const int socket_;
  const std::unique_ptr<Aead> sealer_ = cipher(Aead::Direction::kSeal);
  const std::unique_ptr<Aead> opener_ = cipher(Aead::Direction::kOpen);
};

// Fragments are taken in turn from the whole arena, so they come from memory and not from a cache.
void serve_request(Line& line, ByteSpan arena) {
  static std::atomic<size_t> served = 0;
  const std::byte request = line.receive_byte();
  const ByteSpan fragment = arena.subspan(served++ * kFragmentBytes % arena.size(), kFragmentBytes);
  if (request == kGet) return line.send_fragment(fragment);
  line.receive_fragment(fragment);
  line.send_all({&request, 1});
}

// Serves the sockets that are added to this epoll.
void serve_callers(int callers, ByteSpan arena) {
  std::map<int, Line> lines;
  for (epoll_event event{};;) {
    if (epoll_wait(callers, &event, 1, -1) != 1) continue;
    const int socket = event.data.fd;
    try {
      serve_request(lines.try_emplace(socket, socket).first->second, arena);
    } catch (const std::system_error&) {
      lines.erase(socket);  // The caller has gone.
    }
  }
}

// One thread's connections, and its run of the blocks.
struct Share {
  Line& line_of(size_t slot) { return lines[slot % lines.size()]; }

  std::deque<Line> lines;
  size_t first_block = 0;
  size_t end_block = 0;
};

void share_out(const BareServers& servers, size_t blocks, const std::function<void(Share&)>& work) {
  const size_t threads = std::bit_floor(std::min(net::usable_cores(), servers.connections));
  std::vector<std::future<void>> running(threads);
  for (size_t i = 0; i < threads; ++i) {
    running[i] = std::async(std::launch::async, [=] {
      Share share{.first_block = blocks * i / threads, .end_block = blocks * (i + 1) / threads};
      for (size_t line = i; line < servers.connections; line += threads) {
        share.lines.emplace_back(connect_to(servers.addresses[line % servers.addresses.size()]));
      }
      work(share);
    });
  }
  for (auto& thread : running) thread.get();
}

void receive_block(Share& share, ByteSpan block, ByteSpan parity) {
  std::vector<KnownPiece> known;
  std::vector<WantedPiece> wanted;
  for (int slot = 0; slot < kDataFragments; ++slot) {
    const size_t offset = slot * kFragmentBytes;
    const bool is_decoded = offset < parity.size();
    const ByteSpan place = (is_decoded ? parity : block).subspan(offset, kFragmentBytes);
    share.line_of(slot).receive_fragment(place);
    known.push_back({is_decoded ? kDataFragments + slot : slot, place});
    if (is_decoded) wanted.push_back({slot, block.subspan(offset, kFragmentBytes)});
  }
  if (!wanted.empty()) reconstruct(known, wanted);
}

}  // namespace

void serve_bare(const std::string& ip, size_t arena_bytes) {
  const ByteSpan arena = used_memory(arena_bytes);
  const int listener = checked(socket(AF_INET, SOCK_STREAM, 0), "socket");
  sockaddr_in address = endpoint(ip, 0);
  socklen_t length = sizeof address;
  checked(bind(listener, reinterpret_cast<sockaddr*>(&address), length), "bind");
  checked(listen(listener, SOMAXCONN), "listen");
  checked(getsockname(listener, reinterpret_cast<sockaddr*>(&address), &length), "getsockname");
  std::cout << ip << ':' << ntohs(address.sin_port) << std::endl;

  std::vector<int> epolls(net::usable_cores());
  for (int& callers : epolls) {
    callers = checked(epoll_create1(0), "epoll_create1");
    std::thread(serve_callers, callers, arena).detach();
  }
  std::thread([listener, epolls] {
    for (size_t turn = 0;; ++turn) {
      const int socket = checked(accept(listener, nullptr, nullptr), "accept");
      epoll_event event{.events = EPOLLIN, .data = {.fd = socket}};
      checked(epoll_ctl(epolls[turn % epolls.size()], EPOLL_CTL_ADD, socket, &event), "epoll_ctl");
    }
  }).detach();
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
}

void pull_bare(const BareServers& servers, ByteSpan into, int decoded, int times) {
  madvise(into.data(), into.size(), MADV_HUGEPAGE);
  share_out(servers, times * into.size() / kUsualBlockBytes, [=](Share& share) {
    std::vector<std::byte> parity(decoded * kFragmentBytes);
    const std::vector gets(kDataFragments / share.lines.size(), kGet);
    size_t asked = share.first_block;
    for (size_t block = share.first_block; block < share.end_block; ++block) {
      for (; asked < std::min(block + 1 + kBlocksAhead, share.end_block); ++asked) {
        for (const Line& line : share.lines) line.send_all(gets);
      }
      receive_block(share, into.subspan(block * kUsualBlockBytes % into.size(), kUsualBlockBytes),
                    parity);
    }
  });
}

void push_bare(const BareServers& servers, ByteView from) {
  share_out(servers, from.size() / kUsualBlockBytes, [=](Share& share) {
    BufferPool buffers;
    std::array<int, kAllFragments> slots{};
    std::iota(slots.begin(), slots.end(), 0);
    size_t sent = 0;
    for (size_t block = share.first_block; block < share.end_block; ++block) {
      Fragments fragments(from.subspan(block * kUsualBlockBytes, kUsualBlockBytes), kDataFragments,
                          buffers);
      fragments.prepare(slots);
      for (const int slot : slots) {
        Line& line = share.line_of(sent++);
        line.send_all({&kPut, 1}, MSG_MORE);
        line.send_fragment(fragments.of(slot));
      }
    }
    while (sent > 0) share.line_of(--sent).receive_byte();
  });
}

}  // namespace shardkeep::bench
