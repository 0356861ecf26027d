// The TLS settings and the access token with which a process secures its connections.
#pragma once

#include <memory>
#include <string>

namespace shardkeep {

class Tls;

// With empty credentials, connections are neither encrypted nor authenticated.
struct Credentials {
  std::shared_ptr<Tls> tls;
  std::string token;  // Sent on every outgoing connection, but only over TLS.
};

}  // namespace shardkeep
