// Full nodes, whichever slots other sessions would have filled.
#pragma once

#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {

// Takes the memory for new data on the session's nodes, as fragments that are still arriving do,
// until the result is destroyed. It leaves `spared` pieces of 2,500 bytes on each.
inline std::vector<Bytes> take_memory(Scenario& s, size_t spared = 0) {
  const wire::Extent open = open_extent(s.manifest(kName).value());
  std::vector<Bytes> taken;
  for (int slot = 0; Node * node : s.holders()) {
    Request request;
    *request.mutable_put()->mutable_slot() = slot_ref(open, slot++);
    while (taken.emplace_back(node->server().receive_buffer_for(request, 2500)).size() > 0)
      continue;
    taken.resize(taken.size() - 1 - spared);
  }
  return taken;
}

}  // namespace shardkeep::sim
