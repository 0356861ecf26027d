#include "sockets.h"

#include <sys/mman.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <vector>

namespace shardkeep::bare {

int make_file(size_t bytes) {
  const int file = checked(memfd_create("bare-tcp", 0), "memfd_create");
  const std::vector<char> piece(size_t{2} << 20, 'x');
  for (size_t size = 0; size < bytes;) {
    size += checked(write(file, piece.data(), piece.size()), "write");
  }
  return file;
}

int open_socket() { return checked(socket(AF_INET, SOCK_STREAM, 0), "socket"); }

sockaddr_in listen_on(int socket, in_addr ip) {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = ip};
  socklen_t length = sizeof address;
  checked(bind(socket, reinterpret_cast<sockaddr*>(&address), length), "bind");
  checked(listen(socket, SOMAXCONN), "listen");
  checked(getsockname(socket, reinterpret_cast<sockaddr*>(&address), &length), "getsockname");
  return address;
}

void connect_to(int socket, const sockaddr_in& address) {
  checked(connect(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address), "connect");
}

void send_range(int connection, int file, off_t from, off_t to) {
  while (from < to && sendfile(connection, file, &from, to - from) > 0) continue;
}

void receive_all(int connection, std::span<std::byte> into) {
  if (checked(recv(connection, into.data(), into.size(), MSG_WAITALL), "recv") != ssize(into)) {
    throw std::system_error(std::make_error_code(std::errc::connection_reset), "recv");
  }
}

}  // namespace shardkeep::bare
