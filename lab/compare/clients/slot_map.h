// Which servers of a Redis Cluster hold a key.
#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <string>
#include <vector>

namespace shardkeep::redis {

// Shared by the threads of a client. It asks nobody before it is first used.
class SlotMap {
 public:
  explicit SlotMap(std::vector<std::string> seeds) : seeds_(std::move(seeds)) {}

  // Their addresses, the primary's first.
  std::vector<std::string> copies_of(const std::string& key);
  // Has the next lookup ask the cluster again, unless it has only just been asked.
  void doubt();

 private:
  bool fetch();

  std::mutex mutex_;
  std::vector<std::string> seeds_;
  size_t next_seed_ = 0;
  std::map<int, std::vector<std::string>> copies_by_last_slot_;
  bool in_doubt_ = true;
  std::chrono::steady_clock::time_point fetched_;
};

}  // namespace shardkeep::redis
