#include "bare_tcp.h"

#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <future>
#include <iostream>
#include <limits>
#include <system_error>
#include <thread>
#include <vector>

#include "shardkeep/types.h"

namespace shardkeep::bench {
namespace {

constexpr size_t kSenders = 8;
constexpr size_t kPieceBytes = kUsualBlockBytes / kSenders;

template <typename T>
T checked(T result, const char* call) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), call);
  return result;
}

sockaddr_in loopback(uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

// As large as the session, so that the senders read from memory and not from a cache.
int make_file(size_t bytes) {
  const int file = checked(memfd_create("bare-tcp", 0), "memfd_create");
  const std::vector<char> block(kUsualBlockBytes, 'x');
  for (size_t size = 0; size < bytes;) {
    size += checked(write(file, block.data(), block.size()), "write");
  }
  return file;
}

void send_range(int connection, int file, off_t from, off_t to) {
  while (from < to && sendfile(connection, file, &from, to - from) > 0) continue;
  close(connection);
}

void receive_pieces(uint16_t port, size_t sender, std::span<std::byte> into) {
  const int connection = checked(socket(AF_INET, SOCK_STREAM, 0), "socket");
  const sockaddr_in address = loopback(port);
  checked(connect(connection, reinterpret_cast<const sockaddr*>(&address), sizeof address),
          "connect");
  for (size_t at = sender * kPieceBytes; at < into.size(); at += kUsualBlockBytes) {
    if (checked(recv(connection, &into[at], kPieceBytes, MSG_WAITALL), "recv") != kPieceBytes) {
      throw std::system_error(std::make_error_code(std::errc::connection_reset), "recv");
    }
  }
  close(connection);
}

}  // namespace

void serve_bare_tcp(size_t bytes) {
  const int file = make_file(bytes);
  const int listener = checked(socket(AF_INET, SOCK_STREAM, 0), "socket");
  sockaddr_in address = loopback(0);
  socklen_t length = sizeof address;
  checked(bind(listener, reinterpret_cast<sockaddr*>(&address), length), "bind");
  checked(listen(listener, kSenders), "listen");
  checked(getsockname(listener, reinterpret_cast<sockaddr*>(&address), &length), "getsockname");
  std::cout << ntohs(address.sin_port) << std::endl;

  std::thread([listener, file, share = bytes / kSenders] {
    for (size_t sender = 0;; sender = (sender + 1) % kSenders) {
      const int connection = checked(accept(listener, nullptr, nullptr), "accept");
      std::thread(send_range, connection, file, sender * share, (sender + 1) * share).detach();
    }
  }).detach();
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
}

void pull_bare_tcp(uint16_t port, std::span<std::byte> into) {
  std::vector<std::future<void>> pulls;
  pulls.reserve(kSenders);
  for (size_t sender = 0; sender < kSenders; ++sender) {
    pulls.push_back(std::async(std::launch::async, receive_pieces, port, sender, into));
  }
  for (auto& pull : pulls) pull.get();
}

}  // namespace shardkeep::bench
