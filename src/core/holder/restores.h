// What a restore of etcd means for the slots that a node had before it (R8). The anchor counts the
// restores, and a slot is compared with that count. So noting a restore rewrites no slot, and needs
// no memory however many there are.
#pragma once

#include "core/store/storage.h"
#include "wire/status.pb.h"

namespace shardkeep {

// Whether the log may go on in a successor that etcd has forgotten.
bool was_closed_before_restore(const Storage& store, const wire::Vote& vote);

// What a new slot notes. A restore counts from its alarm on, before the node is told to trust it.
uint32_t restores_known(const Storage& store);

// Whether the slot must not vote yet, because etcd may have forgotten a recovery of its session.
bool is_withheld(const Storage& store, const wire::StoredHolding& state);

// The session's key in wire::Safety::Recovered.
uint64_t key_of_session(const std::string& name, SessionId id);
uint64_t key_of_session(const wire::StoredHolding& state);
// Adds this node's part of a survey's answer, if it knows of a restore.
void add_recovered_sessions(const Storage& store, wire::Safety& safety);

}  // namespace shardkeep
