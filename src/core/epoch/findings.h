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

  ExtentId id{};
  uint64_t position = 0;
  std::vector<FoundSlot> slots;  // Without stubs.
  int voters = 0;                // Those of the slots that are no copies.
  wire::Mark highest_vote;
  std::optional<wire::Mark> final_mark;  // From a copy.
  std::optional<wire::Lineage> lineage;
  uint32_t recoveries = 0;  // The session had this many when the extent was used.
  // Noted while the extent was open: see holder/drop_notes.h.
  RangeSet dropped;
  std::optional<wire::Opening> opening;
};

using Traces = std::map<ExtentId, Trace>;
// Under one name there may be remains of deleted sessions too.
using Findings = std::map<SessionId, Traces>;

void add_finding(Findings& findings, const wire::Member& member,
                 const wire::Holdings::Entry& holding);

}  // namespace shardkeep::epoch
