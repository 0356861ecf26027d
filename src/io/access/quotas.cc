#include "io/access/quotas.h"

#include "base/bytes.h"
#include "base/format_bytes.h"
#include "base/ids.h"
#include "core/store/charge.h"
#include "wire/extent.h"
#include "wire/log.pb.h"

namespace shardkeep {
namespace {

// A tenant may have one slot for each this many bytes of its share. That is far more than a slot
// takes in the arena, because it also brings a manifest, on the node and in etcd.
constexpr uint64_t kShareBytesPerSlot = 16 * kKiB;
constexpr uint64_t kFewestSlots = 64;

constexpr uint64_t kSlackBytes = 256 * kKiB;
// No less of a share is reported as unused. So a tenant that stays at its quota does not roll at
// each write, and placement takes no node for full that has memory (core/placement/room.h).
constexpr double kLeastUnusedPart = 1.0 / 8;
constexpr Duration kShortestCountPeriod = 100ms;
// A sum is never older, because repair adds bytes unseen.
constexpr Duration kLongestCountPeriod = 10s;

uint64_t bytes_of_records(const wire::Batch& batch) {
  return kRecordChargeBytes * batch.put_bytes_size() + batch.headers().size();
}

// For a slot that is in none of the extents of a known manifest. An extent has at least three,
// which together cover the most that an open extent is charged.
inline constexpr uint64_t kUnpublishedSlotBytes = kKiB;
// The key, the envelope, and the manifest's own fields, as far as a Create may pad them.
constexpr uint64_t kSessionBytes = 1536;
constexpr uint64_t kFramingBytes = 4;

// What a tenant is charged in etcd for one slot of `extent`. An extent's bytes are divided among
// its slots, so that each node can count its own part. `extents` is empty if this node does not
// know them. A sealed extent cannot grow. The open one is charged for the largest mark that can
// seal it, because sealing is never refused.
uint64_t etcd_charge(std::span<const ExtentSize> extents, ExtentId extent) {
  const auto named = std::ranges::find(extents, raw(extent), &ExtentSize::id);
  if (named == extents.end()) return kUnpublishedSlotBytes;
  const uint64_t reserved = named->is_sealed ? 0 : kMaxMarkBytes + kSessionBytes;
  return (kFramingBytes + named->bytes + reserved) / named->slots + 1;
}

}  // namespace

Pending Quotas::reserve(const Claims& claims, const wire::Request& request,
                        uint64_t payload_bytes) {
  const uint64_t bytes = std::max<uint64_t>(payload_bytes, request.put().fragment_bytes()) +
                         bytes_of_records(request.batch());
  if (!fits(claims, bytes + kRecordChargeBytes, 0)) return nullptr;
  Account& account = accounts_[claims.tenant];
  account.arriving_bytes += bytes;
  return on_destruction([&account, bytes] { account.arriving_bytes -= bytes; });
}

bool Quotas::charge(const Claims& claims, const wire::Request& request, uint64_t fragment_bytes) {
  if (request.has_batch() && fragment_bytes > 0) {
    accounts_[claims.tenant].admit(bytes_of_records(request.batch()) + fragment_bytes);
  }
  if (!request.has_put()) return true;
  const uint64_t bytes = kRecordChargeBytes + request.put().header().ByteSizeLong();
  Account& account = accounts_[claims.tenant];
  const bool truncates = is_truncation(request.put().header());
  if (fragment_bytes == 0 && !fits(claims, bytes, truncates ? 0 : kSlackBytes)) {
    if (!truncates || account.overdraft + bytes > kSlackBytes) return false;
    account.overdraft += bytes;
  }
  account.admit(bytes + fragment_bytes);
  return true;
}

void Quotas::credit(const std::string& tenant, HoldingKey key, const std::function<void()>& free) {
  const auto charged = [&] {
    const HoldingView* holding = store_.find(key);
    return holding ? charge_for(*holding) : 0;
  };
  Account& account = accounts_[tenant];
  const uint64_t before = charged();
  free();
  const uint64_t freed = before - std::min(before, charged());
  account.held_bytes -= std::min(account.held_bytes, freed);
  account.unseen_bytes += freed;
  account.overdraft -= std::min(account.overdraft, freed);
}

uint64_t Quotas::room_for_a_writer(const std::string& tenant) {
  const Account& account = accounts_[tenant];
  if (account.quota_bytes == 0) return UINT64_MAX;
  return unused_part_of_share(account) * static_cast<double>(share_of(account.quota_bytes));
}

// Placement compares nodes by the part of their memory that is free.
uint64_t Quotas::room_for_placement(const std::string& tenant) {
  const Account& account = accounts_[tenant];
  if (account.quota_bytes == 0) return UINT64_MAX;
  return unused_part_of_share(account) * static_cast<double>(capacity_bytes_);
}

double Quotas::unused_part_of_share(const Account& account) const {
  const auto share = static_cast<double>(std::max<uint64_t>(share_of(account.quota_bytes), 1));
  return std::max(1 - static_cast<double>(account.held_bytes) / share, kLeastUnusedPart);
}

// New sessions get only half, so that those that exist can still roll.
wire::SlotLimit Quotas::slot_limit(const Claims& claims, bool for_a_roll) const {
  const uint64_t slots = std::max(share_of(claims.quota_bytes) / kShareBytesPerSlot, kFewestSlots);
  wire::SlotLimit limit;
  limit.set_tenant(claims.tenant);
  limit.set_slots(claims.quota_bytes == 0 ? UINT64_MAX : for_a_roll ? 2 * slots : slots);
  limit.set_etcd_bytes(1 + share_of(claims.etcd_quota_bytes) / (for_a_roll ? 1 : 2));
  return limit;
}

bool Quotas::has_slot_left(const wire::SlotLimit& limit) {
  const Account& account = accounts_[limit.tenant()];
  recount_if_due(limit.tenant(), account.slots >= limit.slots());
  return account.slots < limit.slots();
}

bool Quotas::has_room_in_etcd(const wire::SlotLimit& limit) {
  const Account& account = accounts_[limit.tenant()];
  recount_if_due(limit.tenant(), account.etcd_bytes >= limit.etcd_bytes());
  return account.etcd_bytes < limit.etcd_bytes();
}

void Quotas::charge_slot(const wire::SlotLimit& limit) {
  Account& account = accounts_[limit.tenant()];
  ++account.slots;
  account.etcd_bytes += kUnpublishedSlotBytes;
}

std::string Quotas::why_no_bytes(const Claims& claims) {
  const Account& account = accounts_[claims.tenant];
  return fmt::format(
      "the tenant's quota is used up: its {} allow {} on each of {} nodes, and it has {} on one "
      "that it "
      "needs; see `shardkeep du`, and delete sessions or get a token with a larger `--quota`",
      format_bytes(claims.quota_bytes), format_bytes(share_of(claims.quota_bytes)), fleet_size_(),
      format_bytes(account.held_bytes + account.arriving_bytes));
}

std::string Quotas::why_no_slot(const wire::SlotLimit& limit) {
  return fmt::format(
      "the tenant's quota allows no more sessions or extents: a node has {} of its slots, and may "
      "have {}; "
      "delete sessions, or get a token with a larger `--quota`",
      accounts_[limit.tenant()].slots, limit.slots());
}

std::string Quotas::why_no_room_in_etcd(const wire::SlotLimit& limit) {
  return fmt::format(
      "the tenant's sessions have used up its quota in etcd: a node counts {}, and allows {}; "
      "delete "
      "sessions, or get a token with a larger `--etcd-quota`",
      format_bytes(accounts_[limit.tenant()].etcd_bytes), format_bytes(limit.etcd_bytes()));
}

bool Quotas::fits(const Claims& claims, uint64_t bytes, uint64_t slack_bytes) {
  Account& account = accounts_[claims.tenant];
  if (std::exchange(account.quota_bytes, claims.quota_bytes) == 0) account.counted_at = Time::min();
  uint64_t unlisted_bytes = store_.unlisted().with_prefix(claims.prefix());
  const auto within = [&](uint64_t unseen_bytes = 0) {
    const uint64_t total =
        account.held_bytes + account.arriving_bytes + unlisted_bytes + unseen_bytes + bytes;
    return total - std::min(total, slack_bytes) <= share_of(claims.quota_bytes);
  };
  recount_if_due(claims.tenant, !within(account.unseen_bytes));
  if (within()) return true;
  store_.unlisted().reclaim(claims.prefix());  // No write is refused for a reader's sake (R13).
  unlisted_bytes = store_.unlisted().with_prefix(claims.prefix());
  return within();
}

uint64_t Quotas::share_of(uint64_t quota_bytes) const {
  return quota_bytes / std::max<size_t>(fleet_size_(), 1);
}

void Quotas::recount_if_due(const std::string& tenant, bool is_in_the_way) {
  Account& account = accounts_[tenant];
  const Duration period = is_in_the_way ? kShortestCountPeriod : kLongestCountPeriod;
  if (clock_.now() < account.counted_at + period) return;
  const uint64_t held_before = account.held_bytes;
  account = {.arriving_bytes = account.arriving_bytes,
             .overdraft = account.overdraft,
             .quota_bytes = account.quota_bytes,
             .counted_at = clock_.now()};
  const std::string prefix = Claims{tenant}.prefix();
  const auto& sessions = store_.sessions();
  for (auto at = sessions.lower_bound(prefix); at != sessions.end(); ++at) {
    if (!at->first.starts_with(prefix)) break;
    account.slots += at->second.size();
    const auto extents = find_extents_(at->first);
    for (const HoldingKey key : at->second) {
      account.etcd_bytes += etcd_charge(extents, key.extent);
      if (account.quota_bytes != 0) account.held_bytes += charge_for(*store_.find(key));
    }
  }
  const uint64_t freed = held_before - std::min(held_before, account.held_bytes);
  account.overdraft -= std::min(account.overdraft, freed);
}

}  // namespace shardkeep
