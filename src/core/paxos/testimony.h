// What the slots of a session's last extents say when no quorum is left to ask, and what follows
// from it for a recovery or a deletion (R8). These are pure functions: hearing.h does the asking.
#pragma once

#include <vector>

#include "core/flow/slots.h"

namespace shardkeep {

// Of one extent. A slot that is in none of the masks is gone.
struct Testimony {
  uint64_t extent = 0;
  Quorum quorum;
  SlotMask silent;     // It may still vote, and may remember more than the others.
  SlotMask voting;     // It has answered, and still votes.
  SlotMask ended;      // It has given up its whole vote, and told its last mark.
  wire::Mark highest;  // That any slot remembers, or else the one with which the extent started.
  SlotMask holding_highest;
  // Whatever else it is:
  SlotMask cold;
  SlotMask on_disk;  // Its node's disk has its whole vote (R17).
  // A slot has heard of a recovery that the manifest lacks, so the log may have gone on elsewhere.
  bool is_overtaken = false;

  bool is_quorum(SlotMask slots) const;
  bool has_quorum() const { return is_quorum(voting); }
  bool may_have_quorum() const { return is_quorum(voting | silent); }
  // Whether no quorum can ever form again if only these slots go on voting, even if as many disks
  // as the slack allows forget that their votes have ended (R26).
  bool is_fenced_but_for(SlotMask left) const;
  // Whether `highest` includes every mark that was ever chosen, or ever will be (R26).
  bool is_exact() const;
  // Whether so few disks lack their votes that a recovery may be exact (R27).
  // Otherwise a deletion in that mark may have failed, and the session been used since.
  bool is_highest_sure() const { return is_exact() || is_quorum(holding_highest); }
  bool may_be_whole_on_disks() const;
};

// The open extent first, and then each reserved successor, in which an owner may be writing.
using Testimonies = std::vector<Testimony>;

struct Ruling {
  enum class Kind : uint8_t {
    kAwait,   // The silent slots of `extent` must answer, or their nodes be forgotten.
    kFollow,  // The log went on in `extent`, straight after the highest mark.
    kDelete,
    kCut,  // The log ends at the highest mark, and goes on in a new extent.
  };

  Kind kind = Kind::kAwait;
  size_t extent = 0;      // An index of the testimonies.
  bool is_exact = false;  // No acknowledged write can be missing.
  bool operator==(const Ruling&) const = default;
};

// For a session whose end is lost. kCut and kDelete may be carried out only once `are_fenced`.
Ruling rule_on_recovery(const Testimonies& all);
// kAwait or kDelete. Silent slots matter only if they could be part of a quorum.
Ruling rule_on_deletion(const Testimonies& all);

// Whether none of the extents can ever have a quorum again.
bool are_fenced(const Testimonies& all);

}  // namespace shardkeep
