#include "wire/extent.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "shardkeep/types.h"
#include "wire/draft.h"
#include "wire/fork.h"
#include "wire/ownership.h"

namespace shardkeep {
namespace {

// On top of kMaxMarkBytes. It has room for the longest rack and address in every slot.
constexpr size_t kMaxSuccessorBytes = kMaxNewSlots * (2 * kMaxNameBytes + 64);

bool is_well_formed(const wire::Code& code) {
  return code.k() >= 1 && code.k() <= kMaxNewSlots && code.tolerance() <= kMaxNewSlots &&
         code.extra_slots() <= kMaxSlots && width_of(code) <= kMaxSlots &&
         code.bulk_parity() <= code.tolerance() && code.tolerance() <= code.critical_parity() &&
         code.critical_parity() <= 2 * code.tolerance();
}

// Only the nodes of one slot may share a rack. A holder that is still packed names none.
bool has_distinct_racks(const wire::Extent& extent) {
  std::map<std::string_view, const wire::Slot*> taken;
  return std::ranges::all_of(extent.slots(), [&](const wire::Slot& slot) {
    const auto takes_rack = [&](const wire::Holder& named) {
      return named.repeats() == 0 && taken.try_emplace(named.rack(), &slot).first->second == &slot;
    };
    return takes_rack(slot.holder()) && (!slot.has_incoming() || takes_rack(slot.incoming())) &&
           std::ranges::all_of(slot.parked(), takes_rack);
  });
}

bool parks_few_enough(const wire::Extent& extent) {
  return std::ranges::all_of(extent.slots(), [](const wire::Slot& slot) {
    return slot.parked_size() <= kMaxParked && slot.former_size() <= kMaxFormer;
  });
}

// Every slot of an open extent votes, so each needs a rack of its own.
bool has_guests_only_if_sealed(const wire::Extent& extent) {
  const auto guests = std::ranges::count_if(extent.slots(), is_guest);
  return extent.mark().closed() || (guests == 0 && extent.slots_size() <= kMaxNewSlots);
}

const wire::SlotRef& voters_slot_of(const wire::Request& request) {
  switch (request.body_case()) {
    case wire::Request::kPromise:
      return request.promise().slot();
    case wire::Request::kAccept:
      return request.accept().slot();
    case wire::Request::kPeek:
      return request.peek().slot();
    case wire::Request::kEnd:
      return request.end().slot();
    case wire::Request::kPut:
      return request.put().slot();
    case wire::Request::kBatch:
      return request.batch().slot();
    default:
      return request.note_drops().slot();
  }
}

// A retracing may take extents from under a snapshot, so those are not checked (F7).
bool has_well_formed_forks(const wire::Manifest& manifest) {
  const auto is_a_moment = [](const wire::Snapshot& snapshot) {
    return shardkeep::is_well_formed(snapshot.at().mark());
  };
  const auto is_a_base = [](const wire::Base& base) {
    return !base.session().empty() && fits_session_name(base.session()) &&
           base.blocks() <= kMaxBlocks;
  };
  return manifest.bases_size() <= kMaxBases && std::ranges::all_of(manifest.bases(), is_a_base) &&
         (!manifest.has_forkable() ||
          (shardkeep::is_well_formed(manifest.forkable().horizon().mark()) &&
           std::ranges::all_of(manifest.forkable().snapshots(), is_a_moment)));
}

bool is_unused(const wire::Extent& extent) {
  const auto parks = [](const wire::Slot& slot) { return !slot.parked().empty(); };
  return !extent.has_mark() && std::ranges::none_of(extent.slots(), parks) &&
         shardkeep::is_well_formed(extent);
}

}  // namespace

NamedNodes named_in(const wire::Slot& slot) {
  NamedNodes nodes;
  if (!is_vacant(slot)) nodes.push_back(&slot.holder());
  if (slot.has_incoming()) nodes.push_back(&slot.incoming());
  for (const wire::Holder& parked : slot.parked()) nodes.push_back(&parked);
  return nodes;
}

bool names(const wire::Slot& slot, NodeId node) {
  return std::ranges::count(named_in(slot), raw(node), &wire::Holder::node) > 0;
}

bool is_guest(const wire::Slot& slot) {
  return std::ranges::any_of(named_in(slot),
                             [](const wire::Holder* named) { return !named->guest_in().empty(); });
}

const wire::Extent* find_extent(const wire::Manifest& manifest, ExtentId id) {
  const auto found = std::ranges::find(manifest.extents(), raw(id), &wire::Extent::id);
  return found == manifest.extents().end() ? nullptr : &*found;
}

const Address& address_of(const wire::SessionView& view, NodeId node) {
  const auto found = std::ranges::find(view.contacts(), raw(node), &wire::Contact::node);
  return (found == view.contacts().end() ? wire::Contact::default_instance() : *found).address();
}

bool may_be_alive(const wire::SessionView& view, NodeId node) {
  return std::ranges::any_of(view.contacts(), [&](const wire::Contact& contact) {
    return !contact.presumed_dead() && !contact.departed() && contact.node() == raw(node);
  });
}

bool has_departed(const wire::SessionView& view, NodeId node) {
  const auto found = std::ranges::find(view.contacts(), raw(node), &wire::Contact::node);
  return found != view.contacts().end() && found->departed();
}

bool has_no_fragments(const wire::SessionView& view, NodeId node) {
  const auto found = std::ranges::find(view.contacts(), raw(node), &wire::Contact::node);
  return found != view.contacts().end() && found->departed() && !found->keeps_fragments();
}

wire::SlotRef slot_ref(const wire::Extent& extent, int slot) {
  wire::SlotRef ref;
  ref.set_extent(extent.id());
  ref.set_slot(slot);
  ref.set_incarnation(extent.slots(slot).holder().incarnation());
  if (!extent.entered_for().empty()) ref.set_session(extent.entered_for());
  if (extent.has_pass()) *ref.mutable_pass() = extent.pass();
  return ref;
}

const wire::SlotRef* absent_slot_of(const wire::Request& request) {
  const wire::SlotRef& slot = voters_slot_of(request);
  return slot.incarnation() == kAbsent && fits_session_name(slot.session()) ? &slot : nullptr;
}

wire::SlotRef* absent_slot_of(wire::Request& request) {
  return const_cast<wire::SlotRef*>(absent_slot_of(std::as_const(request)));
}

wire::RecordRef record_ref(RecordId id) {
  wire::RecordRef ref;
  ref.set_number(id.number);
  ref.set_ballot(raw(id.ballot));
  return ref;
}

wire::Ranges ranges_of(const RangeSet& numbers) {
  wire::Ranges ranges;
  for (const auto [start, end] : numbers.ranges()) {
    ranges.add_bounds(start);
    ranges.add_bounds(end);
  }
  return ranges;
}

RangeSet numbers_in(const wire::Ranges& ranges) {
  const auto& bounds = ranges.bounds();
  const auto in_order = std::is_sorted_until(bounds.begin(), bounds.end()) - bounds.begin();
  RangeSet numbers;
  for (int i = 0; i + 1 < in_order; i += 2) numbers.add(bounds[i], bounds[i + 1]);
  return numbers;
}

bool is_well_formed(const wire::Mark& mark) {
  const wire::Run& run = mark.last_run();
  if (mark.has_last_run() && (run.start() >= run.end() || run.ballot() > mark.ballot())) {
    return false;
  }
  if (!mark.closed() && mark.sequel_case() != wire::Mark::SEQUEL_NOT_SET) return false;
  if (mark.has_successor() && !is_unused(mark.successor().extent())) return false;
  return mark.blocks() <= kMaxBlocks && is_well_formed(mark.ownership()) &&
         mark.ByteSizeLong() - mark.ownership().ByteSizeLong() <=
             kMaxMarkBytes + (mark.has_successor() ? kMaxSuccessorBytes : 0);
}

bool is_well_formed(const wire::RecordHeader& header) {
  const wire::Run& previous = header.previous_run();
  if (header.has_previous_run() &&
      (previous.start() >= previous.end() || previous.end() != header.number())) {
    return false;
  }
  const auto& block = header.block();
  return block.index() < kMaxBlocks && block.size() <= kMaxBlockBytes &&
         block.name().size() <= kMaxNameBytes && wire::RecordHeader::Class_IsValid(block.tier());
}

bool is_well_formed(const wire::Extent& extent) {
  return extent.id() != 0 && is_well_formed(extent.code()) &&
         extent.slots_size() == width_of(extent.code()) && has_distinct_racks(extent) &&
         parks_few_enough(extent) && has_guests_only_if_sealed(extent) &&
         extent.mark().sequel_case() == wire::Mark::SEQUEL_NOT_SET && is_well_formed(extent.mark());
}

bool fits_session_name(std::string_view name) {
  constexpr size_t kMaxTenantBytes = 63;
  name = public_name(name);
  const size_t slash = name.find('/');
  const size_t prefix_bytes = slash > 0 && slash <= kMaxTenantBytes ? slash + 1 : 0;
  return name.size() - prefix_bytes <= kMaxNameBytes;
}

bool is_well_formed(const wire::Manifest& manifest) {
  if (is_of_a_later_format(manifest) || !has_well_formed_forks(manifest)) return false;
  if (manifest.name().empty() || !fits_session_name(manifest.name())) return false;
  const wire::Extent* previous = nullptr;
  for (const auto& extent : manifest.extents()) {
    if (!is_well_formed(extent)) return false;
    if (previous && (!previous->mark().closed() || previous->position() >= extent.position())) {
      return false;
    }
    previous = &extent;
  }
  if (!previous || previous->mark().closed()) return false;
  return manifest.successors_size() <= kMaxSuccessors &&
         std::ranges::all_of(manifest.successors(), [&](const wire::Extent& successor) {
           return is_unused(successor) && successor.position() == previous->position() + 1;
         });
}

}  // namespace shardkeep
