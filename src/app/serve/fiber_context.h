// What Asio needs to suspend a fiber.
#pragma once

#include <boost/asio/spawn.hpp>

#include "app/serve/fiber.h"

namespace shardkeep::serve {

struct Fiber::Context {
  boost::asio::yield_context yield;
};

}  // namespace shardkeep::serve
