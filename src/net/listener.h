#pragma once

#include <boost/asio/io_context.hpp>

#include "net/event_loop.h"

namespace shardkeep::net {

// The serving end: accepts connections and hands their requests to `service`.
Result<std::unique_ptr<Listening>> listen(boost::asio::io_context& io, Runtime& runtime,
                                          const Address& address, Service& service,
                                          MappedFile mapped);

}  // namespace shardkeep::net
