#include "core/repair/scan/freeing.h"

namespace shardkeep::repair {

SlotMask still_needed(Need need, const Copies& copies) {
  const auto count = [](SlotMask slots) { return static_cast<int>(slots.count()); };
  if (count(copies.staying & ~copies.guests) >= need.wanted) return {};
  const SlotMask possible = copies.staying | copies.going | copies.going_unseen | copies.unseen;
  const bool could_be_of_use = count(possible) >= need.least;
  return (copies.going | (could_be_of_use ? copies.going_unseen : SlotMask())) & ~copies.staying;
}

}  // namespace shardkeep::repair
