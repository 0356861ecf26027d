#include "redis_link.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

namespace shardkeep::redis {
namespace {

redisContext* dial(const std::string& address) {
  const size_t colon = address.rfind(':');
  return redisConnectNonBlock(address.substr(0, colon).c_str(),
                              std::stoi(address.substr(colon + 1)));
}

iovec piece(const void* start, size_t bytes) { return {const_cast<void*>(start), bytes}; }

// Takes `bytes` off the front of `pieces`, and says whether any are left.
bool advance(std::span<iovec> pieces, size_t bytes) {
  for (iovec& piece : pieces) {
    const size_t taken = std::min(bytes, piece.iov_len);
    piece = {static_cast<char*>(piece.iov_base) + taken, piece.iov_len - taken};
    bytes -= taken;
  }
  return std::ranges::any_of(pieces, &iovec::iov_len);
}

}  // namespace

Link::Link(const std::string& address) : context_(dial(address), redisFree) {}

bool Link::send(std::string_view before, std::span<const std::byte> block, std::string_view after,
                const Timeout& timeout) {
  iovec pieces[] = {piece(before.data(), before.size()), piece(block.data(), block.size()),
                    piece(after.data(), after.size())};
  const msghdr message{.msg_iov = pieces, .msg_iovlen = std::size(pieces)};
  do {
    const ssize_t bytes = sendmsg(descriptor(), &message, MSG_NOSIGNAL);
    if (bytes < 0 && errno != EAGAIN) return false;
    if (bytes > 0 && !advance(pieces, bytes)) return true;
  } while (await(POLLOUT, timeout));
  return false;
}

Reply Link::receive(const Timeout& timeout) {
  void* reply = nullptr;
  while (redisGetReplyFromReader(context_.get(), &reply) == REDIS_OK && reply == nullptr) {
    if (!await(POLLIN, timeout) || redisBufferRead(context_.get()) != REDIS_OK) break;
  }
  return {static_cast<redisReply*>(reply), freeReplyObject};
}

bool Link::receive_block(std::span<std::byte> into, const Timeout& timeout) {
  const std::string expected = fmt::format("${}\r\n", into.size());
  std::string head = expected;
  char tail[2];
  iovec pieces[] = {piece(head.data(), head.size()), piece(into.data(), into.size()),
                    piece(tail, sizeof tail)};
  msghdr message{.msg_iov = pieces, .msg_iovlen = std::size(pieces)};
  while (await(POLLIN, timeout)) {
    const ssize_t bytes = recvmsg(descriptor(), &message, 0);
    if (bytes <= 0 || head != expected) return false;
    if (!advance(pieces, bytes)) return true;
  }
  return false;
}

bool Link::await(short events, const Timeout& timeout) {
  pollfd wanted{descriptor(), events};
  while (poll(&wanted, 1, kRetryAfter.count()) == 0) {
    if (!timeout()) return false;
  }
  return true;
}

}  // namespace shardkeep::redis
