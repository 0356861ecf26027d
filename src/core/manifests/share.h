// Makes an immutable, shared copy of a manifest. This has a file of its own, so that the fleet
// simulator can link a version that keeps one copy for its thousands of nodes.
#pragma once

#include <memory>

#include "core/catalog/kv.h"
#include "wire/log.pb.h"

namespace shardkeep {

// `changed_at` is the revision at which the manifest was written.
std::shared_ptr<const wire::Manifest> share(const wire::Manifest& manifest, Revision changed_at);

}  // namespace shardkeep
