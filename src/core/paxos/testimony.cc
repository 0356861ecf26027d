#include "core/paxos/testimony.h"

#include <algorithm>

#include "base/check.h"
#include "core/paxos/mark.h"
#include "core/paxos/roll.h"

namespace shardkeep {
namespace {

using Kind = Ruling::Kind;

int count(SlotMask slots) { return static_cast<int>(slots.count()); }

// The index of a successor that cannot be fenced without its silent slots, or 0.
size_t beyond_fencing(const Testimonies& all) {
  for (size_t i = 1; i < all.size(); ++i) {
    if (!all[i].is_fenced_but_for(all[i].silent)) return i;
  }
  return 0;
}

// The index of the successor that the mark names, or 0 if the manifest has not reserved it.
size_t named_by(const wire::Mark& mark, const Testimonies& all) {
  for (size_t i = 1; i < all.size(); ++i) {
    if (mark.has_successor() && all[i].extent == mark.successor().extent().id()) return i;
  }
  return 0;
}

}  // namespace

bool Testimony::is_quorum(SlotMask slots) const {
  return quorum.is_met_by({.warm = count(slots & ~cold), .cold = count(slots & cold)});
}

bool Testimony::is_fenced_but_for(SlotMask left) const {
  const int forgetful = std::min(count(on_disk & ~left), quorum.slack());
  return !quorum.is_met_by({.warm = count(left), .cold = forgetful});
}

// Memory forgets no end, so without disks it is enough that no majority avoids the ended slots.
bool Testimony::is_exact() const {
  const bool meet_every_majority = count(ended & ~on_disk) > quorum.slots - quorum.majority();
  return !is_overtaken && (is_quorum(ended) || meet_every_majority);
}

bool Testimony::may_be_whole_on_disks() const {
  return !is_overtaken && count(silent | voting | on_disk) >= quorum.all_but_t();
}

Ruling rule_on_recovery(const Testimonies& all) {
  check(!all.empty(), "a session has an open extent");
  const Testimony& open = all.front();
  const wire::Mark& mark = open.highest;
  const size_t next = named_by(mark, all);
  // Only a chosen roll leads to records, so no other slot can know better.
  if (next != 0 && continues(all[next].highest, mark)) return {Kind::kFollow, next, true};

  if (open.silent.any()) return {Kind::kAwait, 0};
  if (next != 0 && all[next].silent.any()) return {Kind::kAwait, next};
  if (const size_t other = beyond_fencing(all)) return {Kind::kAwait, other};

  if (mark.deletion() && open.is_highest_sure()) return {Kind::kDelete};
  const bool went_no_further = !mark.has_successor() || (next != 0 && all[next].is_exact() &&
                                                         length_of(all[next].highest) == 0);
  return {Kind::kCut, 0, open.is_exact() && went_no_further};
}

Ruling rule_on_deletion(const Testimonies& all) {
  check(!all.empty(), "a session has an open extent");
  if (all.front().may_have_quorum() && !all.front().has_quorum()) return {Kind::kAwait, 0};
  if (const size_t other = beyond_fencing(all)) return {Kind::kAwait, other};
  return {Kind::kDelete};
}

bool are_fenced(const Testimonies& all) {
  return std::ranges::all_of(
      all, [](const Testimony& of) { return of.is_fenced_but_for(of.voting | of.silent); });
}

}  // namespace shardkeep
