// Lets a steward find out with one read that nobody else has moved a slot of its sessions.
//
// A session's steward is normally its *first holder*, which the manifest alone determines. Any
// other node that moves slots is a *deputy*, and writes the first holder's key in the same
// transaction. So a first holder's copy names every node that the slots have, unless that key is
// newer than the copy or the session has rolled. spec/deputies.pml models that.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "wire/log.pb.h"

namespace shardkeep {

inline constexpr std::string_view kDeputyKeyPrefix = "deputies/";

NodeId first_holder(const wire::Manifest& manifest);
std::string deputy_key(NodeId first_holder);

// Whether a slot is on its way to another node, or has a copy parked.
bool moves_a_slot(const wire::Manifest& manifest);

// Which nodes a manifest has for its slots.
class SlotLayout {
 public:
  explicit SlotLayout(const wire::Manifest& manifest);

  // Whether the later manifest has the same open extent, and other nodes for some slot. Whoever
  // knows of a roll knows of the moves that were made with it.
  bool has_moved_in(const wire::Manifest& later) const;

 private:
  uint64_t open_extent_;
  std::vector<uint64_t> digests_;  // One for each extent, sorted.
};

}  // namespace shardkeep
