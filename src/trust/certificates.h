#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "shardkeep/result.h"

namespace shardkeep {

struct CertificateOptions {
  std::vector<std::string> etcd_hosts = {"localhost", "127.0.0.1"};
  int days = 365;
};

// Writes node.pem, node.key, etcd.pem and etcd.key into `folder`, under the authority that is there
// (ca.pem and ca.key), or else under a new one.
Status make_certificates(const std::filesystem::path& folder, const CertificateOptions& options);

}  // namespace shardkeep
