// The one rule for which slots of an open extent decide a round (R18): a majority of warm votes, or
// all but t of any kind. Any two such quorums share a slot that has forgotten nothing, as long as
// no more disks than the slack have gone back unnoticed.
#pragma once

#include <algorithm>

#include "wire/log.pb.h"

namespace shardkeep {

// A vote is cold from its node's reboot until its extent ends.
struct Votes {
  constexpr void add(bool is_cold) { ++(is_cold ? cold : warm); }
  constexpr int all() const { return warm + cold; }

  int warm = 0;
  int cold = 0;
};

struct Quorum {
  constexpr int majority() const { return slots / 2 + 1; }
  constexpr int all_but_t() const { return std::max(majority(), slots - tolerance); }
  constexpr int slack() const { return all_but_t() + majority() - slots - 1; }

  // How many of these votes it can do without, whichever they are.
  constexpr int margin_of(Votes votes) const {
    return std::max(votes.warm - majority(), votes.all() - all_but_t());
  }
  constexpr bool is_met_by(Votes votes) const { return margin_of(votes) >= 0; }

  int slots = 0;
  int tolerance = 0;
};

inline Quorum quorum_of(const wire::Extent& extent) {
  return {extent.slots_size(), static_cast<int>(extent.code().tolerance())};
}

}  // namespace shardkeep
