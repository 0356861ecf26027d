// `shardkeep bench`: writes, resumes and reads sessions of its own, and reports how fast that went.
#pragma once

#include "base/bytes.h"
#include "shardkeep/client.h"

namespace shardkeep::cli {

struct BenchOptions {
  uint32_t sessions = 8;
  uint64_t session_bytes = 0;  // With 0, the size is chosen to fit the cluster.
  size_t block_bytes = kUsualBlockBytes;
  double critical_share = 0.125;  // Of each session's blocks. The last ones are critical.
  uint32_t rounds = 5;            // Of each phase after the writing.
  bool json = false;
};

// Deletes its sessions however it ends. After SIGINT, SIGTERM or SIGHUP it then ends the process by
// that signal. Throws if the cluster returned wrong data, for which there is no ErrorCode.
void run_bench(const ClientOptions& cluster, BenchOptions options);

}  // namespace shardkeep::cli
