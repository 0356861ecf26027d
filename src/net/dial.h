#pragma once

#include "base/ids.h"
#include "base/runtime.h"
#include "net/tcp.h"

namespace shardkeep::net {

// Connects, or fails within kDialTimeout. The kernel repeats a lost SYN only after a second, so
// fresh attempts start much sooner, and the first to succeed wins. Names are looked up off the
// loop.
[[nodiscard]] Pending dial(boost::asio::io_context& io, Runtime& runtime, const Address& to,
                           SocketRole role, Callback<std::unique_ptr<ByteStream>> done);

}  // namespace shardkeep::net
