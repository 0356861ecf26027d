// Manifests of the size that the fleet's sessions have, and the changes that a power event brings.
#pragma once

#include <string>

#include "base/runtime.h"
#include "core/catalog/manifests.h"

namespace shardkeep::catalogbench {

// Three racks of 200 are among the 14 of one session in five.
inline constexpr int kOneHitIn = 5;

std::string session_name(int session);
SessionId session_id(int session);
wire::Manifest draw_manifest(int session, Random& random);

// Each leaves a manifest alone that has had the change already.
Manifests::Edit rolling(Random& random);
Manifests::EditAction name_incoming(wire::Manifest& manifest);
Manifests::EditAction retire_holder(wire::Manifest& manifest);

}  // namespace shardkeep::catalogbench
