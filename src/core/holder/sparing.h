// A rolled-back etcd lacks the sessions that were created after its snapshot, just as if they had
// been deleted. A newer snapshot may yet turn up. So a node that enters an epoch *spares* them,
// until the operator's command has found none, or has been told to give them up (R8).
#pragma once

#include <set>
#include <string>

#include "core/store/storage.h"
#include "wire/extent.h"

namespace shardkeep {

void set_sparing(Storage& store, bool spares);

// The sessions of that name which must stay even if etcd lacks them: none of their slots here shows
// that etcd has had them in this epoch.
std::set<uint64_t> spared_ids(const Storage& store, const std::string& session);

// Whether the session has vanished, and this is a late node that has records of it.
bool has_remains_of_vanished(const Storage& store, const wire::Manifest& manifest);

}  // namespace shardkeep
