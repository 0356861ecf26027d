// Answers a List from the store: with a page of headers, or with an outline of the slot's records.
#pragma once

#include "core/store/storage.h"
#include "wire/message.pb.h"

namespace shardkeep {

// The store must have the holding. Reading a corrupt header drops it from the store.
wire::Listing listing_of(Storage& store, HoldingKey key, const wire::List& request);

}  // namespace shardkeep
