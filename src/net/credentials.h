#pragma once

#include <memory>
#include <string>

namespace shardkeep {

class Tls;

// How a process secures its connections. Left empty, it does not.
struct Credentials {
  std::shared_ptr<Tls> tls;
  std::string token;  // Shown on every connection that it dials, and only under TLS.
};

}  // namespace shardkeep
