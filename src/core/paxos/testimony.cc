#include "core/paxos/testimony.h"

#include <algorithm>

#include "base/check.h"
#include "core/paxos/mark.h"
#include "core/paxos/roll.h"

namespace shardkeep {
namespace {

using Kind = Ruling::Kind;

// The index of a successor whose silent slots are a majority on their own, or 0.
size_t beyond_fencing(const Testimonies& all) {
  for (size_t i = 1; i < all.size(); ++i) {
    if (static_cast<int>(all[i].silent.count()) >= all[i].majority()) return i;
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

Ruling rule_on_recovery(const Testimonies& all) {
  check(!all.empty(), "a session has an open extent");
  const Testimony& open = all.front();
  const wire::Mark& mark = open.highest;
  const size_t next = named_by(mark, all);
  // Only a chosen roll leads to records, so no other slot can know better.
  if (next != 0 && continues(all[next].highest, mark)) return {Kind::kFollow, next, true};

  if ((open.silent | open.unchecked).any()) return {Kind::kAwait, 0};
  if (next != 0 && (all[next].silent | all[next].unchecked).any()) return {Kind::kAwait, next};
  if (const size_t other = beyond_fencing(all)) return {Kind::kAwait, other};

  // A deletion that fewer slots remember may have failed, and the session been used since.
  if (mark.deletion() && (open.is_exact() || open.holding_highest >= open.majority())) {
    return {Kind::kDelete};
  }
  const bool went_no_further = !mark.has_successor() || (next != 0 && all[next].is_exact() &&
                                                         length_of(all[next].highest) == 0);
  return {Kind::kCut, 0, open.is_exact() && went_no_further};
}

Ruling rule_on_revival(const Testimonies& all) {
  check(!all.empty(), "a session has an open extent");
  const wire::Mark& mark = all.front().highest;
  const size_t next = named_by(mark, all);
  for (const size_t extent : {size_t{0}, next}) {
    const Testimony& of = all[extent];
    if (!of.suffice_for_revival(of.on_disk | of.unchecked | of.silent)) return {Kind::kUnproved};
    if (!of.suffice_for_revival(of.on_disk)) return {Kind::kAwait, extent};
  }
  if (const size_t other = beyond_fencing(all)) return {Kind::kAwait, other};

  if (mark.deletion()) return {Kind::kDelete};
  if (next != 0 && continues(all[next].highest, mark)) return {Kind::kFollow, next, true};
  const bool went_no_further =
      !mark.has_successor() || (next != 0 && length_of(all[next].highest) == 0);
  return went_no_further ? Ruling{Kind::kCut, 0, true} : Ruling{Kind::kUnproved};
}

Ruling rule_on_deletion(const Testimonies& all) {
  check(!all.empty(), "a session has an open extent");
  if (all.front().may_have_majority() && !all.front().has_majority()) return {Kind::kAwait, 0};
  if (const size_t other = beyond_fencing(all)) return {Kind::kAwait, other};
  return {Kind::kDelete};
}

bool are_fenced(const Testimonies& all) {
  return std::ranges::none_of(all, &Testimony::may_have_majority);
}

}  // namespace shardkeep
