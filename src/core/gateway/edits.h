// What a gateway's requests do to a manifest. Each may find its own change made already.
#pragma once

#include "core/manifests/manifests.h"

namespace shardkeep {

// Whether the Prepare still calls for a new extent.
bool lacks_successor(const wire::Manifest& manifest, const wire::Prepare& prepare);

Manifests::EditAction add_to(wire::Manifest& manifest, const wire::Prepare& prepare,
                             const wire::Extent& successor);
Manifests::EditAction seal_in(wire::Manifest& manifest, const wire::Seal& seal);
Manifests::EditAction drop_from(wire::Manifest& manifest, const wire::Drop& drop);

}  // namespace shardkeep
