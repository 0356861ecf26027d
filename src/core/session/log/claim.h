// What a resume does to a mark's generation and label, and what a mark says to a conditional one
// (R22). These are pure functions. `mark` is of the manifest's open extent.
#pragma once

#include "core/session/log/proposer.h"

namespace shardkeep::log_end {

// Whether the mark has the claim's generation and label, from an earlier attempt of the same call.
bool is_made_in(const Resume& claim, const wire::Manifest& manifest, const wire::Mark& mark);
// Whether the claim may make its handle the owner.
bool may_take(const Resume& claim, const wire::Manifest& manifest, const wire::Mark& mark);
// Does so. The mark must be about to be written under a new ballot.
void take(const Resume& claim, const wire::Manifest& manifest, wire::Mark& mark);

enum class Standing : uint8_t {
  kWon,  // A later resume may have overtaken it.
  kRefused,
  kUnknown,  // So many have won since that the mark cannot tell whether it did before them.
};
// For a chosen mark that is not closed, and is no older than any that the claim has written.
Standing standing_of(const Resume& claim, const wire::Manifest& manifest, const wire::Mark& chosen);
// What a claim that has not won is told.
Error refusal_of(const Resume& claim, const wire::Manifest& manifest, const wire::Mark& chosen);

}  // namespace shardkeep::log_end
