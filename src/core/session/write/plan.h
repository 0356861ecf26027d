// Turns a change into a record, by deciding its index, its pin and how much parity it is stored
// with.
#pragma once

#include <deque>
#include <optional>

#include "core/session/records/log.h"
#include "core/session/write/change.h"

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

// Plans against the session as it will be once the records in flight are acknowledged.
class WritePlanner {
 public:
  WritePlanner(const Log& log, const std::deque<const Plan*>& in_flight, uint32_t max_blocks)
      : log_(log), in_flight_(in_flight), max_blocks_(max_blocks) {}

  // The result is empty if the change would have no effect.
  Result<std::optional<Plan>> plan(const Change& change) const;

 private:
  uint32_t size() const;
  const wire::RecordHeader::Block* written_in_flight(uint32_t index) const;
  const std::string& name_of(uint32_t index) const;
  bool is_pinned(uint32_t index) const;
  bool is_critical(uint32_t index, uint32_t blocks) const;  // If the session had that many.
  bool is_certain(uint32_t index) const;  // No gap in the log could have overwritten it.
  bool is_still(const Change& change) const;
  Status check(const Change& change, uint32_t index) const;
  Status check_name(const std::string& name, uint32_t index) const;

  Plan plan_append(const Change& change) const;
  Plan plan_block(const Change& change, uint32_t index, bool pins) const;
  Plan plan_truncation(uint32_t blocks) const;
  Plan plan_demotion(uint32_t index) const;

  const Log& log_;
  const std::deque<const Plan*>& in_flight_;
  uint32_t max_blocks_;
};

}  // namespace shardkeep
