// The server side of the transport: accepts connections and passes their requests to a Service.
#pragma once

#include <boost/asio/io_context.hpp>

#include "io/net/event_loop.h"

namespace shardkeep::net {

// Set either `service`, which serves all connections, or `door` and `tls`.
struct Host {
  Service* service = nullptr;
  // Never set with `door`, because the kernel's late read of the file could expose another tenant's
  // bytes.
  MappedFile mapped;
  Door* door = nullptr;
  Tls* tls = nullptr;
};

// Serves at `address` until the result is destroyed.
Result<std::unique_ptr<Listening>> listen(boost::asio::io_context& io, Runtime& runtime,
                                          const Address& address, const Host& host);

}  // namespace shardkeep::net
