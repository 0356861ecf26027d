// One question to all slots of an open extent, and what a majority make of it. The Slots must
// outlive the round.
#pragma once

#include <functional>

#include "peers/slots.h"

namespace shardkeep {

struct Tally {
  enum class Outcome : uint8_t {
    kMajority,
    kRefused,     // Some slot has promised a higher ballot.
    kTooFew,      // No majority this time.
    kImpossible,  // So many slots are gone that there can never be one.
  };

  Outcome outcome = Outcome::kTooFew;
  Ballot promised{};        // The highest that any slot reported.
  wire::Mark highest;       // Of those that count in a majority, or that refused.
  int holding_highest = 0;  // How many of them hold exactly that mark.
  wire::Mark remembered;    // The highest that any node reported, whether it counts or not.
  bool closed_before_restore = false;  // By the word of any that count.
};

using TallyHandler = std::function<void(const Tally&)>;

[[nodiscard]] Pending promise_round(Slots& slots, Ballot ballot, Duration timeout,
                                    TallyHandler done);
[[nodiscard]] Pending accept_round(Slots& slots, const wire::Mark& mark, Duration timeout,
                                   TallyHandler done);
[[nodiscard]] Pending peek_round(Slots& slots, Duration timeout, TallyHandler done);

// As accept_round, for a mark that is chosen already (R10). It asks a bare majority, and the other
// slots only if one of those fails or is slow.
[[nodiscard]] Pending confirm_round(Slots& slots, const wire::Mark& mark, Duration timeout,
                                    TallyHandler done);

// As peek_round, but when there is no majority it hears everybody out.
[[nodiscard]] Pending salvage_round(Slots& slots, Duration timeout, TallyHandler done);

}  // namespace shardkeep
