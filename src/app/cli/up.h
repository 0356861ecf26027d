// `shardkeep up` and `down`: a whole cluster of separate processes on loopback.
#pragma once

#include <cstdint>
#include <string>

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
Status run_up(UpOptions options);

Status run_down(const std::string& dir);

}  // namespace shardkeep::cli
