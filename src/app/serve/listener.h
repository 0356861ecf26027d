// Opens the socket of `shardkeep serve`, unless that would show tokens or data to a network.
#pragma once

#include <boost/asio/basic_socket_acceptor.hpp>
#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ssl/context.hpp>
#include <optional>

#include "app/serve/server.h"

namespace shardkeep::serve {

struct Listener {
  // Throws a FatalError.
  Listener(boost::asio::io_context& io, const ServeOptions& options, bool need_tokens);

  const bool is_unix;
  boost::asio::basic_socket_acceptor<boost::asio::generic::stream_protocol> acceptor;
  std::optional<boost::asio::ssl::context> tls;
  std::string address;  // With the port that the system has chosen, if it was asked to.
};

}  // namespace shardkeep::serve
