// The one definition of "it is safe to stop this node or rack". `/readyz`, `status` and
// `ok-to-stop` all come here, and docs/operating/maintenance.md explains it to operators.
//
// It is safe if every session that has a slot there is *whole*: its steward has looked at it since
// its nodes last changed, by a manifest that is not in doubt, every slot of its open extent votes,
// and every block that can be read has all its fragments. The stop then costs each session one rack
// of its full tolerance.
//
// What is unknown is not safe. So every member that is listed as up must answer, and all must
// agree on who is up, and in which incarnation. Each that is to keep running must show that it can
// send and receive a fragment. If so many racks have nodes down that a session may have no steward,
// the orphan sweeper must answer for those sessions.
//
// A block counts as lost only if every node that is up and may have it has been listed. It then
// holds up no stop, unless the stop could keep the nodes that are down from bringing it back.
// A session that has lost its end holds up the nodes that have its records (remains_watch.h).
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "core/membership/membership.h"
#include "core/repair/steward/objections.h"
#include "core/repair/steward/session_repair_state.h"
#include "wire/transport.h"

namespace shardkeep::repair {

// Asks every member about the sessions of which it is the steward. `name` is that of a node or a
// rack. An empty one asks whether any node may stop.
[[nodiscard]] Pending survey_safety(Runtime runtime, Transport& transport,
                                    const wire::Members& members, const std::string& name,
                                    std::function<void(wire::Safety)> done);

bool is_safe(const wire::Safety& safety);
// The same, but for lost blocks and for places.
bool is_whole(const wire::Safety& safety);
// Whether all sessions are accounted for, so that the margin holds.
bool is_certain(const wire::Safety& safety);
// Why it is not safe and what to do about it, in one line for each reason. Without `with_names`,
// the sessions are only counted.
std::string why_not_safe(const wire::Safety& safety, bool with_names);

// Takes over the place that a part names, if it names one (places.h).
void add_place(const wire::Safety& part, wire::Safety& sum);

// The rest is for one member's answer.

// The node of this name, or the nodes of this rack, or else those of this zone.
std::set<NodeId> nodes_called(const std::string& name, const Membership& membership);

// A digest of the members that are up, and of their incarnations.
uint64_t view_of(const Membership& membership);

// All that a verdict needs of an open extent. It holds until the manifest or a member changes.
struct OpenVotes {
  ExtentId extent{};
  int margin = 0;  // The votes beyond a quorum.
  int bulk_parity = 0;
  bool are_all_up = false;
  bool may_make_a_majority = false;  // Once nodes return.
  bool lists_snapshots = false;
  bool is_evictable = false;
};
OpenVotes open_votes_of(const wire::Manifest& manifest, const Membership& membership);

void judge_session(const RepairContext& ctx, const std::string& session, const OpenVotes& open,
                   const SessionRepairState& state, const std::set<NodeId>& stopping,
                   wire::Safety& safety);
// Objects if the nodes are in more of an extent's racks than every block can do without.
void judge_racks(const wire::Manifest& manifest, const std::set<NodeId>& stopping,
                 wire::Safety& safety);
void lower_margin(int margin, wire::Safety& safety);
// For a session that has no steward now, but whose majority may return.
void add_orphan(const std::string& session, wire::Safety& safety);
// For a session whose manifest is damaged. Nothing repairs it, and nobody can tell where it is.
void add_damaged(const std::string& session, wire::Safety& safety);
void add_unchecked(const std::string& session, wire::Safety& safety);
// For a session whose manifest is in doubt (context/manifest_doubts.h).
void add_unread(const std::string& session, wire::Safety& safety);
// For a session that has lost its end, and of which the stop could take what a recovery would save.
void add_remains(const std::string& session, wire::Safety& safety);
// See holder/sparing.h.
void add_spared(const std::string& session, wire::Safety& safety);

}  // namespace shardkeep::repair
