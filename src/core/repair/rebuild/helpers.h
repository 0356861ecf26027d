// Only holders can be stewards, and perhaps none of them reaches a node that their session needs.
// Any member that does can help. It reads the blocks that need that node (rebuilder.h), and rolls
// an extent that needs its vote. Any client may roll, and a rebuild only adds verified fragments.
// So nothing is freed or counted on a helper's word.
#pragma once

#include <list>

#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

// The result of a recent search for these holders, or null if another is due.
const Helper* known_helper(const RepairContext& ctx, const std::set<NodeId>& missed);
// Finds the member that reaches the most of them.
[[nodiscard]] Pending find_helper(RepairContext& ctx, const std::set<NodeId>& missed,
                                  std::function<void(const Helper&)> done);

// Whether the open extent should be rolled, and has a majority with the holders that the helper
// reaches.
bool could_roll(RepairContext& ctx, const Helper& helper, const wire::Extent& open,
                const std::set<NodeId>& missed);
[[nodiscard]] Pending ask_to_roll(RepairContext& ctx, const Helper& helper,
                                  const wire::Manifest& manifest, std::function<void(bool)> done);

// The helper's side.
class HelpService {
 public:
  explicit HelpService(RepairContext& ctx) : ctx_(ctx) {}

  void handle(const wire::Help& help, Responder respond);

 private:
  struct Job {
    std::vector<NodeId> nodes;
    Responder respond;
    Pending step;
    Pending deadline;
  };
  using JobAt = std::list<Job>::iterator;

  void ping_nodes(JobAt job);
  void roll_session(JobAt job, const wire::Help& help);
  void end(JobAt job, const wire::Reply& reply);

  RepairContext& ctx_;
  std::list<Job> jobs_;
};

}  // namespace shardkeep::repair
