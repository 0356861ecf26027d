// TLS on top of another ByteStream.
#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>

#include "io/crypto/tls.h"
#include "io/net/stream.h"

namespace shardkeep::net {

// Encrypts `inner`. Reading drives the handshake, and writes accept no bytes until it is complete.
std::unique_ptr<ByteStream> make_tls_stream(boost::asio::io_context& io,
                                            std::unique_ptr<ByteStream> inner, TlsSession session);

}  // namespace shardkeep::net
