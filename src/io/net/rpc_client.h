// The client side of the transport: sends requests over TCP and matches replies to them.
#pragma once

#include <boost/asio/io_context.hpp>
#include <map>
#include <memory>

#include "io/net/credentials.h"
#include "wire/transport.h"

namespace shardkeep::net {

// Opens one connection to a peer for each class of traffic, when a call first needs it.
class RpcClient final : public Transport {
 public:
  RpcClient(boost::asio::io_context& io, Runtime& runtime, const Credentials& credentials)
      : io_(io), runtime_(runtime), credentials_(credentials) {}

  Pending call(const Address& to, const wire::Request& request, CallBuffers buffers,
               ReplyHandler on_reply) override;

 private:
  class ClientConnection;
  using Route = std::pair<Address, TrafficClass>;

  ClientConnection& connection_for(const Route& route);
  void close_idle_connections();

  boost::asio::io_context& io_;
  Runtime& runtime_;
  const Credentials& credentials_;
  std::map<Route, std::shared_ptr<ClientConnection>> connections_;
  Pending idle_check_;
};

}  // namespace shardkeep::net
