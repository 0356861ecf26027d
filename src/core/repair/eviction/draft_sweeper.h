// Finishes what the owners of drafts have left undone (R20). A session's steward deletes it if it
// is a draft that nobody touches any more, or if it has an heir.
#pragma once

#include <map>
#include <string>

#include "core/flow/slots.h"
#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

class DraftSweeper {
 public:
  explicit DraftSweeper(RepairContext& ctx);

 private:
  struct Watch {
    Pending timer;
    std::unique_ptr<Slots> slots;
    Pending step;
  };

  const ManifestRead* find_unfinished(const std::string& session) const;
  void on_manifest(const std::string& session);
  void visit_after(const std::string& session, Duration pause);
  void visit(const std::string& session);

  RepairContext& ctx_;
  std::map<std::string, Watch> watched_;
  Pending subscription_;
};

}  // namespace shardkeep::repair
