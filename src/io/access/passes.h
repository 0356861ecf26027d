// Passes let a token that reaches only a fork's name read the blocks which that fork has inherited
// (F5). They are stored under an ancestor's name, and their holders know nothing of the fork.
#pragma once

#include "io/crypto/token.h"
#include "wire/message.pb.h"

namespace shardkeep {

// To the extents of the view's ancestors that their snapshots name.
void add_passes(const TokenKeys& keys, wire::SessionView& view);

// The session for whose sake this Get, List or Load is allowed, or null if it has no pass that says
// so.
const std::string* heir_in(const TokenKeys& keys, const wire::Request& request);

// The same List, but only of the records that its pass covers.
wire::Request within_its_pass(wire::Request list);

}  // namespace shardkeep
