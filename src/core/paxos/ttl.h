// A session's time to live, which its owner changes in the mark and then copies into the manifest
// (R12). These are pure functions.
#pragma once

#include "wire/log.pb.h"

namespace shardkeep {

// The one that holds. `mark` is of the manifest's open extent.
inline wire::TimeToLive ttl_of(const wire::Manifest& manifest, const wire::Mark& mark) {
  if (mark.ttl().serial() > manifest.ttl_serial()) return mark.ttl();
  wire::TimeToLive ttl;
  ttl.set_ms(manifest.ttl_ms());
  ttl.set_serial(manifest.ttl_serial());
  return ttl;
}

// The mark must be about to be written under a new ballot.
inline void change_ttl(const wire::Manifest& manifest, wire::Mark& mark, uint64_t ms) {
  const wire::TimeToLive old = ttl_of(manifest, mark);
  if (old.ms() == ms) return;
  mark.mutable_ttl()->set_ms(ms);
  mark.mutable_ttl()->set_serial(old.serial() + 1);
}

// Returns false, and changes nothing, unless it is later than the manifest's own.
inline bool adopt_ttl(wire::Manifest& manifest, const wire::TimeToLive& ttl) {
  if (ttl.serial() <= manifest.ttl_serial()) return false;
  manifest.set_ttl_ms(ttl.ms());
  manifest.set_ttl_serial(ttl.serial());
  return true;
}

}  // namespace shardkeep
