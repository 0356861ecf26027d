// What the answers to all of a gateway's requests are made of.
#pragma once

#include <set>

#include "core/manifests/manifests.h"

namespace shardkeep {

wire::Reply refusal_for(const Error& error);
wire::Reply not_found(const wire::Request& request, const NameRead& read);
bool is_session(const ManifestRead& read, uint64_t session_id);
bool is_live_session(const ManifestRead& read, uint64_t session_id);  // It is not retired.
// The nodes that a client may have to ask: the holders, and the former ones (R11).
std::set<NodeId> contacts_of(const wire::Manifest& manifest);

}  // namespace shardkeep
