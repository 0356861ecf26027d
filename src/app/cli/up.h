// `shardkeep up`, `down`, `kill` and `restart`: a whole cluster of separate processes on loopback.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "shardkeep/result.h"

namespace shardkeep::cli {

struct UpOptions {
  std::string dir;
  int racks = 20;
  int nodes_per_rack = 1;
  uint64_t memory_bytes = 0;  // 0 is the default, for this and the next.
  uint32_t tolerance = 0;
  int etcd_members = 1;
  std::string tls;  // The folder of credentials, if any.
  bool detach = false;
};

// `dir`/cluster.json appears once the cluster is ready. A failed start leaves only its logs.
void run_up(UpOptions options);

void run_down(const std::string& dir);

// These take the names of racks or nodes. A killed node keeps its arena, as after a crash, unless
// it is wiped, as after a power cut. A restart kills the node first if it is running.
void run_kill(const std::string& dir, const std::vector<std::string>& names, bool wipe);
void run_restart(const std::string& dir, const std::vector<std::string>& names);

}  // namespace shardkeep::cli
