#include "core/gateway/replies.h"

#include "base/printable.h"
#include "core/gateway/gateway.h"
#include "core/gateway/requests.h"
#include "wire/reply.h"

namespace shardkeep {

using wire::Reply;
using wire::Request;

// Messages may quote a session's name, which need not be the UTF-8 that `detail` must be.
Reply refusal_for(const Error& error) {
  return reply_of(error.code == ErrorCode::kInvalid ? Reply::INVALID : Reply::UNAVAILABLE,
                  printable(error.message));
}

Reply not_found(const Request& request, const NameRead& read) {
  Reply reply = reply_of(Reply::NOT_FOUND);
  const uint64_t id = session_id_in(request);
  reply.set_expired(read.expired_id && (id == 0 || id == read.expired_id));
  return reply;
}

bool is_session(const ManifestRead& read, uint64_t session_id) {
  return read.manifest && read.manifest->id() == session_id;
}

bool is_live_session(const ManifestRead& read, uint64_t session_id) {
  return is_session(read, session_id) && !is_retired(*read.manifest);
}

std::set<NodeId> contacts_of(const wire::Manifest& manifest) {
  std::set<NodeId> nodes = nodes_of(manifest);
  for (const wire::Extent& extent : manifest.extents()) {
    for (const wire::Slot& slot : extent.slots()) {
      for (const uint64_t node : slot.former()) nodes.insert(NodeId{node});
    }
  }
  nodes.erase(NodeId{});  // Of a vacant slot.
  return nodes;
}

wire::SessionView Gateway::view_of(const wire::Manifest& manifest,
                                   std::optional<Revision> changed_at) const {
  wire::SessionView view;
  *view.mutable_manifest() = manifest;
  view.set_fleet_size(membership_.member_list().by_name().size());
  for (const NodeId node : contacts_of(manifest)) {
    const KnownMember* peer = membership_.find(node);
    const bool has_left = changed_at && manifests_.departures().has_left(node, *changed_at);
    const std::string* keeper = peer ? nullptr : manifests_.departures().name_if_it_keeps(node);
    if (!peer && !has_left && !keeper) continue;
    wire::Contact& contact = *view.add_contacts();
    contact.set_node(raw(node));
    contact.set_departed(has_left);
    if (keeper) {
      has_left ? contact.set_keeps_fragments(true) : contact.set_presumed_dead(true);
      contact.set_name_if_down(*keeper);
    }
    if (!peer) continue;
    contact.set_address(peer->member().address());
    // A lone survivor hardly dares to call the others down.
    if (!peer->up || membership_.has_lately_missed_most()) {
      contact.set_name_if_down(peer->member().name());
    }
    contact.set_still_sends(membership_.member_list().still_sends(*peer));
    contact.set_presumed_dead(peer->presumed_dead && !contact.still_sends());
  }
  return view;
}

Reply Gateway::with_view(Reply::Status status, const ManifestRead& read,
                         uint64_t only_snapshot) const {
  Reply reply = reply_of(status);
  *reply.mutable_view() = view_of(*read.manifest, read.changed_at);
  reply.mutable_view()->set_revision(read.changed_at);
  if (only_snapshot != 0 && read.manifest->has_forkable()) {
    wire::Forkable& forkable = *reply.mutable_view()->mutable_manifest()->mutable_forkable();
    forkable.clear_snapshots();
    if (const wire::Snapshot* only = find_snapshot(*read.manifest, only_snapshot))
      *forkable.add_snapshots() = *only;
  }
  return reply;
}

Reply Gateway::view_after(const Result<ManifestOutcome>& outcome, uint64_t session_id) const {
  if (!outcome) return refusal_for(outcome.error());
  if (!is_session(outcome->now, session_id)) return reply_of(Reply::NOT_FOUND);
  return with_view(Reply::OK, outcome->now);
}

Reply Gateway::live_view_after(const Result<ManifestOutcome>& outcome, uint64_t session_id) const {
  const bool is_gone = outcome && !is_live_session(outcome->now, session_id);
  return is_gone ? reply_of(Reply::NOT_FOUND) : view_after(outcome, session_id);
}

}  // namespace shardkeep
