#include "access/quotas.h"

namespace shardkeep {
namespace {

// Roughly what they take beyond their headers, in the arena's table and in the index.
constexpr uint64_t kRecordBytes = 256;
constexpr uint64_t kHoldingBytes = 1024;

constexpr uint64_t kSlackBytes = 256 * kKiB;
constexpr Duration kShortestCountPeriod = 100ms;
constexpr Duration kLongestCountPeriod = 10s;  // Repair adds to a tenant's bytes unseen.

}  // namespace

class Quotas::Reservation final : public Operation {
 public:
  Reservation(Account& account, uint64_t bytes) : account_(account), bytes_(bytes) {
    account_.arriving_bytes += bytes_;
  }
  ~Reservation() override { account_.arriving_bytes -= bytes_; }

 private:
  Account& account_;
  uint64_t bytes_;
};

Pending Quotas::reserve(const Claims& claims, uint64_t bytes) {
  if (!fits(claims, bytes + kRecordBytes, 0)) return nullptr;
  return std::make_unique<Reservation>(accounts_[claims.tenant], bytes);
}

bool Quotas::charge(const Claims& claims, const wire::Request& request, uint64_t fragment_bytes) {
  uint64_t bytes = 0;
  if (request.has_put()) bytes = kRecordBytes + request.put().header().ByteSizeLong();
  // An ordinary mark is paid for with its holding.
  if (request.has_accept() && request.ByteSizeLong() > kHoldingBytes)
    bytes = request.ByteSizeLong();
  if (bytes == 0) return true;
  if (fragment_bytes == 0 && !fits(claims, bytes, kSlackBytes)) return false;
  accounts_[claims.tenant].held_bytes += bytes + fragment_bytes;
  return true;
}

bool Quotas::fits(const Claims& claims, uint64_t bytes, uint64_t slack_bytes) {
  Account& account = accounts_[claims.tenant];
  const uint64_t share = claims.quota_bytes / std::max<size_t>(fleet_size_(), 1);
  const auto within = [&] {
    const uint64_t total = account.held_bytes + account.arriving_bytes + bytes;
    return total - std::min(total, slack_bytes) <= share;
  };
  const Time now = clock_.now();
  if (now >= account.counted_at + (within() ? kLongestCountPeriod : kShortestCountPeriod)) {
    account.held_bytes = count(claims.prefix());
    account.counted_at = now;
  }
  return within();
}

uint64_t Quotas::count(const std::string& prefix) const {
  uint64_t bytes = 0;
  const auto& sessions = store_.sessions();
  for (auto at = sessions.lower_bound(prefix); at != sessions.end(); ++at) {
    if (!at->first.starts_with(prefix)) break;
    for (const HoldingKey key : at->second) {
      const Holding& holding = *store_.find(key);
      bytes += kHoldingBytes + holding.entry.size();
      for (const auto& [id, record] : holding.records) {
        bytes += kRecordBytes + record.header_entry.size() + record.fragment.size();
      }
    }
  }
  return bytes;
}

}  // namespace shardkeep
