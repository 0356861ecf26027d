// Only a steward counts a session's blocks, and it misses those whose marks do not reach it. That
// matters for the margin if they are the session's only bulk blocks. So each holder remembers one
// bulk record of each session's open extent, and allows no higher margin than that record has.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

class BulkNotes {
 public:
  explicit BulkNotes(RepairContext& ctx) : ctx_(ctx) {}

  // For a Put that this node has taken.
  void on_put(const std::string& session, HoldingKey key, RecordId bulk_record);
  // The least parity of the bulk records that are noted and still held.
  std::optional<int> least_parity();

 private:
  struct Note {
    HoldingKey key;
    RecordId record;
    int parity = 0;  // Once a survey has parsed the manifest.
  };

  bool is_held(const Note& note) const;

  RepairContext& ctx_;
  // By the parity that the slot's lineage has, which is 0 without one, and then by session. Each
  // has at most about twice the sessions that are held here.
  std::map<int, std::map<std::string, Note>> notes_;
};

}  // namespace shardkeep::repair
