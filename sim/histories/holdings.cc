#include "sim/histories/holdings.h"

#include <algorithm>
#include <utility>

#include "coding/checksum.h"
#include "core/paxos/mark.h"
#include "core/store/format.h"
#include "sim/campaign/finality.h"
#include "wire/extent.h"

namespace shardkeep::sim::histories {

Holdings::Holdings(Cluster& cluster, const wire::Manifest& manifest,
                   const std::function<bool(Node&)>& counts) {
  std::map<uint64_t, const wire::Extent*> extents;
  for (const auto* list : {&manifest.extents(), &manifest.successors()}) {
    for (const wire::Extent& extent : *list) extents[extent.id()] = &extent;
  }
  std::map<uint64_t, wire::Mark> marks;
  std::map<uint64_t, int> voters;
  for (Node& node : cluster.nodes()) {
    if (!counts(node) || is_given_up(cluster, node) || !check_label(node.memory())) continue;
    const bool has_departed = cluster.member(node.name()).value_or(wire::Member()).departed();
    scan_entries(node.memory(), [&](auto, const wire::StoredEntry& entry) {
      if (!extents.contains(entry.extent())) return;
      const wire::Extent& extent = *extents[entry.extent()];
      if (std::cmp_greater_equal(entry.slot(), extent.slots_size())) return;  // A later guest's.
      const wire::Slot& slot = extent.slots(entry.slot());
      if (!names(slot, node.id())) return;
      const auto record = [&](RecordId id) -> Record& {
        Record& found = records[{extent.position(), id, extent.id()}];
        found.k = extent.code().k();
        if (is_guest(slot)) found.guests.insert(entry.slot());
        return found;
      };
      if (entry.has_holding()) {
        voters[extent.id()] += slot.holder().incarnation() == raw(node.incarnation()) &&
                               !has_departed && !entry.holding().vote().testifies();
        const wire::Mark& mark = entry.holding().vote().mark();
        if (length_of(mark) > length_of(marks[extent.id()])) marks[extent.id()] = mark;
      } else if (entry.has_header()) {
        record(id_of(entry.header())).header = entry.header();
        record(id_of(entry.header())).header_slots.insert(entry.slot());
      } else if (entry.has_fragment()) {
        const wire::StoredFragment& stored = entry.fragment();
        const RecordId id = id_of(stored.record());
        const ByteView bytes = node.memory().subspan(stored.offset(), stored.size());
        if (stored.checksum() == fragment_checksum(ExtentId{extent.id()}, entry.slot(), id, bytes))
          record(id).slots.insert(entry.slot());
      }
    });
  }
  const wire::Extent& open = open_extent(manifest);
  spare_votes = least_spare_votes = voters[open.id()] - majority_of(open);
  for (const auto& [id, extent] : extents) {
    if (extent->position() > open.position())
      least_spare_votes = std::min(least_spare_votes, voters[id] - majority_of(*extent));
    const wire::Mark& mark = extent->mark().closed() ? extent->mark() : marks[id];
    wire::Run run = mark.last_run();  // A header that is missing also cuts the chain of runs.
    for (uint32_t number = length_of(mark); number-- > 0;) {
      const auto found = records.find({extent->position(), {number, Ballot{run.ballot()}}, id});
      if (found == records.end() || !found->second.header) {
        gaps.push_back({{extent->position(), number}, mark.unchanged_below()});
        break;
      }
      found->second.is_logged = true;
      found->second.lowest_block = mark.unchanged_below();
      if (number == run.start()) run = found->second.header->previous_run();
    }
  }
}

bool has_a_forgotten_slot(Cluster& cluster, const wire::Manifest& manifest) {
  bool has_one = false;
  for (Node& node : cluster.nodes()) {
    if (!is_given_up(cluster, node) || !check_label(node.memory())) continue;
    scan_entries(node.memory(), [&](auto, const wire::StoredEntry& entry) {
      has_one |= entry.holding().session_id() == manifest.id();
    });
  }
  return has_one;
}

bool has_its_marks(Cluster& cluster, const wire::Manifest& manifest, uint64_t from) {
  std::map<uint64_t, int> voters;
  for (Node& node : cluster.nodes()) {
    if (is_given_up(cluster, node) || !check_label(node.memory())) continue;
    scan_entries(node.memory(), [&](auto, const wire::StoredEntry& entry) {
      voters[entry.extent()] += entry.holding().incarnation() != 0 ? 1 : 0;
    });
  }
  const auto has_its_mark = [&](const wire::Extent& extent) {
    return extent.position() < from || voters[extent.id()] >= majority_of(extent);
  };
  return std::ranges::all_of(manifest.extents(), has_its_mark) &&
         std::ranges::all_of(manifest.successors(), has_its_mark);
}

int Holdings::Record::margin_of(const std::set<uint32_t>& held, int needed) const {
  const auto racks = std::ranges::count_if(held, [&](auto slot) { return !guests.contains(slot); });
  return static_cast<int>(std::max(racks, std::min<ptrdiff_t>(needed, std::ssize(held)))) - needed;
}

int Holdings::margin(uint32_t index, const std::string& text) const {
  int least = kMaxSlots;
  for (auto at = records.rbegin(); at != records.rend(); ++at) {
    const auto& [key, record] = *at;
    if (record.is_logged && index >= record.lowest_block)
      least = std::min<int>(least, record.margin_of(record.header_slots, 1));
    if (!record.is_logged || !record.header->has_block()) continue;
    const auto& block = record.header->block();
    if (block.index() != index || block.checksum() != checksum(std::as_bytes(std::span(text))))
      continue;
    const LogPlace place{std::get<0>(key), std::get<1>(key).number};
    for (const Gap& gap : gaps) {
      if (index >= gap.lowest_block && place <= gap.last) return -1;
    }
    return text.empty() ? least : std::min<int>(least, record.margin_of(record.slots, record.k));
  }
  return -1;
}

}  // namespace shardkeep::sim::histories
