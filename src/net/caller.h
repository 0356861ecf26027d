#pragma once

#include <boost/asio/io_context.hpp>
#include <map>
#include <memory>

#include "wire/transport.h"

namespace shardkeep::net {

// The calling end. A peer gets one connection for the foreground and one for the background, each
// dialled by the first call that needs it.
class Caller final : public Transport {
 public:
  Caller(boost::asio::io_context& io, Runtime& runtime) : io_(io), runtime_(runtime) {}

  Pending call(const Address& to, const wire::Request& request, CallBuffers buffers,
               ReplyHandler on_reply) override;

 private:
  class Line;
  using Route = std::pair<Address, bool /*background*/>;

  Line& line_for(const Route& route);
  void close_idle_lines();

  boost::asio::io_context& io_;
  Runtime& runtime_;
  std::map<Route, std::shared_ptr<Line>> lines_;
  Pending idle_check_;
};

}  // namespace shardkeep::net
