// What marks and manifests say of forks, and of a forkable session's end.
#pragma once

#include <cstdint>

#include "shardkeep/snapshot.h"
#include "wire/log.pb.h"

namespace shardkeep {

// The most ancestors of a fork.
inline constexpr int kMaxBases = 32;

// The owner of a forkable session that has been deleted (F4).
inline constexpr uint64_t kNobody = UINT64_MAX;

// Whether the mark, once chosen, has decided that its session is deleted.
inline bool ends_the_session(const wire::Mark& mark) {
  return mark.deletion() || mark.owner() == kNobody;
}

inline bool is_retired(const wire::Manifest& manifest) { return manifest.forkable().retired(); }

// Whether the session is deleted at this mark of its open extent, which stays open all the same.
inline bool is_given_up(const wire::Manifest& manifest, const wire::Mark& mark) {
  return manifest.has_forkable() && (mark.owner() == kNobody || is_retired(manifest));
}

// The length with which the session began.
inline uint32_t inherited_blocks(const wire::Manifest& manifest) {
  return manifest.bases().empty() ? 0 : manifest.bases().rbegin()->blocks();
}

}  // namespace shardkeep
