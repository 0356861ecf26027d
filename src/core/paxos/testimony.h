// What the slots of a session's last extents say when no majority is left to ask, and what follows
// from it for a recovery or a deletion (R8). These are pure functions: hearing.h does the asking.
#pragma once

#include <vector>

#include "core/flow/slots.h"

namespace shardkeep {

// Of one extent. A slot that is in none of the masks is gone.
struct Testimony {
  uint64_t extent = 0;
  int slots = 0;
  SlotMask silent;     // It may still vote, and may remember more than the others.
  SlotMask voting;     // It has answered, and still votes.
  SlotMask ended;      // It has given up its vote with its memory intact, and told its last mark.
  wire::Mark highest;  // That any slot remembers, or else the one with which the extent started.
  int holding_highest = 0;  // How many slots remember just that one.
  int tolerance = 0;
  SlotMask on_disk;    // Whatever else it is, its node's disk has its whole vote (R17).
  SlotMask unchecked;  // Its node does not know that yet.
  // A slot has heard of a recovery that the manifest lacks, so the log may have gone on elsewhere.
  bool is_overtaken = false;

  int majority() const { return slots / 2 + 1; }
  bool has_majority() const { return static_cast<int>(voting.count()) >= majority(); }
  bool may_have_majority() const {
    return static_cast<int>((voting | silent).count()) >= majority();
  }
  // Whether `highest` includes every mark that was ever chosen: no majority avoids the ended slots.
  bool is_exact() const {
    return (!is_overtaken && static_cast<int>(ended.count()) > slots - majority()) ||
           suffice_for_revival(on_disk);
  }
  // That is more than the proof needs, because a disk may have gone back unnoticed.
  bool suffice_for_revival(SlotMask witnesses) const {
    return !is_overtaken && static_cast<int>(witnesses.count()) >= slots - tolerance;
  }
};

// The open extent first, and then each reserved successor, in which an owner may be writing.
using Testimonies = std::vector<Testimony>;

struct Ruling {
  enum class Kind : uint8_t {
    kAwait,   // The silent slots of `extent` must answer, or their nodes be forgotten.
    kFollow,  // The log went on in `extent`, straight after the highest mark.
    kDelete,
    kCut,       // The log ends at the highest mark, and goes on in a new extent.
    kUnproved,  // Too few disks can ever testify for a revival.
  };

  Kind kind = Kind::kAwait;
  size_t extent = 0;      // An index of the testimonies.
  bool is_exact = false;  // No acknowledged write can be missing.
  bool operator==(const Ruling&) const = default;
};

// For a session whose end is lost. kCut and kDelete may be carried out only once `are_fenced`.
Ruling rule_on_recovery(const Testimonies& all);
// For a session without a majority (R18). It is exact, and nothing may be carried out until the
// votes have been ended.
Ruling rule_on_revival(const Testimonies& all);
// kAwait or kDelete. Silent slots matter only if they could be part of a majority.
Ruling rule_on_deletion(const Testimonies& all);

// Whether none of the extents can ever have a majority again.
bool are_fenced(const Testimonies& all);

}  // namespace shardkeep
