// Reads and writes blocks in a Redis Cluster, trying again until it succeeds. For one thread.
#pragma once

#include <map>
#include <random>

#include "redis_link.h"
#include "slot_map.h"

namespace shardkeep::redis {

class Client {
 public:
  // Work to do once the request has left, as our own load generator does.
  using Meanwhile = std::function<void()>;

  Client(SlotMap& slots, uint64_t seed) : slots_(slots), random_(seed) {}

  // From the primary, which means waiting for a failover if it is silent.
  void get(const std::string& key, std::span<std::byte> into, Meanwhile meanwhile = {});
  // From any copy, which may be stale; from the next after kRetryAfter of silence.
  void get_any(const std::string& key, std::span<std::byte> into, Meanwhile meanwhile = {});

  // Waits for `replicas`, for at most `wait` unless that is zero. Gives the copies confirmed.
  int set(const std::string& key, std::span<const std::byte> block, int replicas,
          std::chrono::milliseconds wait, Meanwhile meanwhile = {});

 private:
  using Attempt = std::function<bool(Link&, const Timeout&)>;

  void on_primary(const std::string& key, const Attempt& attempt);
  bool on_server(const std::string& address, const Attempt& attempt, const Timeout& timeout);

  SlotMap& slots_;
  std::mt19937_64 random_;
  std::map<std::string, Link> links_;
};

}  // namespace shardkeep::redis
