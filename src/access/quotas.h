#pragma once

#include <map>
#include <string>

#include "store/store.h"
#include "trust/token.h"

namespace shardkeep {

// What each tenant with a quota keeps on this node. The store knows nothing of tenants, so this
// adds up what it lets in, and counts afresh when that sum is in the way or has grown old.
class Quotas {
 public:
  Quotas(const Clock& clock, const Store& store) : clock_(clock), store_(store) {}

  // Room for a fragment that is on its way, for as long as the result lives. Null if there is none.
  [[nodiscard]] Pending reserve(const Claims& claims, uint64_t bytes);
  // Charges for a record that has arrived. One without bytes may go a little beyond the quota,
  // because truncating is a way back below it.
  [[nodiscard]] bool charge(const Claims& claims, uint64_t bytes);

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
  std::map<std::string, Account> accounts_;  // As many as there are tenants with a signed token.
};

}  // namespace shardkeep
