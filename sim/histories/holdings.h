// What some of the nodes hold of one session, read from their arenas.
#pragma once

#include "core/session/records/log.h"
#include "sim/cluster/cluster.h"

namespace shardkeep::sim::histories {

struct Holdings {
  Holdings(Cluster& cluster, const wire::Manifest& manifest,
           const std::function<bool(Node&)>& counts);

  // How many fragments the block has beyond k. Negative if it cannot be read from these nodes.
  int margin(uint32_t index, const std::string& text) const;

  struct Record {
    // A guest may fail with another slot, so it only saves a record that would be lost without it.
    int margin_of(const std::set<uint32_t>& held, int needed) const;

    std::optional<wire::RecordHeader> header;
    std::set<uint32_t> slots, header_slots, guests;
    int k = 0;
    bool is_logged = false;
    uint32_t lowest_block = 0;  // Without its header, the blocks from here on may be hidden.
  };
  std::map<std::tuple<uint64_t, RecordId, uint64_t>, Record> records;
  std::vector<Gap> gaps;
  int spare_votes = 0;        // Of the open extent.
  int least_spare_votes = 0;  // Of that and its reserved successors.
};

// Whether a node that an operator has given up has a slot of the session.
bool has_a_forgotten_slot(Cluster& cluster, const wire::Manifest& manifest);
// Whether the other nodes have a majority of the first slots of each extent from that position on.
bool has_its_marks(Cluster& cluster, const wire::Manifest& manifest, uint64_t from);

}  // namespace shardkeep::sim::histories
