// What a caller is told when the open extent has given it no majority, and a linearizable read of
// the manifest has shown nothing else to try (R8). This is a pure function: log_end.cc gathers the
// facts.
#pragma once

#include <cstdint>

namespace shardkeep {

struct EndFacts {
  int slots = 0;
  int gone = 0;
  int given_up = 0;  // Of the others: silent for so long that this process waits no more (R11).
  bool has_waited = false;  // No majority has answered for a while, before the read and after it.
  // Stewards, deletions and recoveries do not wait for a session to come back by itself, because
  // nothing of theirs rests on the end staying lost.
  bool is_for_an_application = false;
  bool has_successors = false;   // A roll may have been chosen, and its seal be on its way.
  bool awaits_recovery = false;  // After a rollback of etcd.
  bool may_be_revived = false;   // From disks (R18).
  int presumed_dead = 0;         // Of those that are not gone. That suffices to try a revival.
};

// All but the first three are *lost for now*.
enum class EndVerdict : uint8_t { kKeepTrying, kRevive, kLost, kSilent, kUnsealed, kUnrecovered };

constexpr EndVerdict verdict_on(const EndFacts& facts) {
  const auto in_time = [&](EndVerdict verdict) {
    return facts.has_waited ? verdict : EndVerdict::kKeepTrying;
  };
  const auto leave_no_majority = [&](int missing) { return 2 * missing >= facts.slots; };
  if (facts.is_for_an_application && facts.awaits_recovery)
    return in_time(EndVerdict::kUnrecovered);
  const bool is_silent = facts.has_waited && leave_no_majority(facts.gone + facts.given_up);
  if (facts.may_be_revived && !facts.awaits_recovery &&
      (is_silent || leave_no_majority(facts.gone + facts.presumed_dead))) {
    return EndVerdict::kRevive;
  }
  if (leave_no_majority(facts.gone)) {
    return facts.is_for_an_application && facts.has_successors ? in_time(EndVerdict::kUnsealed)
                                                               : EndVerdict::kLost;
  }
  return is_silent ? EndVerdict::kSilent : EndVerdict::kKeepTrying;
}

}  // namespace shardkeep
