// Generates a cluster's certificate authority, and the certificates of its nodes and of etcd.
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

// Writes node.pem, node.key, etcd.pem and etcd.key into `folder`. They are signed by the authority
// in that folder (ca.pem and ca.key), which is created if it is missing.
Status make_certificates(const std::filesystem::path& folder, const CertificateOptions& options);

}  // namespace shardkeep
