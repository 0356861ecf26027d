// What a slot's own mark means for its records: none that it includes is erased, and no other gets
// the name of one. That holds even against a restored or cloned copy of the owner (R29).
#pragma once

#include "core/store/storage.h"
#include "wire/slot.pb.h"

namespace shardkeep {

// Erases the release's abandoned records, unless the mark may include them. A mark that the release
// overrules includes none.
void erase_abandoned(Storage& store, HoldingKey key, const wire::Mark& mark,
                     const wire::Release& release);

// Erases the records beyond the mark that have the name of one in the log, but another fingerprint.
void erase_strays(Storage& store, HoldingKey key, const wire::Mark& mark,
                  const wire::Fingerprints& of_the_log);

// Those of the mark's records around this one, or none unless the mark includes it.
wire::Fingerprints fingerprints_around(Storage& store, HoldingKey key, const wire::Mark& mark,
                                       RecordId record);

}  // namespace shardkeep
