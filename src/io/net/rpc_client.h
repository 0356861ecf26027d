// The client side of the transport: sends requests over TCP and matches replies to them.
#pragma once

#include <boost/asio/io_context.hpp>
#include <list>
#include <map>
#include <memory>

#include "io/net/credentials.h"
#include "io/net/handshake_gate.h"
#include "wire/transport.h"

namespace shardkeep::net {

class WorkerPool;

// Calls to a peer share the connection of the interactive class. A class whose traffic is long gets
// its own, and moves there once that is established, so no call waits for a second handshake. The
// background class always has its own, because a server puts off all work on such a connection.
//
// At `max_connections` it first closes those that have been idle longest. It never closes one that
// has an open call, and never makes a call wait for room, which would look like a silent peer.
class RpcClient final : public Transport {
 public:
  RpcClient(boost::asio::io_context& io, Runtime& runtime, const Credentials& credentials,
            size_t max_connections, DscpMarks dscp = kDefaultDscp, WorkerPool* workers = nullptr);
  ~RpcClient() override;

  Pending call(const Address& to, const wire::Request& request, CallBuffers buffers,
               ReplyHandler on_reply) override;
  Pending call_node(const Address& to, NodeId node, ClusterId cluster, const wire::Request& request,
                    CallBuffers buffers, ReplyHandler on_reply) override;
  void reconnect(const Address& to) override;
  void say_hello_again();  // After the credentials' token has changed.
  Time last_arrival(const Address& from) const override;
  LocalFailure last_shortage() const override { return last_shortage_; }

 private:
  class ClientConnection;
  using Route = std::pair<Address, TrafficClass>;
  using Connections = std::list<std::shared_ptr<ClientConnection>>;

  ClientConnection& open(const Route& route);
  ClientConnection& connection_for(const Route& route);
  bool make_room();
  ClientConnection* connection_to_share(const Route& route);
  void close_idle_connections();

  boost::asio::io_context& io_;
  Runtime& runtime_;
  WorkerPool* const workers_;
  const Credentials& credentials_;
  const size_t max_connections_;
  const DscpMarks dscp_;
  HandshakeGate gate_{runtime_.clock};
  std::map<Address, Time> refusing_since_;
  LocalFailure last_shortage_;
  std::map<Address, size_t> reconnects_;  // Only seeds have any.
  Connections busy_;
  Connections idle_;                           // The one that has been idle longest comes first.
  std::map<Route, ClientConnection*> routes_;  // Without those whose server has sent kGoAwayId.
  Pending idle_check_;
};

}  // namespace shardkeep::net
