// Lists a long session in steps, so that a resume can read before it has every header (R9).
//
// The first step has two extents, whatever the session's size: the open one, and the sealed one
// that is most likely to have the first critical block. The resume ends with that step. The others
// follow while the owner reads, in the order in which a stream needs them.
#pragma once

#include "core/session/log/header_lister.h"

namespace shardkeep {

// The scope is all extents if they have few records that the log has not seen. It always
// includes those that the lister has asked about already.
ListingScope first_listing_step(const Log& log, const HeaderLister& lister,
                                const wire::Manifest& manifest, const Limits& limits);

// Whether some extent is still waiting for its step.
bool has_listing_steps_left(const Log& log, const HeaderLister& lister);

// Takes the remaining steps for an owner. As `catch_up` does, it succeeds even if gaps remain. It
// has no deadline, and fails only if the handle can no longer be used. `confirm` is the owner's
// (R10).
[[nodiscard]] Pending list_the_rest(Context& context, Log& log, HeaderLister& lister,
                                    std::function<Pending(Callback<Ok>)> confirm,
                                    Callback<Ok> done);

}  // namespace shardkeep
