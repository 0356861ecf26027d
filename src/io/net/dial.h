// Opens outgoing TCP connections.
#pragma once

#include "base/ids.h"
#include "base/runtime.h"
#include "io/net/tcp.h"

namespace shardkeep::net {

// Connects with one socket for each of the host's addresses, and leaves lost packets to the kernel.
// A path may be dead, so in each kPathPeriod it also tries a spare socket, which has a new port.
// It fails within kConnectionTimeout, besides the time to look up a name. The first `skip`
// addresses are tried last. The error is `kShortage` or `kNoPath` if this machine could not even
// send a packet.
[[nodiscard]] Pending dial(boost::asio::io_context& io, Runtime& runtime, const Address& to,
                           SocketOptions options, Callback<std::unique_ptr<ByteStream>> done,
                           size_t skip = 0);

}  // namespace shardkeep::net
