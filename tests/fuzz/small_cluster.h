#pragma once

#include <spdlog/spdlog.h>

#include "sim/cluster/script.h"

namespace shardkeep::fuzz {

inline sim::Shape small_shape() {
  spdlog::set_level(spdlog::level::off);
  sim::Shape shape{.racks = 4, .etcd_members = 1, .arena_bytes = 64 * kKiB};
  shape.server.founding.set_tolerance(1);
  return shape;
}

// Has a client send every kind of request that clients send. Any step may fail.
inline void use_a_session(sim::Cluster& cluster) {
  sim::Client& client = cluster.client("client");
  if (auto first = sim::Player::create(client, "s").wait()) {
    first->append("critical", {.critical = true}).ok();
    first->append("bulk").ok();
    first->write(1, "newer").ok();
  }
  if (auto second = sim::Player::resume(client, "s").wait()) {
    for (uint32_t index = 0; index < 2; ++index) second->read(index).ok();
    second->truncate(1).ok();
  }
  if (sim::Player::create(client, "t").ok()) sim::Player::remove(client, "t").ok();
}

}  // namespace shardkeep::fuzz
