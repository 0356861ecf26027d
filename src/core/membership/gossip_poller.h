// The polling half of gossip. A node polls a few sources: it always has a request waiting at each,
// learns their updates from the answers, and suspects one that falls silent.
//
// The sources are the node's successors on several rings, each a different shuffle of the members
// that are up. So every member has about as many pollers, and an update crosses the cluster in a
// number of hops that grows with the logarithm of its size.
//
// A node may be cut off from its neighbours on the rings, and still reach others. Its pollers then
// suspect it again and again. So it keeps the member that last told it of a suspicion as a further
// source, its *lifeline*, through which it hears of the next one in time to refute it. It also
// hands that member the news that nobody may come to fetch.
#pragma once

#include <map>
#include <set>

#include "core/flow/peers.h"
#include "core/membership/member_list.h"

namespace shardkeep {

class GossipPoller {
 public:
  GossipPoller(Peers& peers, const MemberList& member_list, LocalMember& node);

  void on_member_list_change();
  // Evidence that this node is not the one that is cut off.
  void heard_from(const wire::Member& member);
  // Call this before the node hears a rumour that a poll has brought.
  void note_from_poller(const wire::Rumour& rumour, NodeId poller);
  // Whether most of its sources are silent, or were a moment ago.
  bool has_lately_missed_most() const { return ticks_ < doubts_until_tick_; }

 private:
  // Silence is counted in ticks rather than read from the clock, so that a pause of this node does
  // not make it suspect others.
  struct Source {
    NodeId node{};
    wire::GossipCursor cursor;
    int silent_ticks = 0;
    int missed_ticks = 0;  // As `silent_ticks`, but only an answer resets or slows it.
    int waiting_ticks = 0;
    Pending call;
  };

  bool is_cut_off() const;
  void tick();
  void choose_sources();
  void watch(Source& source);
  void probe_down_member();
  bool is_new_suspicion_of_self(const wire::Rumour& rumour) const;
  void keep_as_lifeline(NodeId node);
  bool does_lifeline_answer() const;
  void pass_on(const wire::Rumour& rumour);
  void pass_on_accusations();
  wire::Request poll_of(const Source& source) const;
  void ask(Source& source);
  void on_reply(Source& source, const wire::Reply& reply);

  Runtime runtime_;
  Peers& peers_;
  const MemberList& member_list_;
  LocalMember& node_;
  std::map<NodeId, Source> sources_;
  Source down_probe_;
  std::vector<NodeId> down_;
  NodeId lifeline_{};
  uint64_t lifeline_until_tick_ = 0;
  std::set<NodeId> accused_;  // By this node, and not yet passed on to a lifeline.
  bool sources_stale_ = true;
  uint64_t ticks_ = 0;
  uint64_t doubts_until_tick_ = 0;
  int ticks_since_heard_ = 0;
  Pending ticker_;
  Pending choosing_;
};

}  // namespace shardkeep
