// The large buffers of the benchmark.
#pragma once

#include "base/bytes.h"

namespace shardkeep::bench {

// Both last until the process ends. The first is as a new allocation comes from the system. The
// second has huge pages and has been written to, as an engine's buffers would be.
ByteSpan fresh_memory(size_t bytes);
ByteSpan used_memory(size_t bytes);

}  // namespace shardkeep::bench
