#pragma once

#include <boost/asio/io_context.hpp>

#include "net/event_loop.h"

namespace shardkeep::net {

// Who answers: one service for all callers, or a door behind TLS.
struct Host {
  Service* service = nullptr;
  MappedFile mapped;  // Never with a door: a late look at it could show another tenant's bytes.
  Door* door = nullptr;
  Tls* tls = nullptr;
};

// The serving end: accepts connections and hands their requests to the host.
Result<std::unique_ptr<Listening>> listen(boost::asio::io_context& io, Runtime& runtime,
                                          const Address& address, const Host& host);

}  // namespace shardkeep::net
