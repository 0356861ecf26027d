// What a roll does to a manifest (R6). The gateway applies it to etcd's copy, and a client that
// meets a closed mark applies it to its own, so both arrive at the same manifest.
#pragma once

#include "wire/message.pb.h"

namespace shardkeep {

// Seals the open extent and opens `successor`. An extent that ended empty is dropped.
void apply_roll(wire::Manifest& manifest, const wire::Mark& final_mark, wire::Extent successor);
// The same, and lists the sealed extent as `untold` (R18).
void apply_revival(wire::Manifest& manifest, const wire::Mark& final_mark, wire::Extent successor);

// The length that the session's last recovery has kept. If release 0.2.0 made that, and several
// extents may be its own, this is the least with which one of them may have begun.
uint32_t blocks_kept_by_recovery(const wire::Manifest& manifest);

// Applies the roll, and returns true, if its extent is still open and its successor is reserved.
bool seal_reserved(wire::Manifest& manifest, const wire::Roll& roll);

// The roll that a chosen mark of the view's open extent has decided. The mark must have a
// successor.
wire::Roll roll_of(const wire::SessionView& view, const wire::Mark& closed);

// The view after that roll, with the roll noted as `unsealed`.
wire::SessionView rolled(wire::SessionView view, const wire::Mark& closed);

// Whether a mark of a successor proves that its records come straight after those of `closed`.
bool continues(const wire::Mark& in_successor, const wire::Mark& closed);

// One of the view's successors, in the form in which a closed mark names it.
wire::Successor successor_in(const wire::SessionView& view, int index);

}  // namespace shardkeep
