// What a node stores with its data about the etcd that it trusts (R13).
#pragma once

#include "core/catalog/catalog.h"
#include "core/server/identity.h"
#include "core/store/storage.h"

namespace shardkeep {

CatalogStamp known_stamp(const Storage& store, const IdentityRecord& record);
Landmarks landmarks_of(const wire::CatalogAnchor& anchor);

// Stores the catalog's stamp and landmarks, if they have changed.
void store_anchor(const Catalog& catalog, Storage& store);
// This one cannot wait for that, because the session's first write is about to be acknowledged.
void store_newest(const Landmark& newest, Storage& store);

}  // namespace shardkeep
