// What a fork has inherited, as the oldest part of its own log (F5). The extents of its ancestors'
// snapshots stand before its own in the manifest that a handle keeps, sealed at the snapshots'
// marks and at positions below 0. So they are listed and read like any others. No node sees that
// form.
#pragma once

#include <cstdint>
#include <memory>

#include "wire/log.pb.h"

namespace shardkeep {

// Positions in a log compare as signed numbers.
constexpr int64_t rank_of_position(uint64_t position) { return static_cast<int64_t>(position); }
constexpr bool is_inherited(uint64_t position) { return rank_of_position(position) < 0; }
inline bool is_inherited(const wire::Extent& extent) { return is_inherited(extent.position()); }

// One such extent stands for an ancestor whose extents are unknown. It is a gap, which hides every
// block that no later record has written.
inline bool is_unknown_ancestor(const wire::Extent& extent) {
  return is_inherited(extent) && extent.slots().empty();
}

// Moves the ancestors' extents and contacts into the view. Only their revisions stay behind.
void unfold_ancestors(wire::SessionView& view);
// The view of an empty fork of one of the session's snapshots, which is how a snapshot is read. It
// keeps the session's name and id. The view must have been unfolded.
wire::SessionView view_of_snapshot(const wire::SessionView& view, uint64_t snapshot);
// The same for the snapshot from which the session was forked, but without any holder or revision.
// It is enough to keep headers by.
wire::SessionView outline_of_base(const wire::SessionView& view);

// Gives a fork's view the inherited extents of an earlier one, where its own are missing or older.
// If that has no revision, a view that lacks its ancestors gets unknown ones.
void keep_inheritance(wire::SessionView& view, const wire::SessionView& earlier);
// Takes the holders of inherited extents from another view, unless its own are newer, and the
// extents of ancestors that were unknown.
void update_inheritance(wire::SessionView& view, const wire::SessionView& other);

// What requests for that extent of the manifest carry (F5, F8). Null unless it is inherited.
std::shared_ptr<const wire::Pass> pass_for(const wire::Manifest& manifest,
                                           const wire::Extent& extent);

// It rises whenever an ancestor's manifest changes.
int64_t revisions_of_ancestors(const wire::SessionView& view);
// A manifest that has only the session's own extents and successors.
wire::Manifest own_extents_of(const wire::Manifest& manifest);

}  // namespace shardkeep
