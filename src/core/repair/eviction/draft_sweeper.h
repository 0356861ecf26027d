// Finishes what the owners of drafts have left undone (R20). A session's steward deletes it if it
// is a draft that nobody touches any more, and settles its replacement if it has an heir.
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
    uint64_t open = 0;  // The extent that was open when the timer was set.
    Pending timer;
    std::unique_ptr<Slots> slots;
    Pending step;
  };

  const ManifestRead* find_unfinished(const std::string& session) const;
  void on_manifest(const std::string& session);
  void visit_after(const wire::Manifest& manifest, Duration pause);
  void visit(const std::string& session);
  void give_up(const std::string& session);

  RepairContext& ctx_;
  std::map<std::string, Watch> watched_;
  Pending subscription_;
};

}  // namespace shardkeep::repair
