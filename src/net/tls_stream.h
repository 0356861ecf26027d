// TLS on top of another ByteStream.
#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>

#include "net/stream.h"
#include "trust/tls.h"

namespace shardkeep::net {

// Encrypts `inner`. Reading drives the handshake, and writes accept no bytes until it is complete.
std::unique_ptr<ByteStream> make_tls_stream(boost::asio::io_context& io,
                                            std::unique_ptr<ByteStream> inner, TlsSession session);

}  // namespace shardkeep::net
