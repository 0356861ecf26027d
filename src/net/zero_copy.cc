#include "net/zero_copy.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <string_view>

namespace shardkeep::net {
namespace {

constexpr size_t kLargeBytes = 32 << 10;

struct Pipe {
  Pipe() {
    if (pipe2(ends, O_NONBLOCK | O_CLOEXEC) == 0) fcntl(ends[1], F_SETPIPE_SZ, 1 << 20);
  }
  ~Pipe() {
    for (const int descriptor : {ends[0], ends[1], sink}) close(descriptor);
  }

  int ends[2] = {-1, -1};
  int sink = open("/dev/null", O_WRONLY | O_CLOEXEC);
};

}  // namespace

ZeroCopy::ZeroCopy(int socket) : socket_(socket) {
  const char* variable = std::getenv("SHARDKEEP_SEND");
  const std::string_view way = variable == nullptr ? "" : variable;
  const int on = 1;
  if (way == "splice") way_ = Way::kSplice;
  if (way == "zerocopy" && setsockopt(socket, SOL_SOCKET, SO_ZEROCOPY, &on, sizeof on) == 0) {
    way_ = Way::kFlag;
  }
}

ssize_t ZeroCopy::send(std::span<iovec> pieces) {
  ssize_t total = 0;
  while (!pieces.empty()) {
    const auto large =
        std::ranges::find_if(pieces, [](iovec& piece) { return piece.iov_len >= kLargeBytes; });
    const size_t small = large - pieces.begin();
    const auto run = pieces.first(std::max<size_t>(small, 1));
    pieces = pieces.subspan(run.size());
    const msghdr message{.msg_iov = run.data(), .msg_iovlen = run.size()};
    const ssize_t bytes =
        small == 0 ? send_large(run[0], !pieces.empty())
                   : sendmsg(socket_, &message, MSG_NOSIGNAL | (pieces.empty() ? 0 : MSG_MORE));
    if (bytes < 0) return total > 0 ? total : bytes;
    total += bytes;
    if (static_cast<size_t>(bytes) < size_of(run)) break;
  }
  return total;
}

ssize_t ZeroCopy::send_large(iovec piece, bool more) {
  if (way_ == Way::kFlag) {
    owed_completions_ = true;
    return ::send(socket_, piece.iov_base, piece.iov_len,
                  MSG_NOSIGNAL | MSG_ZEROCOPY | (more ? MSG_MORE : 0));
  }
  thread_local Pipe pipe;
  piece.iov_len = std::min<size_t>(piece.iov_len, 512 << 10);
  const ssize_t piped = vmsplice(pipe.ends[1], &piece, 1, SPLICE_F_NONBLOCK);
  if (piped < 0) return piped;
  const ssize_t sent = splice(pipe.ends[0], nullptr, socket_, nullptr, piped,
                              SPLICE_F_NONBLOCK | (more ? SPLICE_F_MORE : 0));
  const int error = errno;
  if (sent < piped) splice(pipe.ends[0], nullptr, pipe.sink, nullptr, piped, SPLICE_F_NONBLOCK);
  errno = error;
  return sent;
}

void ZeroCopy::drain_completions() {
  if (!owed_completions_) return;
  char control[128];
  msghdr message;
  do {
    message = {.msg_control = control, .msg_controllen = sizeof control};
  } while (recvmsg(socket_, &message, MSG_ERRQUEUE) >= 0);
}

}  // namespace shardkeep::net
