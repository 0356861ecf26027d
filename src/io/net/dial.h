// Opens outgoing TCP connections.
#pragma once

#include "base/ids.h"
#include "base/runtime.h"
#include "io/net/tcp.h"

namespace shardkeep::net {

// Connects with one socket for each of the host's addresses, and leaves lost packets to the kernel.
// It fails within kConnectionTimeout, besides the time to look up a name. The first `skip`
// addresses are tried last.
[[nodiscard]] Pending dial(boost::asio::io_context& io, Runtime& runtime, const Address& to,
                           SocketOptions options, Callback<std::unique_ptr<ByteStream>> done,
                           size_t skip = 0);

// Whether that is why a dial has just failed. The error of a name's lookup would not say so.
bool lacks_descriptors();

}  // namespace shardkeep::net
