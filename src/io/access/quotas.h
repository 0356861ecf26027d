// What each tenant may keep on this node and in etcd: docs/operating/security.md has the rules.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "core/store/storage.h"
#include "io/crypto/token.h"
#include "wire/message.pb.h"
#include "wire/packed.h"

namespace shardkeep {

// How many nodes the cluster has, or 0 while that is not known.
using FleetSize = std::function<size_t()>;
// The extents of the manifest that this node has cached for a session, or none.
using FindExtents = std::function<std::vector<ExtentSize>(const std::string& session)>;

// Limits each tenant to this node's even share of its quota, so that no node has to ask another.
// The store knows nothing of tenants, so this adds up what it admits, and counts again when that
// sum would cause a refusal or has grown old.
class Quotas {
 public:
  Quotas(const Clock& clock, const Storage& store, FleetSize fleet_size, FindExtents find_extents)
      : clock_(clock),
        store_(store),
        capacity_bytes_(store.memory_use().capacity_bytes()),
        fleet_size_(std::move(fleet_size)),
        find_extents_(std::move(find_extents)) {}

  bool knows_shares() const { return fleet_size_() > 0; }

  // Reserves quota for a fragment that is arriving, for as long as the result lives. Null if the
  // quota is used up.
  [[nodiscard]] Pending reserve(const Claims& claims, const wire::Request& request,
                                uint64_t payload_bytes);
  // Charges for a request that has arrived, with its fragment if any. Records without a payload may
  // slightly exceed the share. Truncations have an allowance of their own however far the tenant is
  // beyond it, because they are how it gets back. Marks are never refused.
  [[nodiscard]] bool charge(const Claims& claims, const wire::Request& request,
                            uint64_t fragment_bytes);
  // Takes off the sum what `free` removes from the holding before it returns. A count is too rare
  // for this: between two of them, overwrites can add up to more than a whole share.
  void credit(const std::string& tenant, HoldingKey key, const std::function<void()>& free);

  // A session leaves nodes before their shares are used up, just as it does before their memory is.
  // Otherwise those with a share left might be too few for an extent. These are the most free bytes
  // that a tenant's writer is told of, and that the placement of its extents is told of.
  uint64_t room_for_a_writer(const std::string& tenant);
  uint64_t room_for_placement(const std::string& tenant);

  // Slots have a limit apart from bytes, so that a session can roll when the share is used up.
  wire::SlotLimit slot_limit(const Claims& claims, bool for_a_roll) const;
  bool has_slot_left(const wire::SlotLimit& limit);
  bool has_room_in_etcd(const wire::SlotLimit& limit);
  void charge_slot(const wire::SlotLimit& limit);

  // What a tenant is told at each of the three limits, with the figures.
  std::string why_no_bytes(const Claims& claims);
  std::string why_no_slot(const wire::SlotLimit& limit);
  std::string why_no_room_in_etcd(const wire::SlotLimit& limit);

 private:
  struct Account {
    void admit(uint64_t bytes) {
      held_bytes += bytes;
      unseen_bytes += bytes;
    }

    uint64_t held_bytes = 0;
    // By how much that may have become too low since the last count. On a disk, padding or the
    // index can take as much again as was admitted, and what is released may stay within a page.
    uint64_t unseen_bytes = 0;
    uint64_t arriving_bytes = 0;
    uint64_t overdraft = 0;  // Truncations beyond the share, less what has been freed since.
    uint64_t slots = 0;
    uint64_t etcd_bytes = 0;
    // That of its latest write here. Counting bytes walks all records, so only a quota causes it.
    uint64_t quota_bytes = 0;
    Time counted_at = Time::min();
  };

  bool fits(const Claims& claims, uint64_t bytes, uint64_t slack_bytes);
  double unused_part_of_share(const Account& account) const;
  uint64_t share_of(uint64_t quota_bytes) const;
  void recount_if_due(const std::string& tenant, bool is_in_the_way);

  const Clock& clock_;
  const Storage& store_;
  uint64_t capacity_bytes_;
  FleetSize fleet_size_;
  FindExtents find_extents_;
  std::map<std::string, Account> accounts_;  // As many as there are tenants with a signed token.
};

}  // namespace shardkeep
