// The blocks that nodes without a slot are reading on this node's behalf. A proof of loss does not
// ask those nodes, so this one answers for them (R11). It takes a fragment from them only with a
// ticket that it has held since before the read began.
#pragma once

#include <map>
#include <tuple>

#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

class AnnouncedReads {
 public:
  explicit AnnouncedReads(RepairContext& ctx) : ctx_(ctx) {}

  // Each Rebuild has the reading node as its only source. This one announces or withdraws.
  wire::Reply answer(const wire::Rebuild& notice);
  bool admits(const wire::Rebuild& offer) const;

  bool has_any_of(ExtentId extent, RecordId record) const;

 private:
  using Key = std::tuple<ExtentId, RecordId, NodeId>;
  struct Read {
    uint64_t ticket = 0;
    Pending expiry;
  };

  static Key key_of(const wire::Rebuild& rebuild);

  RepairContext& ctx_;
  std::map<Key, Read> reads_;
};

}  // namespace shardkeep::repair
