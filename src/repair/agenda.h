// What a steward finds wrong with a session, and what it means to do about it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "placement/placement.h"
#include "repair/census.h"
#include "session/log.h"

namespace shardkeep::repair {

// One request to one node.
struct Errand {
  NodeId node{};
  wire::Request request;
  SlotMask helpers;  // Those of a Restore's sources that may do the work in the node's place.
};

// A change to one slot of a sealed extent (R13).
struct SlotChange {
  enum class Kind : uint8_t {
    kBegin,    // Names an incoming holder.
    kRetire,   // The incoming holder becomes the holder.
    kCancel,   // The incoming holder goes.
    kReverse,  // As kRetire, but the old holder is still named.
  };

  Kind kind = Kind::kBegin;
  ExtentId extent{};
  int slot = 0;
  Fitness worst = Fitness::kPoor;  // With kBegin: the worst incoming holder that will do.
  Incarnation incarnation{};       // With kRetire: the one that has the copy.
};

// A live record that seems to have fragments beyond its n.
struct Surplus {
  ExtentId extent{};
  RecordId record;
  int wanted = 0;
  SlotMask slots;    // These have one to spare,
  SlotMask staying;  // if n lower ones of these have theirs.
};

struct BlockState {
  int8_t margin = 0;  // Fragments beyond k on nodes that answer. Below 0 the block is lost.
  bool degraded = false;
  bool seen = false;
};

struct Agenda {
  std::vector<Errand> releases;
  std::vector<Surplus> surpluses;
  bool roll = false;
  std::vector<SlotChange> changes;
  std::vector<Errand> adoptions;
  std::vector<Errand> restores;

  std::vector<std::pair<uint32_t, BlockState>> blocks;  // By index, those that were looked at.
  uint64_t bytes_left = 0;
  bool has_strays = false;  // Records that are not in the log, and may yet come to be.
  bool unsure = false;      // A holder is silent, but not known to be down.
  std::optional<Time> grace_ends;
  std::string obstacle;  // In words, for an operator.

  bool has_work() const {
    return roll || !changes.empty() || !adoptions.empty() || !restores.empty();
  }
};

struct Findings {
  const wire::Manifest& manifest;
  const Census& census;
  // Chosen before the census began. Later records were still being written while it was taken.
  const wire::Mark& mark;
  // At that mark or a later one. It says which records are live, and their classes.
  const Log& log;
  // Without the catalog, redundancy can still be restored on the extents' spare slots.
  bool may_swap = true;
};

// Sends nothing and changes nothing.
Agenda draw_up_agenda(Workshop& shop, const Findings& findings);

}  // namespace shardkeep::repair
