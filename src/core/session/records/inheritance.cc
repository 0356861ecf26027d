#include "core/session/records/inheritance.h"

#include <algorithm>
#include <set>
#include <span>
#include <vector>

#include "core/paxos/mark.h"
#include "core/paxos/snapshots.h"
#include "wire/extent.h"
#include "wire/fork.h"

namespace shardkeep {
namespace {

using Extents = google::protobuf::RepeatedPtrField<wire::Extent>;

// Each ancestor has a range of positions, the oldest the lowest. A snapshot of a fork that has the
// most ancestors takes one more.
constexpr int kPositionBits = 48;
constexpr uint64_t kLastPosition = (uint64_t{1} << kPositionBits) - 1;
constexpr int kRanges = kMaxBases + 1;

uint64_t inherited_position(int depth, uint64_t position) {
  return static_cast<uint64_t>(depth - kRanges) << kPositionBits | (position & kLastPosition);
}

int depth_of(const wire::Extent& inherited) {
  return static_cast<int>(rank_of_position(inherited.position()) >> kPositionBits) + kRanges;
}

wire::Extent unknown_ancestor(int depth, uint64_t snapshot) {
  wire::Extent extent;
  extent.set_id(~snapshot);
  extent.set_position(inherited_position(depth, kLastPosition));
  extent.mutable_mark()->set_closed(true);
  extent.mutable_mark()->mutable_last_run()->set_end(1);
  return extent;
}

// The snapshot's last extent is read by the snapshot's mark, even if it is sealed shorter.
void add_extents_of(const wire::Manifest& ancestor, uint64_t id, int depth, Extents& to) {
  const wire::Snapshot* snapshot = find_snapshot(ancestor, id);
  const std::set<uint64_t> named =
      snapshot ? std::set(snapshot->extents().begin(), snapshot->extents().end())
               : std::set<uint64_t>();
  const auto is_named = [&](const wire::Extent& extent) {
    return named.contains(extent.id()) && !is_inherited(extent);
  };
  if (!snapshot || std::ranges::count_if(ancestor.extents(), is_named) != std::ssize(named)) {
    *to.Add() = unknown_ancestor(depth, id);
    return;
  }
  for (const wire::Extent& extent : ancestor.extents()) {
    if (!is_named(extent)) continue;
    wire::Extent& copy = *to.Add() = extent;
    if (extent.position() == snapshot->at().position())
      *copy.mutable_mark() = snapshot->at().mark();
    copy.mutable_mark()->set_closed(true);
    copy.set_position(inherited_position(depth, extent.position()));
  }
}

Extents::const_iterator first_own_in(const wire::Manifest& manifest) {
  return std::ranges::find_if(manifest.extents(),
                              [](const wire::Extent& one) { return !is_inherited(one); });
}

bool is_no_older_than(const wire::SessionView& view, const wire::SessionView& earlier) {
  const auto is_no_older = [](const auto& a, const auto& b) {
    return a.revision() >= b.revision();
  };
  return std::ranges::equal(view.ancestors(), earlier.ancestors(), is_no_older) &&
         std::ranges::none_of(view.manifest().extents(), is_unknown_ancestor);
}

void set_inherited(wire::Manifest& manifest, Extents inherited) {
  for (wire::Extent& extent : *manifest.mutable_extents()) {
    if (!is_inherited(extent)) *inherited.Add() = std::move(extent);
  }
  *manifest.mutable_extents() = std::move(inherited);
}

// Whether a node has departed is said with regard to one manifest, so an ancestor's word must not
// end the vote of one of the session's own nodes.
class ContactAdder {
 public:
  explicit ContactAdder(wire::SessionView& view) : view_(view) {
    for (const wire::Contact& contact : view.contacts()) known_.insert(contact.node());
    for (const wire::Slot& slot : open_extent(view.manifest()).slots())
      known_.insert(slot.holder().node());
  }

  void add_those_of(const wire::SessionView& other) {
    for (const wire::Contact& contact : other.contacts()) {
      if (known_.insert(contact.node()).second) *view_.add_contacts() = contact;
    }
  }

