// The one rule by which repair frees anything (R13). Every release, every trim, and every swap that
// takes a node out of a slot asks it about each record, and is sent only if nothing is still
// needed.
#pragma once

#include "core/flow/slots.h"

namespace shardkeep::repair {

// What a record needs, of its fragments or of the copies of its header. Garbage needs nothing.
struct Need {
  int wanted = 0;  // On this many racks it is whole.
  int least = 0;   // With fewer than this it is of no use.
};

// For a record that no number of other slots can stand in for.
inline constexpr Need kEveryCopy{.wanted = kMaxSlots + 1};

// Where those copies are, by slot. A slot may name several nodes, and so be in several masks.
struct Copies {
  SlotMask staying;       // A node that keeps its copy has listed it.
  SlotMask going;         // A node that is to lose its copy has listed it.
  SlotMask going_unseen;  // A node that is to lose whatever it has was not heard.
  SlotMask unseen;        // Any other node that was not heard.
  SlotMask guests;        // They share their racks, so they make no record whole.
};

// The slots whose copies must not go. A copy may go if its slot keeps another, or if the record is
// whole without it. A node that was not heard counts as having a copy, and never as keeping one.
SlotMask still_needed(Need need, const Copies& copies);

}  // namespace shardkeep::repair
