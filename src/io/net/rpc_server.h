// The server side of the transport: accepts connections and passes their requests to a Service.
#pragma once

#include <boost/asio/io_context.hpp>

#include "io/net/event_loop.h"
#include "io/net/scheduler.h"

namespace shardkeep::net {

class WorkerPool;

// Set either `service`, which serves all connections, or `authenticator` and `tls`.
struct ServerOptions {
  Service* service = nullptr;
  // Never set with `authenticator`, because the kernel's late read of the file could expose another
  // tenant's bytes.
  MappedFile mapped;
  Authenticator* authenticator = nullptr;
  Tls* tls = nullptr;
  ConnectionLimits limits = limits_of_node();
  DscpMarks dscp = kDefaultDscp;
  WorkerPool* workers = nullptr;  // Without them, only the loop reads.
};

// Serves at `address` until the result is destroyed.
Result<std::unique_ptr<Listening>> listen(boost::asio::io_context& io, Runtime& runtime,
                                          Scheduler& scheduler, const Address& address,
                                          const ServerOptions& options);

}  // namespace shardkeep::net
