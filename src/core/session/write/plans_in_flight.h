// The plans of the records that are not acknowledged yet, in the order of the log. A commit may
// have thousands, and each is planned against all before it, so they are found by index and name.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "wire/extent.h"

namespace shardkeep {

struct Plan {
  wire::RecordHeader header;  // The writer adds the number, the ballot and the checksum.
  uint32_t index = 0;
  uint32_t blocks_after = 0;
  bool stored_as_critical = false;
  // What it does to other blocks, whose parity only the steward changes (R2).
  bool makes_a_block_bulk = false;
  bool makes_blocks_critical = false;
};

class PlansInFlight {
 public:
  // The plan must stay where it is until it is popped.
  void push_back(const Plan& plan);
  void pop_front();
  void pop_back();

  // These are null if there is none.
  const Plan* last() const { return plans_.empty() ? nullptr : plans_.back(); }
  const Plan* last_write_of(uint32_t index) const;
  const Plan* last_write_or_demotion_of(uint32_t index) const;
  // The blocks that some plan gives this name.
  std::vector<uint32_t> named(const std::string& name) const;

 private:
  std::deque<const Plan*> plans_;
  // Entries with one key are in the order of the log.
  std::multimap<uint32_t, const Plan*> by_index_;
  std::multimap<std::string, uint32_t> by_name_;
};

}  // namespace shardkeep
