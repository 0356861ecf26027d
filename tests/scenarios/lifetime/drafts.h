// What the tests of drafts and replacements share.
#pragma once

#include "core/session/sessions.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {

using Texts = std::vector<std::string>;

inline ScriptedSession draft_of(Scenario& s, const std::string& text, CreateOptions options = {}) {
  options.draft = true;
  ScriptedSession draft = s.create(text, options);
  EXPECT_TRUE(draft.append(text).ok() && draft.append(text).ok());
  return draft;
}

inline ScriptedSession old_session(Scenario& s) {
  ScriptedSession owner = s.create("old");
  EXPECT_TRUE(owner.append("old").ok() && owner.append("old").ok());
  return owner;
}

inline Future<Ok> publish(Scenario& s, const ScriptedSession& draft, bool replaces = true) {
  Future<Ok> published(s.world());
  draft.handle().publish({.kind = Change::Kind::kNothing}, replaces, kScriptTimeout,
                         published.callback());
  return published;
}

inline Future<Ok> discard(Scenario& s, const ScriptedSession& draft) {
  Future<Ok> discarded(s.world());
  draft.handle().discard(kScriptTimeout, discarded.callback());
  return discarded;
}

// The text of both blocks of the session that has the name, or the name of an error.
inline std::string seen(Scenario& s) {
  const Future<ScriptedSession> opened = s.open("reader");
  if (!opened.ok()) return opened.outcome();
  const Texts blocks = (*opened).blocks();
  (*opened).close();
  if (std::ranges::count(blocks, "<not_found>") > 0) return seen(s);  // It was replaced meanwhile.
  return blocks.size() == 2 && blocks[0] == blocks[1] ? blocks[0] : "a part";
}

// Manifests and links.
inline size_t keys_in_etcd(Scenario& s) {
  const Future<Texts> names(s.world());
  const Pending listing =
      list_sessions(s.client("reader").context(), "", kScriptTimeout, names.callback());
  return (*names).size();
}

}  // namespace shardkeep::sim
