// Turns a change into a record, by deciding its index, its class and its effect on the critical
// window.
#pragma once

#include <optional>
#include <vector>

#include "core/session/records/log.h"
#include "core/session/write/change.h"

namespace shardkeep {

struct Plan {
  wire::RecordHeader header;  // The writer adds the number, the ballot and the checksum.
  uint32_t index = 0;
  uint32_t blocks_after = 0;
  bool stored_as_critical = false;
};

// Plans against the session as it will be once the records in flight are acknowledged.
class WritePlanner {
 public:
  WritePlanner(const Log& log, std::vector<const Plan*> in_flight, uint32_t max_blocks)
      : log_(log), in_flight_(std::move(in_flight)), max_blocks_(max_blocks) {}

  // The result is empty if the change would have no effect.
  Result<std::optional<Plan>> plan(const Change& change) const;

  // The bulk blocks of the window at this length, which is at most the present one. Nothing may be
  // in flight.
  std::vector<uint32_t> to_promote(uint32_t blocks) const;

  // Whether the block is bulk inside the window, although the caller has not demoted it. That
  // happens when a truncation could not promote it.
  bool is_owed_a_promotion(uint32_t index) const;

 private:
  using Class = wire::RecordHeader::Class;

  uint32_t size() const;
  const wire::RecordHeader::Block* written_in_flight(uint32_t index) const;
  const std::string& name_of(uint32_t index) const;
  Class class_of(uint32_t index) const;
  bool is_bulk_on_request(uint32_t index) const;
  bool in_window(uint32_t index, uint32_t blocks) const;
  bool is_certain(uint32_t index) const;  // No gap in the log could have overwritten it.
  bool is_still(const Change& change) const;
  Status check(const Change& change, uint32_t index) const;
  Status check_name(const std::string& name, uint32_t index) const;

  Plan plan_append(const Change& change) const;
  Plan plan_overwrite(const Change& change) const;
  Plan plan_block(const Change& change, uint32_t index, Class tier) const;
  Plan plan_move(const Change& change) const;
  Plan plan_demotion(uint32_t index, bool on_request) const;

  const Log& log_;
  std::vector<const Plan*> in_flight_;
  uint32_t max_blocks_;
};

}  // namespace shardkeep
