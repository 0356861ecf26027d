// Answers GET requests on the loop's own thread, one for each connection. It costs nothing while
// idle. The number of connections, their lifetime and the size of a request are all bounded.
#pragma once

#include <functional>
#include <string>

#include "io/net/event_loop.h"

namespace shardkeep {

struct WebRequest {
  std::string path;
  std::string query;  // All that follows the '?', decoded.
  std::string token;  // From "Authorization: Bearer".
};

struct WebAnswer {
  unsigned status = 200;
  std::string type = "text/plain; charset=utf-8";
  std::string body;
};

// Call it once, now or later; it does nothing if the caller has gone.
using WebResponder = std::function<void(WebAnswer)>;
using WebHandler = std::function<void(const WebRequest&, WebResponder)>;

// Serves until the result is destroyed.
Result<Pending> serve_http(EventLoop& loop, const Address& address, WebHandler handler);

}  // namespace shardkeep
