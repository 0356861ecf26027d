// Opens outgoing TCP connections.
#pragma once

#include "base/ids.h"
#include "base/runtime.h"
#include "io/net/limits.h"
#include "io/net/tcp.h"

namespace shardkeep::net {

// Connects, or fails within kDialTimeout. It starts further attempts while the first is pending,
// and uses whichever succeeds first, because the kernel takes a second to repeat a lost SYN. The
// time to look up a name does not count.
[[nodiscard]] Pending dial(boost::asio::io_context& io, Runtime& runtime, const Address& to,
                           SocketOptions options, Callback<std::unique_ptr<ByteStream>> done,
                           Duration first_redial = kFirstRedialDelay);

}  // namespace shardkeep::net
