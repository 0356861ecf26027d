#include "core/repair/plan/task_list.h"

#include <utility>

#include "coding/reed_solomon.h"
#include "core/repair/context/questions.h"
#include "core/repair/tuning.h"
#include "core/stripe/gather.h"

namespace shardkeep::repair {
namespace {

template <typename Planned>
NodeId node_of(const Planned& planned) {
  return planned.assignment->targets[planned.slot]->node;
}

void set_site(wire::Rebuild::Site& site, const NodeInventory& contents) {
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

RepairTask task_for(const RebuildTask& planned, wire::Priority priority, bool wants_help) {
  const ExtentState& state = planned.assignment->state;
  const ListedRecord record = state.contents.at(planned.record);
  RepairTask task{.node = node_of(planned), .wants_help = wants_help};
  task.request.set_priority(priority);
  wire::Rebuild& rebuild = *task.request.mutable_rebuild();
  rebuild.set_extent(raw(state.id));
  rebuild.set_slot(planned.slot);
  rebuild.set_k(state.k());
  record.copy_header_to(*rebuild.mutable_header());
  if (record.fragments()[planned.slot]) {
    set_site(*rebuild.add_sources(), state.contents.slots[planned.slot].holder);
    return task;
  }
  const bool needs_helper = std::cmp_less(record.fragments().count(), state.k()) &&
                            planned.assignment->through_helper.any();
  if (needs_helper) task.reader = planned.assignment->helper->node;
  for (int slot = 0; slot < state.width(); ++slot) {
    const NodeInventory* target = planned.assignment->targets[slot];
    const auto& [holder, incoming] = state.contents.slots[slot];
    if (planned.others[slot]) set_site(*rebuild.add_others(), *target);
    if (!record.fragments()[slot]) {
      if (needs_helper && planned.assignment->through_helper[slot]) {
        const bool is_holder =
            holder.is_silent() && planned.assignment->helper->reaches.contains(holder.node);
        set_site(*rebuild.add_sources(), is_holder ? holder : *incoming);
      }
      if (state.staying[slot] && target && slot != planned.slot && !planned.others[slot])
        set_site(task.spares.emplace_back(), *target);
      continue;
    }
    set_site(*rebuild.add_sources(), holder.has_fragment(record) ? holder : *incoming);
    task.helpers[slot] = state.staying[slot] && target;
  }
  return task;
}

// Adds the small records that follow and need just the same. Returns the places of their tasks.
std::vector<size_t> lengthen(wire::Rebuild& rebuild, const std::vector<RebuildTask>& tasks,
                             size_t first, uint64_t cap_bytes_per_s) {
  const uint64_t most_bytes =
      cap_bytes_per_s == 0 ? UINT64_MAX : cap_bytes_per_s / (1s / kLongestCappedRun);
  const RebuildTask& model = tasks[first];
  const ExtentState& state = model.assignment->state;
  const ListedRecord leader = state.contents.at(model.record);
  std::vector<size_t> joined;
  size_t bytes = 0;
  for (size_t at = first, last = first; at < tasks.size() && at <= last + state.width(); ++at) {
    const RebuildTask& task = tasks[at];
    if (task.assignment != model.assignment) break;
    const ListedRecord record = state.contents.at(task.record);
    const size_t size = fragment_size(record.header->block().size(), state.k());
    const bool is_alike = task.slot == model.slot && task.others == model.others &&
                          record.id.ballot == leader.id.ballot &&
                          record.holders.fragment == leader.holders.fragment &&
                          record.incoming.fragment == leader.incoming.fragment && size > 0 &&
                          size < kLargestSmallFragmentBytes;
    if (at == first && !is_alike) break;
    if (!is_alike || (at > first && task.record <= tasks[last].record)) continue;
    if (!fits_into_a_get(size, joined.size() + 1, bytes)) break;
    bytes += size;
    if (bytes * state.k() > most_bytes) break;
    if (at == first) continue;
    record.copy_header_to(*rebuild.add_further());
    joined.push_back(last = at);
  }
  return joined;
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

TaskSource rebuilds_of(const TaskList& task_list, const RepairContext& ctx) {
  return [&task_list, &ctx, queue = task_list.rebuilds.begin(), next = size_t{0},
          joined = std::set<size_t>()](
             const std::set<NodeId>& failing) mutable -> std::optional<RepairTask> {
    for (; queue != task_list.rebuilds.end(); ++queue, next = 0) {
      while (next < queue->second.size()) {
        const RebuildTask& planned = queue->second[next++];
        if (joined.erase(next - 1) > 0 || failing.contains(node_of(planned))) continue;
        RepairTask task =
            task_for(planned, queue->first, task_list.live_bytes > kMostBytesWithoutHelp);
        for (const size_t at : lengthen(*task.request.mutable_rebuild(), queue->second, next - 1,
                                        ctx.settings().cap_bytes_per_s()))
          joined.insert(at);
        return task;
      }
    }
    return std::nullopt;
  };
}

}  // namespace shardkeep::repair
