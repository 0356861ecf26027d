// The last act of a run: every block of a session is read and checked.
#pragma once

#include "real_backend.h"

namespace shardkeep::load {

// Uses a read-only handle, which neither fences nor repairs anything.
void read_back(RealBackend& backend, const std::string& name, std::function<void()> done);

}  // namespace shardkeep::load
