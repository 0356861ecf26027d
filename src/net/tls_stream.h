#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>

#include "net/stream.h"
#include "trust/tls.h"

namespace shardkeep::net {

// Encrypts `inner`. Reading drives the handshake, and nothing is taken for writing until it is
// done.
std::unique_ptr<ByteStream> make_tls_stream(boost::asio::io_context& io,
                                            std::unique_ptr<ByteStream> inner, TlsSession session);

}  // namespace shardkeep::net
