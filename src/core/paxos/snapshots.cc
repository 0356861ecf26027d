#include "core/paxos/snapshots.h"

#include <algorithm>
#include <ranges>

#include "base/bytes.h"
#include "core/paxos/mark.h"
#include "wire/draft.h"
#include "wire/extent.h"
#include "wire/packed.h"

namespace shardkeep {
namespace {

// A little above the size at which owners stop adding data. Repair needs the rest of what etcd
// takes.
constexpr size_t kMaxManifestBytesForASnapshot = 640 * kKiB;

void drop(wire::Snapshot& snapshot) {
  snapshot.set_dropped(true);
  snapshot.clear_label();
}

bool may_let_go(const wire::Manifest& manifest, uint32_t recoveries) {
  return manifest.has_forkable() && !manifest.forkable().spares() &&
         manifest.recoveries() == recoveries;
}

bool has_its_extents(const wire::Manifest& manifest, const wire::Snapshot& snapshot) {
  const auto is_there = [&](uint64_t id) { return find_extent(manifest, ExtentId{id}); };
  return std::ranges::count(manifest.extents(), snapshot.at().position(),
                            &wire::Extent::position) &&
         std::ranges::all_of(snapshot.extents(), is_there);
}

void drop_all_but(wire::Forkable& forkable, uint32_t latest) {
  for (int at = forkable.snapshots_size() - 1; at >= 0; --at) {
    wire::Snapshot& snapshot = *forkable.mutable_snapshots(at);
    if (snapshot.dropped()) continue;
    latest > 0 ? void(--latest) : drop(snapshot);
  }
}

// Only the known fields, and with the mark's own extent, which alone shows that mark to be in the
// log.
wire::Snapshot entry_for(const wire::Manifest& manifest, const wire::Snapshot& asked) {
  wire::Snapshot entry;
  entry.set_id(asked.id());
  *entry.mutable_at() = moment_of(asked.at().position(), asked.at().mark());
  for (const wire::Extent& extent : manifest.extents()) {
    const bool is_the_marks = extent.position() == asked.at().position();
    if (is_the_marks ? length_of(asked.at().mark()) > 0
                     : extent.position() < asked.at().position() &&
                           std::ranges::count(asked.extents(), extent.id()) > 0) {
      entry.add_extents(extent.id());
    }
  }
  entry.set_label(asked.label());
  entry.set_taken_s(asked.taken_s());
  return entry;
}

}  // namespace

wire::Moment moment_of(uint64_t position, const wire::Mark& chosen) {
  wire::Moment moment;
  moment.set_position(position);
  wire::Mark& mark = *moment.mutable_mark();
  mark.set_ballot(chosen.ballot());
  if (chosen.has_last_run()) (*mark.mutable_last_run() = chosen.last_run()).DiscardUnknownFields();
  mark.set_blocks(chosen.blocks());
  mark.set_unchanged_below(chosen.unchanged_below());
  mark.set_pins(chosen.pins());
  return moment;
}

bool precedes(const wire::Moment& a, const wire::Moment& b) {
  return a.position() == b.position() ? precedes(a.mark(), b.mark()) : a.position() < b.position();
}

const wire::Snapshot* find_snapshot(const wire::Manifest& manifest, uint64_t id) {
  const auto& snapshots = manifest.forkable().snapshots();
  const auto found = std::ranges::find(snapshots, id, &wire::Snapshot::id);
  return found == snapshots.end() ? nullptr : &*found;
}

Listed list_snapshot(wire::Manifest& manifest, const wire::Snapshot& asked, Seen seen,
                     uint32_t keep_last) {
  if (!manifest.has_forkable()) return Listed::kNotForkable;
  if (find_snapshot(manifest, asked.id())) return Listed::kAlready;
  wire::Forkable& forkable = *manifest.mutable_forkable();
  if (forkable.retired() || seen.recoveries != manifest.recoveries() ||
      seen.snapshots_taken != forkable.snapshots_taken() ||
      precedes(asked.at(), forkable.horizon()) || !has_its_extents(manifest, asked)) {
    return Listed::kOutdated;
  }
  *forkable.add_snapshots() = entry_for(manifest, asked);
  forkable.set_snapshots_taken(forkable.snapshots_taken() + 1);
  if (keep_last > 0) drop_all_but(forkable, keep_last);
  if (std::ranges::count(forkable.snapshots(), false, &wire::Snapshot::dropped) > kMaxSnapshots)
    return Listed::kTooMany;
  return nominal_bytes(manifest) > kMaxManifestBytesForASnapshot ? Listed::kTooLarge : Listed::kNow;
}

bool drop_snapshot(wire::Manifest& manifest, uint64_t id) {
  if (!may_fork(manifest, id)) return false;
  auto& snapshots = *manifest.mutable_forkable()->mutable_snapshots();
  drop(*std::ranges::find(snapshots, id, &wire::Snapshot::id));
  return true;
}

bool remove_snapshot(wire::Manifest& manifest, uint64_t id, uint32_t recoveries) {
  const wire::Snapshot* snapshot = find_snapshot(manifest, id);
  if (!snapshot || !snapshot->dropped() || !may_let_go(manifest, recoveries)) return false;
  auto& snapshots = *manifest.mutable_forkable()->mutable_snapshots();
  snapshots.erase(std::ranges::find(snapshots, id, &wire::Snapshot::id));
  return true;
}

bool raise_horizon(wire::Manifest& manifest, const wire::Moment& to, uint32_t recoveries) {
  if (!may_let_go(manifest, recoveries) || !precedes(manifest.forkable().horizon(), to))
    return false;
  *manifest.mutable_forkable()->mutable_horizon() = moment_of(to.position(), to.mark());
  return true;
}

bool retire(wire::Manifest& manifest, uint32_t recoveries) {
  if (!manifest.has_forkable() || manifest.forkable().retired() ||
      manifest.recoveries() != recoveries) {
    return false;
  }
  manifest.mutable_forkable()->set_retired(true);
  drop_all_but(*manifest.mutable_forkable(), 0);
  return true;
}

bool may_fork(const wire::Manifest& manifest, uint64_t snapshot) {
  const wire::Snapshot* listed = find_snapshot(manifest, snapshot);
  return listed && !listed->dropped();
}

bool may_drop_extent(const wire::Manifest& manifest, uint64_t extent) {
  const auto needs_it = [extent](const wire::Snapshot& snapshot) {
    return std::ranges::count(snapshot.extents(), extent) > 0;
  };
  return !manifest.forkable().spares() &&
         std::ranges::none_of(manifest.forkable().snapshots(), needs_it);
}

bool may_remove_manifest(const wire::Manifest& manifest) {
  return !manifest.forkable().spares() && manifest.forkable().snapshots().empty();
}

bool has_something_to_remove(const wire::Manifest& manifest) {
  const wire::Forkable& forkable = manifest.forkable();
  return !forkable.spares() &&
         (forkable.retired() ||
          std::ranges::any_of(forkable.snapshots(), &wire::Snapshot::dropped));
}

const wire::Mark* shared_in_open_extent(const wire::Manifest& manifest) {
  const wire::Mark* latest = nullptr;
  for (const wire::Snapshot& snapshot : manifest.forkable().snapshots()) {
    const wire::Mark& mark = snapshot.at().mark();
    if (snapshot.at().position() != open_extent(manifest).position()) continue;
    if (length_of(mark) > 0 && (!latest || precedes(*latest, mark))) latest = &mark;
  }
  return latest;
}

const wire::Mark* least_cut(const wire::Manifest& manifest) {
  const wire::Moment* latest = &manifest.forkable().horizon();
  for (const wire::Snapshot& snapshot : manifest.forkable().snapshots()) {
    if (precedes(*latest, snapshot.at())) latest = &snapshot.at();
  }
  const bool counts = latest->has_mark() && latest->position() == open_extent(manifest).position();
  return counts ? &latest->mark() : nullptr;
}

bool keep_what_was_chosen(const wire::Manifest& manifest, wire::Roll& recovery) {
  if (!manifest.has_forkable()) return false;
  wire::Mark& cut = *recovery.mutable_final_mark();
  const bool is_nobodys = is_retired(manifest) || open_extent(manifest).mark().owner() == kNobody;
  const bool loses_the_end = is_nobodys && cut.owner() != kNobody;
  if (loses_the_end) cut.set_owner(kNobody);
  const wire::Mark* least = least_cut(manifest);
  if (!least || !precedes(cut, *least)) return loses_the_end;
  const bool is_the_same_log =
      length_of(cut) == length_of(*least) && cut.last_run().ballot() == least->last_run().ballot();
  cut.set_tenure(tenure_of(cut));
  cut.set_ballot(least->ballot());
  if (is_the_same_log) return true;
  least->has_last_run() ? void(*cut.mutable_last_run() = least->last_run()) : cut.clear_last_run();
  cut.set_blocks(least->blocks());
  cut.set_unchanged_below(least->unchanged_below());
  cut.set_pins(least->pins());
  recovery.set_blocks_found(least->blocks());
  recovery.set_is_exact(false);
  return true;
}

void inherit(wire::Manifest& fork, const wire::Manifest& parent) {
  const wire::Snapshot& snapshot = *find_snapshot(parent, fork.bases().rbegin()->snapshot());
  *fork.mutable_bases() = parent.bases();
  wire::Base& base = *fork.add_bases();
  base.set_session(parent.name());
  base.set_session_id(parent.id());
  base.set_snapshot(snapshot.id());
  base.set_blocks(snapshot.at().mark().blocks());
  fork.mutable_extents(0)->mutable_mark()->set_blocks(base.blocks());
}

wire::Manifest as_an_ancestor(const wire::Manifest& manifest, const wire::Snapshot& snapshot) {
  wire::Manifest part;
  part.set_name(manifest.name());
  part.set_id(manifest.id());
  part.set_recoveries(manifest.recoveries());
  part.set_retraced_in(manifest.retraced_in());
  part.set_vanished_at(manifest.vanished_at());
  part.mutable_forkable()->set_retired(is_retired(manifest));
  *part.mutable_forkable()->add_snapshots() = snapshot;
  for (const wire::Extent& extent : manifest.extents()) {
    if (!extent.mark().closed() || std::ranges::count(snapshot.extents(), extent.id()) > 0)
      (*part.add_extents() = extent).mutable_mark()->clear_ownership();
  }
  return part;
}

}  // namespace shardkeep
