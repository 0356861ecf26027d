// `shardkeep put`, `get`, `ls` and `rm`. They use nothing but the public API.
#pragma once

#include <chrono>
#include <string>

#include "shardkeep/client.h"

namespace shardkeep::cli {

struct PutOptions {
  std::string file;
  bool critical = false;
  std::string name;
  size_t block_bytes = kUsualBlockBytes;
  std::chrono::milliseconds ttl{0};
  bool evictable = false;
};

struct GetOptions {
  std::string file = "-";
  bool critical = false;
  bool salvage = false;
};

struct ListOptions {
  std::string prefix;
  bool is_long = false;
};

void run_put(const ClientOptions& cluster, const std::string& name, const PutOptions& options);
void run_get(const ClientOptions& cluster, const std::string& name, const GetOptions& options);
void run_ls(const ClientOptions& cluster, const std::string& name, const ListOptions& options);
void run_rm(const ClientOptions& cluster, const std::string& name, const RemoveOptions& options);

}  // namespace shardkeep::cli
