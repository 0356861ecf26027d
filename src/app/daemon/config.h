// The settings of `shardkeep node`, and their validation.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "core/server/server.h"
#include "shardkeep/result.h"

namespace shardkeep {

inline constexpr uint64_t kMinMemoryBytes = 1 * kMiB;

// `shardkeep node --help` explains each setting.
struct NodeConfig {
  std::string cluster = "shardkeep";
  ClusterId cluster_id{};
  std::string name;
  std::string rack;
  std::string zone;
  Address listen = "127.0.0.1:7700";
  Address advertise;
  // Serves metrics, health and the status page. It is off because that port has no TLS. Set it
  // wherever nodes are monitored, or restarts wait for /readyz. The gain was not measured
  // (journal/decisions/operating/monitoring.md).
  Address http;
  std::string dir;
  std::string arena;
  uint64_t memory_bytes = 256 * kMiB;
  // With a disk, sessions outlive a power cut, and the arena is a cache. It is off because it needs
  // a folder and a size, and makes a write wait for two flushes. Set both wherever sessions are
  // worth more than that (journal/decisions/disks/disks.md).
  std::string disk_dir;
  uint64_t disk_bytes = 0;
  // Lets a start take the name without the member's folder, arena or disk, which saves a `forget`.
  // It is off because a mistyped path or a missing volume then costs the member's data. Give it for
  // one start if no member runs, and for good only where each boot wipes the drives. The gain was
  // not measured (journal/decisions/membership/taking-a-name.md).
  bool replace = false;
  std::vector<std::string> etcd = {"127.0.0.1:2379"};
  uint32_t tolerance = 0;
  uint32_t max_k = 0;
  uint32_t critical_parity = 0;
  double repair_reserve = ServerSettings().repair_reserve;
  // Turns on TLS, tokens and quotas. It is off because it needs certificates, which a cluster on
  // loopback can do without. Set it for any other. The gain is safety, and was not measured. At
  // dca1112 it made the p99 of resumes in storm-fast 1.18 to 1.40 times as long
  // (journal/decisions/tenants/security.md and journal/runs/performance-runs.md).
  std::string tls;  // The folder of credentials.
  // Lets a node without TLS listen beyond loopback, which saves the certificates and the cost
  // above. It is off because whoever reaches the node may then do anything. Turn it on only in a
  // network where everybody is trusted (journal/decisions/tenants/security.md).
  bool allow_insecure = false;
  std::string dscp;  // For parse_dscp.
  std::optional<int> nice;
  std::string log_level = "info";

  std::string file;               // Of settings, if there is one.
  std::string doubt_about_names;  // See apply_config_file().
  // Gives `etcd` as that file has it now, or throws. It is empty if a flag overrides the file.
  std::function<std::vector<std::string>()> read_etcd_again;

  ServerSettings server_settings() const;
};

// Checks those that describe the whole cluster, which are all that `shardkeep found` needs.
void check_cluster_settings(const NodeConfig& config);

// Fills in the name and the advertised address, and checks everything that can be checked without
// touching anything.
NodeConfig complete(NodeConfig config);

}  // namespace shardkeep
