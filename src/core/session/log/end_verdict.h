// What a caller is told when the open extent has given it no quorum, and a linearizable read of
// the manifest has shown nothing else to try (R8). This is a pure function: log_end.cc gathers the
// facts.
#pragma once

#include <cstdint>

#include "wire/quorum.h"

namespace shardkeep {

struct EndFacts {
  Quorum quorum;
  Votes left;     // Those that are not gone.
  Votes awaited;  // Of those, all but the ones for which this process waits no more (R11).
  bool has_waited = false;  // No quorum has answered for a while, before the read and after it.
  // Stewards, deletions and recoveries do not wait for a session to come back by itself, because
  // nothing of theirs rests on the end staying lost.
  bool is_for_an_application = false;
  bool has_successors = false;   // A roll may have been chosen, and its seal be on its way.
  bool awaits_recovery = false;  // After a rollback of etcd.
  // A recovery may be exact, and the caller might give the session up if it were *lost* (R27).
  bool may_be_whole = false;
};

// All but the first two are *lost for now*.
enum class EndVerdict : uint8_t { kKeepTrying, kLost, kSilent, kUnsealed, kUnrecovered, kWhole };

constexpr EndVerdict verdict_on(const EndFacts& facts) {
  const auto in_time = [&](EndVerdict verdict) {
    return facts.has_waited ? verdict : EndVerdict::kKeepTrying;
  };
  if (facts.is_for_an_application && facts.awaits_recovery)
    return in_time(EndVerdict::kUnrecovered);
  if (!facts.quorum.is_met_by(facts.left)) {
    if (facts.may_be_whole) return in_time(EndVerdict::kWhole);
    return facts.is_for_an_application && facts.has_successors ? in_time(EndVerdict::kUnsealed)
                                                               : EndVerdict::kLost;
  }
  return facts.quorum.is_met_by(facts.awaited) ? EndVerdict::kKeepTrying
                                               : in_time(EndVerdict::kSilent);
}

}  // namespace shardkeep
