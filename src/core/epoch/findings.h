// What the members hold of one session, summed up by extent.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/range_set.h"
#include "wire/epoch.pb.h"

namespace shardkeep::epoch {

struct FoundSlot {
  int slot = 0;
  wire::Holder holder;  // Without an incarnation if it is a copy that repair has made.
  uint32_t records = 0;
};

// All that is left of one extent.
struct Trace {
  const wire::Mark& mark() const { return final_mark ? *final_mark : highest_vote; }
  bool has_records() const;
  // The final mark that its past has for the extent in that position, or null.
  const wire::Mark* cut_at(uint64_t earlier) const;

  ExtentId id{};
  uint64_t position = 0;
  std::vector<FoundSlot> slots;  // Without stubs.
  int voters = 0;                // Those of the slots that are no copies.
  wire::Mark highest_vote;
  std::optional<wire::Mark> final_mark;  // From a copy, or from a later extent's past.
  std::optional<wire::Mark> noted_cut;   // In place of that past: see holder/drop_notes.h.
  std::optional<wire::Lineage> lineage;
  std::optional<wire::Past> past;
  bool was_in_the_log = false;  // At the upgrade from release 0.2.0, which had placed it.
  bool is_used = false;         // Some slot has been asked to vote, or told a count of recoveries.
  uint32_t recoveries = 0;      // The session had this many when the extent was used.
  // Positions that the manifest lacked while the extent was open: see holder/drop_notes.h.
  RangeSet dropped;
  std::optional<wire::Opening> opening;
};

using Traces = std::map<ExtentId, Trace>;
bool has_records(const Traces& traces);
// Under one name there may be remains of deleted sessions too.
using Findings = std::map<SessionId, Traces>;

void add_finding(Findings& findings, const wire::Member& member,
                 const wire::Holdings::Entry& holding);

}  // namespace shardkeep::epoch
