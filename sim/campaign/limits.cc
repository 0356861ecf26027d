#include "sim/campaign/limits.h"

#include "core/paxos/mark.h"

namespace shardkeep::sim {

const char* limit_reached_by_extent(const Log& log, const Limits& limits) {
  if (length_of(log.mark()) >= limits.extent_records) return "limits.extent_records";
  size_t bytes = 0;
  log.table().for_each_version([&](const Version& version) {
    if (raw(version.extent) == open_extent(log.manifest()).id()) bytes += version.size;
  });
  return bytes >= limits.extent_bytes ? "limits.extent_bytes" : nullptr;
}

std::string find_excess(const Edit& edit, uint32_t index, const Limits& limits) {
  if (edit.kind != Edit::Kind::kAppend && edit.kind != Edit::Kind::kOverwrite) return "";
  if (index >= limits.session_blocks) return "the session has too many blocks";
  if (edit.name.size() > kMaxNameBytes) return "its name is too long";
  return edit.size > kMaxBlockBytes ? "its block is too large" : "";
}

std::string longest_name(std::string name) {
  name.resize(kMaxNameBytes, '.');
  return name;
}

}  // namespace shardkeep::sim
