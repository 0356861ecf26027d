#include "core/holder/restores.h"

#include <algorithm>
#include <map>

#include "base/hash.h"

namespace shardkeep {

bool was_closed_before_restore(const Storage& store, const wire::Vote& vote) {
  // Other nodes may be told to trust the restored etcd before this one is, so the alarm counts too.
  return vote.mark().closed() && (vote.closed_before_restore() || store.anchor().went_back() ||
                                  vote.restores_when_closed() != store.anchor().restores());
}

uint32_t restores_known(const Storage& store) {
  return store.anchor().restores() + (store.anchor().went_back() ? 1 : 0);
}

// A node that has only raised the alarm cannot check its slots, since it does not trust etcd yet.
bool is_withheld(const Storage& store, const wire::StoredHolding& state) {
  return (store.anchor().unchecked() || store.anchor().went_back()) &&
         state.restores() != restores_known(store);
}

// A tenant chooses its sessions' ids, but not all of their names.
uint64_t key_of_session(const std::string& name, SessionId id) {
  return mix(hash_of(name), raw(id));
}

uint64_t key_of_session(const wire::StoredHolding& state) {
  return key_of_session(state.session(), SessionId{state.session_id()});
}

void add_recovered_sessions(const Storage& store, wire::Safety& safety) {
  if (store.anchor().restores() == 0 && !store.anchor().went_back()) return;
  std::map<uint64_t, uint32_t> highest;
  for (const auto& [session, holdings] : store.sessions()) {
    for (const HoldingKey key : holdings) {
      const wire::StoredHolding& state = store.find(key)->state;
      if (state.vote().recoveries() == 0) continue;
      uint32_t& count = highest[key_of_session(state)];
      count = std::max(count, state.vote().recoveries());
    }
  }
  for (const auto& [session, recoveries] : highest) {
    wire::Safety::Recovered& entry = *safety.add_recovered();
    entry.set_session(session);
    entry.set_recoveries(recoveries);
  }
}

}  // namespace shardkeep