 private:
  wire::SessionView& view_;
  std::set<uint64_t> known_;
};

// The only extent of its own has neither slots nor records.
void end_with_an_empty_fork(wire::Manifest& manifest) {
  const wire::Base& base = *manifest.bases().rbegin();
  wire::Extent& open = *manifest.add_extents();
  open.set_id(base.snapshot());
  open.mutable_mark()->set_blocks(base.blocks());
}

}  // namespace

void unfold_ancestors(wire::SessionView& view) {
  const auto& bases = view.manifest().bases();
  if (view.ancestors().empty()) return;
  if (view.ancestors_size() != bases.size()) return view.clear_ancestors();
  Extents inherited;
  ContactAdder contacts(view);
  for (int depth = 0; depth < bases.size(); ++depth) {
    wire::SessionView& ancestor = *view.mutable_ancestors(depth);
    add_extents_of(ancestor.manifest(), bases[depth].snapshot(), depth, inherited);
    contacts.add_those_of(ancestor);
    wire::SessionView rest;
    rest.set_revision(ancestor.revision());
    ancestor = std::move(rest);
  }
  set_inherited(*view.mutable_manifest(), std::move(inherited));
}

wire::SessionView view_of_snapshot(const wire::SessionView& view, uint64_t snapshot) {
  wire::SessionView fork = view;
  if (!view.manifest().bases().empty()) keep_inheritance(fork, {});
  wire::Manifest& manifest = *fork.mutable_manifest();
  Extents& extents = *manifest.mutable_extents();
  extents.erase(first_own_in(manifest), extents.end());
  add_extents_of(view.manifest(), snapshot, manifest.bases_size(), extents);
  wire::Base& base = *manifest.add_bases();
  base.set_snapshot(snapshot);
  if (const wire::Snapshot* listed = find_snapshot(view.manifest(), snapshot))
    base.set_blocks(listed->at().mark().blocks());
  end_with_an_empty_fork(manifest);
  extents.rbegin()->mutable_mark()->mutable_ownership()->set_generation(
      open_extent(view.manifest()).mark().ownership().generation());
  manifest.clear_successors();
  if (manifest.has_forkable()) manifest.mutable_forkable()->Clear();
  fork.add_ancestors()->set_revision(view.revision());
  return fork;
}

wire::SessionView outline_of_base(const wire::SessionView& view) {
  wire::SessionView base;
  wire::Manifest& manifest = *base.mutable_manifest();
  *manifest.add_bases() = *view.manifest().bases().rbegin();
  for (const wire::Extent& extent : view.manifest().extents()) {
    if (!is_inherited(extent)) break;
    wire::Extent& outline = *manifest.add_extents();
    outline.set_id(extent.id());
    outline.set_position(extent.position());
    *outline.mutable_mark() = extent.mark();
    if (extent.has_pass()) *outline.mutable_pass() = extent.pass();
  }
  end_with_an_empty_fork(manifest);
  base.add_ancestors();
  return base;
}

void keep_inheritance(wire::SessionView& view, const wire::SessionView& earlier) {
  if (earlier.revision() == 0) {
    if (!view.ancestors().empty()) return;
    for (int depth = 0; depth < view.manifest().bases_size(); ++depth) view.add_ancestors();
    return unfold_ancestors(view);
  }
  if (is_no_older_than(view, earlier)) return;
  const wire::SessionView given = view;
  set_inherited(*view.mutable_manifest(),
                {earlier.manifest().extents().begin(), first_own_in(earlier.manifest())});
  *view.mutable_ancestors() = earlier.ancestors();
  ContactAdder(view).add_those_of(earlier);
  update_inheritance(view, given);
}

void update_inheritance(wire::SessionView& view, const wire::SessionView& other) {
  if (view.ancestors().empty() || other.ancestors_size() != view.ancestors_size()) return;
  Extents updated;
  for (wire::Extent& extent : *view.mutable_manifest()->mutable_extents()) {
    if (!is_inherited(extent)) break;
    const int depth = depth_of(extent);
    const wire::Extent* same = find_extent(other.manifest(), ExtentId{extent.id()});
    if (is_unknown_ancestor(extent)) {
      for (const wire::Extent& found : other.manifest().extents()) {
        if (is_inherited(found) && depth_of(found) == depth) *updated.Add() = found;
      }
      continue;
    }
    if (!same) {
      // Repair may have moved it to any node, so nothing in it can be proved lost for now (R11).
      extent.mutable_slots(0)->set_has_more_former(true);
    } else if (other.ancestors(depth).revision() >= view.ancestors(depth).revision()) {
      extent = *same;
    }
    *updated.Add() = extent;
  }
  set_inherited(*view.mutable_manifest(), std::move(updated));
  for (int depth = 0; depth < view.ancestors_size(); ++depth) {
    wire::SessionView& ancestor = *view.mutable_ancestors(depth);
    ancestor.set_revision(std::max(ancestor.revision(), other.ancestors(depth).revision()));
  }
  ContactAdder(view).add_those_of(other);
}

std::shared_ptr<const wire::Pass> pass_for(const wire::Manifest& manifest,
                                           const wire::Extent& extent) {
  if (!is_inherited(extent) || manifest.bases().empty()) return nullptr;
  auto pass = std::make_shared<wire::Pass>(extent.pass());
  pass->set_base(manifest.bases(0).session_id());
  pass->set_reader(manifest.id());
  return pass;
}

int64_t revisions_of_ancestors(const wire::SessionView& view) {
  int64_t sum = 0;
  for (const wire::SessionView& ancestor : view.ancestors()) sum += ancestor.revision();
  return sum;
}

wire::Manifest own_extents_of(const wire::Manifest& manifest) {
  wire::Manifest own;
  own.mutable_extents()->Add(first_own_in(manifest), manifest.extents().end());
  *own.mutable_successors() = manifest.successors();
  return own;
}

}  // namespace shardkeep
