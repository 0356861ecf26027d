// Finds the route of a request, and refuses whatever that route does not take. A mistyped condition
// must not pass for none.
#pragma once

#include "app/serve/callers.h"
#include "app/serve/exchange.h"
#include "app/serve/memory.h"

namespace shardkeep::serve {

struct Router {
  void handle(HttpExchange& exchange);

  Callers callers;
  Memory memory;
  std::chrono::milliseconds timeout;
  // Whether a web page could reach the server through a name that it has pointed at loopback.
  bool checks_host = false;
};

}  // namespace shardkeep::serve
