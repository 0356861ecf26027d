// Notes when each fragment enters and leaves an arena: arenas.jsonl in docs/testing/history.md.
#pragma once

#include <string>
#include <vector>

namespace shardkeep::load {

// Each is an arena's file, or the folder of a node with a disk, and is named after its node.
// Returns only if the ledger cannot be written.
int keep_ledger(const std::vector<std::string>& arenas, const std::string& ledger);

}  // namespace shardkeep::load
