// Speaks HTTP/1.1 on one socket, with or without TLS. All use of Beast is behind this.
#pragma once

#include <boost/asio/generic/stream_protocol.hpp>
#include <functional>

#include "app/serve/exchange.h"

namespace boost::asio::ssl {
class context;
}

namespace shardkeep::serve {

using Socket = boost::asio::generic::stream_protocol::socket;
using Handler = std::function<void(HttpExchange&)>;

// Hands each request to `handler`, until the connection ends. `tls` may be null. A connection that
// is `brief` gets little time to send its request, and is closed after the answer.
void converse(Fiber& fiber, Socket socket, boost::asio::ssl::context* tls, const Handler& handler,
              bool is_brief);

}  // namespace shardkeep::serve
