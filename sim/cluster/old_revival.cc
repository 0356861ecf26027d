#include "sim/cluster/old_revival.h"

#include "core/paxos/mark.h"
#include "wire/extent.h"
#include "wire/reply.h"

namespace shardkeep::sim {
namespace {

wire::Reply ask_until_answered(Cluster& cluster, Node& node, const wire::Request& request) {
  for (int tries = 0;; ++tries) {
    const wire::Reply reply = ask(cluster.client("reviver"), node, request);
    if (reply.status() == wire::Reply::OK || says_gone(reply) || reply.has_view()) return reply;
    check(tries < 300, "a node that is up answers in the end: " + reply.ShortDebugString());
    cluster.world().run_for(200ms);
  }
}

}  // namespace

bool revive_as_an_old_release(Cluster& cluster, const std::string& session) {
  Host& reviver = cluster.client("reviver").host();
  const GatePtr no_roll =
      cluster.network().hold(requests(wire::Request::kPrepare) & ~from(reviver));
  cluster.world().run_for(3s);
  const wire::Manifest manifest = *cluster.manifest(session);
  if (!manifest.successors().empty()) return false;
  const wire::Extent& open = open_extent(manifest);
  wire::Request request;
  wire::Prepare& prepare = *request.mutable_prepare();
  prepare.set_session(session);
  prepare.set_session_id(manifest.id());
  prepare.set_position(open.position() + 1);
  prepare.set_even_if_full(true);
  wire::Roll& roll = *prepare.mutable_recovery();
  wire::Mark& mark = *roll.mutable_final_mark() = open.mark();
  const std::vector<Node*> holders = holders_of(cluster, open);
  Node* gateway = nullptr;
  for (int slot = 0; slot < open.slots_size(); ++slot) {
    if (!holders[slot]->is_up()) continue;
    gateway = holders[slot];
    wire::Request end;
    *end.mutable_end()->mutable_slot() = slot_ref(open, slot);
    end.mutable_end()->mutable_slot()->set_session(session);
    const wire::Vote vote = ask_until_answered(cluster, *gateway, end).vote();
    if (precedes(mark, vote.mark())) mark = vote.mark();
  }
  roll.set_extent(open.id());
  roll.set_is_exact(true);
  roll.set_blocks_found(mark.blocks());
  mark.set_closed(true);
  mark.set_owner(cluster.world().random().next() | 1);
  mark.clear_compacting();
  ask_until_answered(cluster, *gateway, request);
  no_roll->break_off();
  return true;
}

}  // namespace shardkeep::sim
