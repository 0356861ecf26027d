#include "core/repair/plan/task_list.h"

#include <utility>

#include "core/repair/tuning.h"

namespace shardkeep::repair {
namespace {

template <typename Planned>
NodeId node_of(const Planned& planned) {
  return planned.assignment->targets[planned.slot]->node;
}

void set_site(wire::Restore::Site& site, const NodeInventory& contents) {
  site.set_slot(contents.slot);
  site.set_node(raw(contents.node));
}

RepairTask task_for(const AdoptTask& planned, const wire::Manifest& manifest) {
  RepairTask task{node_of(planned),
                  adopt_request(manifest, planned.assignment->state.extent, planned.slot)};
  task.request.set_priority(wire::PACED);  // It uses the connection that the listing has opened.
  for (const uint32_t index : planned.records) {
    planned.assignment->state.contents.at(index).copy_header_to(
        *task.request.mutable_adopt()->add_headers());
  }
  return task;
}

RepairTask task_for(const RestoreTask& planned, wire::Priority priority, bool wants_help) {
  const ExtentState& state = planned.assignment->state;
  const ListedRecord record = state.contents.at(planned.record);
  RepairTask task{.node = node_of(planned), .wants_help = wants_help};
  task.request.set_priority(priority);
  wire::Restore& restore = *task.request.mutable_restore();
  restore.set_extent(raw(state.id));
  restore.set_slot(planned.slot);
  restore.set_k(state.k());
  record.copy_header_to(*restore.mutable_header());
  if (record.fragments()[planned.slot]) {
    set_site(*restore.add_sources(), state.contents.slots[planned.slot].holder);
    return task;
  }
  const bool needs_helper = std::cmp_less(record.fragments().count(), state.k()) &&
                            planned.assignment->through_helper.any();
  if (needs_helper) task.reader = planned.assignment->helper->node;
  for (int slot = 0; slot < state.width(); ++slot) {
    const NodeInventory* target = planned.assignment->targets[slot];
    const auto& [holder, incoming] = state.contents.slots[slot];
    if (planned.others[slot]) set_site(*restore.add_others(), *target);
    if (!record.fragments()[slot]) {
      if (needs_helper && planned.assignment->through_helper[slot]) {
        const bool is_holder =
            holder.is_silent() && planned.assignment->helper->reaches.contains(holder.node);
        set_site(*restore.add_sources(), is_holder ? holder : *incoming);
      }
      if (state.staying[slot] && target && slot != planned.slot && !planned.others[slot])
        set_site(task.spares.emplace_back(), *target);
      continue;
    }
    set_site(*restore.add_sources(), holder.has_fragment(record) ? holder : *incoming);
    task.helpers[slot] = state.staying[slot] && target;
  }
  return task;
}

}  // namespace

TaskSource adoptions_of(const TaskList& task_list, const wire::Manifest& manifest) {
  return
      [&, next = size_t{0}](const std::set<NodeId>& failing) mutable -> std::optional<RepairTask> {
        while (next < task_list.adoptions.size()) {
          const AdoptTask& planned = task_list.adoptions[next++];
          if (!failing.contains(node_of(planned))) return task_for(planned, manifest);
        }
        return std::nullopt;
      };
}

TaskSource restores_of(const TaskList& task_list) {
  return [&task_list, queue = task_list.restores.begin(),
          next = size_t{0}](const std::set<NodeId>& failing) mutable -> std::optional<RepairTask> {
    for (; queue != task_list.restores.end(); ++queue, next = 0) {
      while (next < queue->second.size()) {
        const RestoreTask& planned = queue->second[next++];
        if (failing.contains(node_of(planned))) continue;
        return task_for(planned, queue->first, task_list.live_bytes > kMostBytesWithoutHelp);
      }
    }
    return std::nullopt;
  };
}

}  // namespace shardkeep::repair
