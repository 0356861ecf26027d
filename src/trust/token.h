// Bearer tokens, which any node checks by itself with keys that all nodes share.
//
//   sk1.<tenant, or nothing for an administrator>.<quota>.<expiry>.<HMAC-SHA-256 of all before it>
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "shardkeep/result.h"

namespace shardkeep {

struct Claims {
  std::string tenant;          // Empty for an administrator.
  uint64_t quota_bytes = 0;    // What the tenant may keep in the cluster. 0 is no limit.
  uint64_t expiry_unix_s = 0;  // 0 is never.

  // What the names of the bearer's sessions begin with.
  std::string prefix() const { return tenant.empty() ? "" : tenant + "/"; }
};

// What a token says, true or not.
std::optional<Claims> claims_in(std::string_view token);

// A file with a key on each line, oldest first. The newest signs tokens, and all are accepted.
class TokenKeys {
 public:
  static Result<TokenKeys> parse(std::string_view text);
  static Result<TokenKeys> load(const std::filesystem::path& path);
  Status save(const std::filesystem::path& path) const;

  Status add_key();
  void retire_all_but_newest();
  size_t size() const { return keys_.size(); }

  Result<std::string> issue(const Claims& claims) const;
  // The caller checks the expiry.
  std::optional<Claims> verify(std::string_view token) const;

  // A node's word to other nodes. It holds wherever any one of the keys is known.
  std::string vouch_for(std::string_view statement) const;
  bool is_vouched_for(std::string_view statement, std::string_view voucher) const;

 private:
  std::vector<std::string> keys_;
};

}  // namespace shardkeep
