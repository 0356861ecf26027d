// What a node stores, read from outside: from its disk if it has one, else from its arena. The node
// may be down. Of a disk, only what is committed counts.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/store/storage.h"
#include "sim/cluster/node.h"

namespace shardkeep::sim {

struct Stored {
  struct Record {
    ExtentId extent{};
    uint32_t slot = 0;
    RecordId id;
  };
  struct Fragment : Record {
    uint32_t size = 0;
    bool intact = false;
  };

  std::map<ExtentId, SessionId> sessions;
  std::vector<Record> headers;  // Without the corrupt ones.
  std::vector<Fragment> fragments;
};

Stored stored_by(Node& node);
// Nothing if the disk has no such fragment.
std::optional<Stored::Fragment> fragment_on(const DiskImage& image, HoldingKey holding,
                                            RecordId id);

}  // namespace shardkeep::sim
