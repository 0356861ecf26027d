// What the tests of claims share.
#pragma once

#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {

inline Future<ScriptedSession> claim(Scenario& s, const std::string& host,
                                     std::optional<uint64_t> if_generation, Timeout timeout = {}) {
  return ScriptedSession::resume(s.client(host), kName, {host, if_generation, timeout});
}

inline Claim claim_of(const ScriptedSession& session) {
  return {kName, session.handle().label(), session.handle().generation()};
}

// What a new reader finds.
inline Claim present_claim(Scenario& s) {
  ScriptedSession reader = *s.open("reader");
  const Claim found = claim_of(reader);
  reader.close();
  return found;
}

inline Future<std::vector<Claim>> owned_by(Scenario& s, const std::vector<std::string>& labels) {
  const Future<std::vector<Claim>> found(s.world());
  s.client("scheduler").owned_by(labels, kScriptTimeout, found.callback());
  return found;
}

}  // namespace shardkeep::sim
