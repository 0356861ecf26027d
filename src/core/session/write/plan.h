// Turns a change into records, by deciding the index of each, its pin and how much parity it is
// stored with.
#pragma once

#include <optional>
#include <vector>

#include "core/session/records/log.h"
#include "core/session/write/change.h"
#include "core/session/write/plans_in_flight.h"

namespace shardkeep {

// Plans against the session as it will be once the records in flight are acknowledged.
class WritePlanner {
 public:
  WritePlanner(const Log& log, PlansInFlight& in_flight, uint32_t max_blocks)
      : log_(log), in_flight_(in_flight), max_blocks_(max_blocks) {}

  // The result is empty if the change would have no effect. A commit is refused if any of its parts
  // is. The plans in flight are the same afterwards.
  Result<std::vector<Plan>> plan(const Change& change);

 private:
  // `appends` follow it in its commit.
  Result<std::optional<Plan>> plan_record(const Change& change, uint32_t appends) const;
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
  Plan plan_truncation(uint32_t blocks, uint32_t appends) const;
  Plan plan_demotion(uint32_t index) const;

  const Log& log_;
  PlansInFlight& in_flight_;
  uint32_t max_blocks_;
};

}  // namespace shardkeep
