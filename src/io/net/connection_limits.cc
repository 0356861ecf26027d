#include "io/net/connection_limits.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <system_error>

#include "base/check.h"
#include "io/net/detached_thread.h"
#include "io/net/limits.h"

namespace shardkeep::net {
namespace {

// A quarter of the descriptors are for outgoing connections and half for incoming ones. The rest
// are for files, for etcd, and for outgoing connections that are beyond the limit but all in use.
ConnectionLimits limits_with(size_t max_outgoing) {
  rlimit files{};
  check(getrlimit(RLIMIT_NOFILE, &files) == 0, "the limit on open files can be read");
  const size_t accepted = std::min<rlim_t>(files.rlim_cur / 2, kMaxAcceptedConnections);
  return {.outgoing = std::min<rlim_t>(files.rlim_cur / 4, max_outgoing),
          .incoming = accepted - accepted / 4,
          .accepted = accepted};
}

}  // namespace

ConnectionLimits limits_of_client() { return limits_with(kMaxConnectionsOfClient); }
ConnectionLimits limits_of_node() { return limits_with(kMaxConnectionsOfNode); }

// The table never shrinks. A failure only leaves it to grow as before.
void reserve_descriptors(const ConnectionLimits& limits) {
  const int file = open("/", O_RDONLY | O_CLOEXEC);
  if (file < 0) return;
  const int last =
      fcntl(file, F_DUPFD_CLOEXEC, static_cast<int>(limits.accepted + limits.outgoing));
  if (last >= 0) close(last);
  close(file);
}

Pending reserve_descriptors_aside() {
  static std::atomic<pid_t> reserved_by = 0;  // A child of a fork begins with a small table.
  if (reserved_by.exchange(getpid()) == getpid()) return {};
  const size_t outgoing = limits_of_client().outgoing;
  try {
    DetachedThread thread([outgoing] { reserve_descriptors({.outgoing = outgoing}); });
    return on_destruction([thread = std::move(thread)]() mutable { thread.await_end(); });
  } catch (const std::system_error&) {
    return {};
  }
}

}  // namespace shardkeep::net
