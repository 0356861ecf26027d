// TLS on top of another ByteStream.
#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>

#include "base/runtime.h"
#include "io/crypto/tls.h"
#include "io/net/stream.h"

namespace shardkeep::net {

// Encrypts `inner`. Reading drives the handshake, and its answers leave with the next write. So a
// caller's first requests share a packet with its last message of the handshake.
// `on_established` runs inside a read, on the loop's thread.
std::unique_ptr<ByteStream> make_tls_stream(boost::asio::io_context& io, Counters& counters,
                                            std::unique_ptr<ByteStream> inner, Tls& tls,
                                            TlsSide side,
                                            std::function<void()> on_established = {});

}  // namespace shardkeep::net
