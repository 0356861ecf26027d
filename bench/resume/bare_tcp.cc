#include "bare_tcp.h"

#include <netinet/in.h>
#include <unistd.h>

#include <future>
#include <iostream>
#include <limits>
#include <thread>
#include <vector>

#include "bare/sockets.h"
#include "shardkeep/types.h"

namespace shardkeep::bench {
namespace {

constexpr size_t kSenders = 8;
constexpr size_t kPieceBytes = kUsualBlockBytes / kSenders;

in_addr loopback() { return {htonl(INADDR_LOOPBACK)}; }

void send_share(int connection, int file, off_t from, off_t to) {
  bare::send_range(connection, file, from, to);
  close(connection);
}

void receive_pieces(uint16_t port, size_t sender, std::span<std::byte> into) {
  const int connection = bare::open_socket();
  bare::connect_to(connection,
                   {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = loopback()});
  for (size_t at = sender * kPieceBytes; at < into.size(); at += kUsualBlockBytes) {
    bare::receive_all(connection, into.subspan(at, kPieceBytes));
  }
  close(connection);
}

}  // namespace

void serve_bare_tcp(size_t bytes) {
  const int file = bare::make_file(bytes);
  const int listener = bare::open_socket();
  std::cout << ntohs(bare::listen_on(listener, loopback()).sin_port) << std::endl;

  std::thread([listener, file, share = bytes / kSenders] {
    for (size_t sender = 0;; sender = (sender + 1) % kSenders) {
      const int connection = bare::checked(accept(listener, nullptr, nullptr), "accept");
      std::thread(send_share, connection, file, sender * share, (sender + 1) * share).detach();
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
