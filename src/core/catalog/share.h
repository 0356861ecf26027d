#pragma once

#include <memory>

#include "core/catalog/kv.h"
#include "wire/log.pb.h"

namespace shardkeep {

// A manifest as it was written at that revision, which nobody will change. It has a file of its own
// so that a program with thousands of nodes in it can link a version that keeps each only once.
std::shared_ptr<const wire::Manifest> share(const wire::Manifest& manifest, Revision changed_at);

}  // namespace shardkeep
