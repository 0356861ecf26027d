#include "core/epoch/found_holders.h"

#include <fmt/format.h>

#include "wire/extent.h"

namespace shardkeep::epoch {
namespace {

wire::Holder unknown_holder(int slot) {
  wire::Holder holder;
  holder.set_node(UINT64_MAX - slot);
  holder.set_rack(fmt::format("(unknown {})", slot));
  return holder;
}

bool is_unknown(const wire::Holder& holder) { return holder.node() > UINT64_MAX - kMaxSlots; }

wire::Holder as_guest(wire::Holder holder, int slot) {
  holder.set_guest_in(std::string(true_rack_of(holder)));
  holder.set_rack(unknown_holder(slot).rack());
  return holder;
}

bool is_named(const wire::Extent& extent, const FoundSlot& found) {
  return found.slot < extent.slots_size() &&
         names(extent.slots(found.slot), NodeId{found.holder.node()});
}

// Repair has added guests since.
void widen_to(wire::Extent& extent, int slot) {
  for (int added = extent.slots_size(); added <= slot; ++added) {
    *extent.add_slots()->mutable_holder() = as_guest(unknown_holder(added), added);
    extent.mutable_code()->set_extra_slots(extent.code().extra_slots() + 1);
  }
}

void add_former(wire::Slot& slot, uint64_t node) {
  slot.former_size() < kMaxFormer ? slot.add_former(node) : slot.set_has_more_former(true);
}

// Names an extent's nodes anew, so that no two slots claim one rack.
class Naming {
 public:
  explicit Naming(wire::Extent& extent) : extent_(extent), before_(extent) {
    for (wire::Slot& slot : *extent.mutable_slots()) slot.Clear();
  }

  // Repair recalls a parked node if it needs its fragments, and otherwise lets it go. A slot may
  // have moved into a rack in which another has left a copy behind. The second is a guest there.
  void add(const FoundSlot& found) {
    wire::Slot& slot = *extent_.mutable_slots(found.slot);
    if (slot.parked_size() == kMaxParked) return add_former(slot, found.holder.node());
    const bool has_the_rack =
        !is_guest(before_.slots(found.slot)) && takes_rack(found.slot, found.holder);
    if (slot.has_holder()) slot.set_move(extent_.id());
    *(slot.has_holder() ? slot.add_parked() : slot.mutable_holder()) =
        has_the_rack ? found.holder : as_guest(found.holder, found.slot);
  }

  // A node that was not asked may still have its fragments (R11).
  void complete(int index, const std::set<NodeId>& members) {
    wire::Slot& slot = *extent_.mutable_slots(index);
    const wire::Slot& old = before_.slots(index);
    if (is_vacant(slot) && !is_vacant(old))
      *slot.mutable_holder() =
          takes_rack(index, old.holder()) ? old.holder() : unknown_holder(index);
    if (old.has_more_former()) slot.set_has_more_former(true);
    std::vector<uint64_t> earlier;
    for (const wire::Holder* named : named_in(old)) {
      if (!is_unknown(*named)) earlier.push_back(named->node());
    }
    earlier.insert(earlier.end(), old.former().begin(), old.former().end());
    for (const uint64_t node : earlier) {
      if (!members.contains(NodeId{node}) && !names(slot, NodeId{node})) add_former(slot, node);
    }
  }

 private:
  bool takes_rack(int slot, const wire::Holder& holder) {
    return slots_by_rack_.try_emplace(holder.rack(), slot).first->second == slot;
  }

  wire::Extent& extent_;
  const wire::Extent before_;
  std::map<std::string, int> slots_by_rack_;
};

}  // namespace

std::optional<wire::Extent> extent_without_holders(ExtentId id, const wire::Code& code) {
  wire::Extent extent;
  extent.set_id(raw(id));
  *extent.mutable_code() = code;
  for (int slot = 0; slot < std::min(width_of(code), kMaxSlots); ++slot)
    *extent.add_slots()->mutable_holder() = unknown_holder(slot);
  return is_well_formed(extent) ? std::optional(extent) : std::nullopt;
}

bool is_as_placed(const wire::Extent& extent, const std::vector<FoundSlot>& found) {
  return std::ranges::all_of(found, [&](const FoundSlot& one) {
    return one.holder.incarnation() != 0 || is_named(extent, one);
  });
}

void enter_holders(wire::Extent& extent, std::vector<FoundSlot> found,
                   const std::set<NodeId>& members) {
  if (std::ranges::all_of(found, [&](const FoundSlot& one) { return is_named(extent, one); }))
    return;
  for (const FoundSlot& one : found) widen_to(extent, one.slot);
  // The fullest becomes the holder. Among equals that is a copy, to which the slot has moved.
  std::ranges::sort(found, std::greater(), [](const FoundSlot& one) {
    return std::tuple(one.records, one.holder.incarnation() == 0, one.holder.node(), one.slot);
  });
  Naming naming(extent);
  for (const FoundSlot& one : found) naming.add(one);
  for (int slot = 0; slot < extent.slots_size(); ++slot) naming.complete(slot, members);
}

size_t slots_lacking(const wire::Extent& extent, const std::vector<FoundSlot>& found) {
  std::set<int> lacking;
  for (int slot = 0; slot < extent.slots_size(); ++slot) {
    if (!is_vacant(extent.slots(slot)) && !is_guest(extent.slots(slot))) lacking.insert(slot);
  }
  for (const FoundSlot& one : found) lacking.erase(one.slot);
  return lacking.size();
}

}  // namespace shardkeep::epoch
