#pragma once

#include <functional>
#include <map>
#include <string>

#include "store/store.h"
#include "trust/token.h"
#include "wire/message.pb.h"

namespace shardkeep {

// How many nodes the cluster has, or 0 while that is not known.
using FleetSize = std::function<size_t()>;

// Holds each tenant to this node's even share of its quota, so that no node has to ask another. The
// store knows nothing of tenants, so this adds up what it lets in, and counts afresh when that sum
// is in the way or has grown old.
class Quotas {
 public:
  Quotas(const Clock& clock, const Store& store, FleetSize fleet_size)
      : clock_(clock), store_(store), fleet_size_(std::move(fleet_size)) {}

  bool knows_shares() const { return fleet_size_() > 0; }

  // Room for a fragment that is on its way, for as long as the result lives. Null if there is none.
  [[nodiscard]] Pending reserve(const Claims& claims, uint64_t bytes);
  // Charges for a request that has arrived, with its fragment if any. Marks, and records without
  // bytes, may go a little beyond the share, because truncating is a way back below it.
  [[nodiscard]] bool charge(const Claims& claims, const wire::Request& request,
                            uint64_t fragment_bytes);

 private:
  struct Account {
    uint64_t held_bytes = 0;
    uint64_t arriving_bytes = 0;
    Time counted_at = Time::min();
  };
  class Reservation;

  bool fits(const Claims& claims, uint64_t bytes, uint64_t slack_bytes);
  uint64_t count(const std::string& prefix) const;

  const Clock& clock_;
  const Store& store_;
  FleetSize fleet_size_;
  std::map<std::string, Account> accounts_;  // As many as there are tenants with a signed token.
};

}  // namespace shardkeep
