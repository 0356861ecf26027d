// Reads and checks every block of a session, at the end of a run.
#pragma once

#include "real_backend.h"

namespace shardkeep::load {

// Uses a read-only handle, which neither fences nor repairs anything.
void read_back(RealBackend& backend, const std::string& name, std::function<void()> done);

}  // namespace shardkeep::load
