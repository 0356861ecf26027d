#include "core/store/witness.h"

namespace shardkeep {

bool Witness::begin(uint64_t found, Incarnation fresh) {
  const bool unbroken = incarnation_ != 0 && (found == digest_ || found == next_digest_);
  // The incarnation changes first, so that the old one is never paired with the new digest.
  if (!unbroken) renew(fresh);
  // The node is about to answer from this state, so the other digest must not match any more.
  publish(digest_, found);
  publish(next_digest_, found);
  return unbroken;
}

void Witness::renew(Incarnation fresh) { publish(incarnation_, raw(fresh)); }

void Witness::prepare(uint64_t entry_digest) { publish(next_digest_, digest_ ^ entry_digest); }

void Witness::commit() { publish(digest_, next_digest_); }

}  // namespace shardkeep
