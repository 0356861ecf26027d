// Notes when each fragment comes to an arena and when it goes: arenas.jsonl in docs/history.md.
#pragma once

#include <string>
#include <vector>

namespace shardkeep::load {

// An arena's file is named after its node. Returns only if the ledger cannot be written.
int keep_ledger(const std::vector<std::string>& arenas, const std::string& ledger);

}  // namespace shardkeep::load
