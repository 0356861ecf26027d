// The settings of `shardkeep node`, and their validation.
#pragma once

#include <cstdint>
#include <functional>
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
  std::string name;
  std::string rack;
  std::string zone;
  Address listen = "127.0.0.1:7700";
  Address advertise;
  Address http;
  std::string dir;
  std::string arena;
  uint64_t memory_bytes = 256 * kMiB;
  std::vector<std::string> etcd = {"127.0.0.1:2379"};
  uint32_t tolerance = 0;
  uint32_t max_k = 0;
  uint32_t critical_parity = 0;
  double repair_reserve = ServerSettings().repair_reserve;
  bool trust_catalog = false;
  std::string tls;  // The folder of credentials.
  bool allow_insecure = false;
  std::string dscp;  // For parse_dscp.
  std::string log_level = "info";

  std::string file;  // Of settings, if there is one.
  // Gives `etcd` as that file has it now, or throws. It is empty if a flag overrides the file.
  std::function<std::vector<std::string>()> read_etcd_again;

  ServerSettings server_settings() const;
};

// Fills in the name and the advertised address, and checks everything that can be checked without
// touching anything.
NodeConfig complete(NodeConfig config);

}  // namespace shardkeep
