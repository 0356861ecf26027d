// Rounds for repair, which is in no hurry. They ask a bare majority, and the other slots only if
// one of those fails or is slow. Otherwise they are those of rounds.h.
#pragma once

#include "core/paxos/rounds.h"

namespace shardkeep {

[[nodiscard]] Pending lean_peek_round(Slots& slots, TallyHandler done);
[[nodiscard]] Pending lean_promise_round(Slots& slots, Ballot ballot, TallyHandler done);

}  // namespace shardkeep
