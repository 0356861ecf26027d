// POSTs to one HTTP/1.1 server over a pool of connections that are kept open.
#pragma once

#include <memory>
#include <string>

#include "base/runtime.h"
#include "shardkeep/result.h"

namespace boost::asio {
class io_context;
}

namespace shardkeep {

class Tls;

struct HttpResponse {
  unsigned status = 0;
  std::string body;
};

class HttpClient {
 public:
  static constexpr size_t kMaxConnections = 64;  // Further requests wait for one.
  static constexpr size_t kMaxIdleConnections = 8;

  // HTTPS, if `tls` is not null.
  HttpClient(boost::asio::io_context& io, std::string host, std::string port, Tls* tls = nullptr);
  ~HttpClient();

  // Has no deadline, and never sends a request twice.
  [[nodiscard]] Pending post(std::string_view target, std::string body,
                             Callback<HttpResponse> done);

 private:
  class Pool;
  class Connection;
  class Exchange;
  std::shared_ptr<Pool> pool_;
};

}  // namespace shardkeep
