// Access tokens. They are signed with keys that all nodes share, so any node can verify one without
// asking another. A token has this form:
//
//   sk1.<tenant, or nothing for an administrator>.<quota>.<expiry>.<HMAC-SHA-256 of all before it>
//
// An etcd quota other than the default follows the expiry, as one more part. A token that is
// narrowed has a form that earlier releases refuse, with all of these parts:
//
//   sk2.<tenant>.<quota>.<expiry>.<etcd quota>.<r or w>.<the prefixes in hex, with '-'
//   between>.<HMAC>
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "shardkeep/result.h"

namespace shardkeep {

// A quarter of what etcd takes by default.
inline constexpr uint64_t kDefaultEtcdQuotaBytes = uint64_t{512} << 20;

struct Claims {
  std::string tenant;          // Empty for an administrator.
  uint64_t quota_bytes = 0;    // What the tenant may keep in the cluster. 0 is no limit.
  uint64_t expiry_unix_s = 0;  // 0 is never.
  uint64_t etcd_quota_bytes = kDefaultEtcdQuotaBytes;  // What its manifests may take in etcd.
  // Only a tenant's token can have these. If there are prefixes, the bearer reaches only the
  // tenant's names that start with one of them.
  std::vector<std::string> prefixes = {};
  bool is_read_only = false;

  // The prefix of the names of all sessions that belong to the bearer.
  std::string prefix() const { return tenant.empty() ? "" : tenant + "/"; }
};

// Parses a token's claims without verifying its signature.
std::optional<Claims> claims_in(std::string_view token);

// The signing keys, stored one to a line, oldest first. The newest signs new tokens, and all are
// accepted, so that keys can be rotated.
class TokenKeys {
 public:
  static Result<TokenKeys> parse(std::string_view text);
  static Result<TokenKeys> load(const std::filesystem::path& path);
  Status save(const std::filesystem::path& path) const;

  Status add_key();
  void retire_all_but_newest();
  size_t size() const { return keys_.size(); }
  // Equal where the same tokens are accepted. It gives away nothing of the keys, and is never 0.
  uint64_t digest() const;

  Result<std::string> issue(const Claims& claims) const;
  // Verifies the signature. The caller must check the expiry.
  std::optional<Claims> verify(std::string_view token) const;

  // Signs a statement for other nodes. The voucher is valid on any node that knows at least one of
  // these keys.
  std::string vouch_for(std::string_view statement) const;
  bool is_vouched_for(std::string_view statement, std::string_view voucher) const;

 private:
  std::vector<std::string> keys_;
};

}  // namespace shardkeep
