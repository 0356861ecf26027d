// Blocking TCP with nothing on top: the least that moving a session's bytes can cost. The lab's
// replay and the resume benchmark are made of these calls. All throw std::system_error.
#pragma once

#include <netinet/in.h>

#include <cerrno>
#include <cstddef>
#include <span>
#include <system_error>

namespace shardkeep::bare {

template <typename T>
T checked(T result, const char* call) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), call);
  return result;
}

// A file in memory of at least that size. A large one makes senders read memory and not a cache.
int make_file(size_t bytes);

int open_socket();

// Takes a free port of that IP, and returns the whole address.
sockaddr_in listen_on(int socket, in_addr ip);

void connect_to(int socket, const sockaddr_in& address);

// Sends without a copy. It stops early if the receiver has gone.
void send_range(int connection, int file, off_t from, off_t to);

void receive_all(int connection, std::span<std::byte> into);

}  // namespace shardkeep::bare
