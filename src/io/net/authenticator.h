// The interfaces through which the server side of the transport authenticates connections.
// src/io/access implements them.
#pragma once

#include <functional>
#include <memory>

#include "wire/transport.h"

namespace shardkeep {

// Serves the requests of one connection, and knows who its client is.
class ConnectionService : public Service {
 public:
  // Whether the client has yet to authenticate. Until it does, the server accepts only small
  // requests, and soon closes the connection.
  virtual bool is_anonymous() = 0;
  // Of a client that has authenticated. It is empty for a node or an administrator.
  virtual std::string tenant() { return {}; }
};

class Authenticator {
 public:
  virtual ~Authenticator() = default;
  // Returns the service for a new connection. `is_node` says whether the client has presented a
  // node's certificate.
  virtual std::unique_ptr<ConnectionService> admit(std::function<bool()> is_node) = 0;
};

}  // namespace shardkeep
