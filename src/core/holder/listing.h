// Answers a List from the store: with a page of headers, or with an outline of the slot's records.
#pragma once

#include "core/store/storage.h"
#include "wire/message.pb.h"

namespace shardkeep {

// The store must have the holding. Reading a corrupt header drops it from the store.
wire::Listing listing_of(Storage& store, HoldingKey key, const wire::List& request);

// The outline of all its records from that number on, unless that would take several answers.
std::optional<wire::Listing> whole_outline_of(const HoldingView& holding, uint32_t from);

}  // namespace shardkeep
