// Generates a cluster's certificate authority, and the certificates of its nodes and of etcd.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "shardkeep/result.h"

namespace shardkeep {

struct CertificateOptions {
  // If empty, those of the folder's etcd.pem. Without that file, localhost and 127.0.0.1.
  std::vector<std::string> etcd_hosts;
  int days = 365;
};

// Writes node.pem, node.key, etcd.pem and etcd.key into `folder`. They are signed by the authority
// in that folder (ca.pem and ca.key), which is created if it is missing.
Status make_certificates(const std::filesystem::path& folder, const CertificateOptions& options);

// The names and addresses for which the folder's etcd.pem is valid.
Result<std::vector<std::string>> etcd_hosts_in(const std::filesystem::path& folder);

}  // namespace shardkeep
