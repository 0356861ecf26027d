// Tracks other nodes' outages, to decide how long to wait for one that is down, and which to keep
// data away from. All of this is only a hint: a node that answers the steward is left alone, unless
// it is being drained.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "core/membership/membership.h"
#include "core/placement/placement.h"

namespace shardkeep::repair {

class Health {
 public:
  // `on_change` gets the nodes about which something here may have changed, a batch at a time.
  Health(Runtime runtime, Catalog& catalog, Membership& membership,
         std::function<void(const std::set<NodeId>&)> on_change);

  // When to stop waiting for a silent node whose weakest block can lose `margin` more fragments.
  // Empty if the member list has it as up, unless it is shut in.
  std::optional<Time> grace_ends(NodeId node, int margin);
  // The same for its fragments alone, which a disk keeps for longer than a node keeps its votes.
  std::optional<Time> grace_of_fragments_ends(NodeId node, int margin);
  // When it was found to be down, which may be before this process began. Nothing if it is up.
  std::optional<Time> down_since(NodeId node) const;

  // Whether some change has not been passed to `on_change` yet.
  bool has_unreported_changes() const { return !changed_.empty(); }
  // As far as the member list can tell. Only `Departures` can prove it.
  bool has_departed(NodeId node) const { return membership_.find(node) == nullptr; }
  // Whether it is a member, or has only lost its address to one, and so keeps its fragments (R11).
  bool may_bring_fragments(NodeId node) const;
  bool is_cold(const wire::Slot& slot) const;  // Its vote, as the member list has it.
  bool is_drained(NodeId node) const;
  // Whether it is drained, and a rack that was to take its place has had the time to start.
  bool has_waited_for_a_successor(NodeId node) const;
  bool is_flapping(NodeId node) const;           // Such a node is treated as drained.
  std::set<std::string> flapping_racks() const;  // The first few racks that have such a node.
  // Whether it says that it cannot reach etcd, or some members that are up.
  bool is_handicapped(NodeId node) const;
  // Whether it says that the other members cannot call it, or that it has yet to register, without
  // which it may serve none of them (R8).
  bool is_shut_in(NodeId node) const { return shut_in_since_.contains(node); }
  // Whether it says that the other node is up, but does not answer it.
  bool misses(NodeId node, NodeId other) const;
  // For a while, this node takes the blame for not reaching that one even if that one is shut in,
  // because a session cannot be repaired without it.
  void note_needed(NodeId node);
  bool is_needed(NodeId node) const;
  // How suitable the node is for new extents.
  Fitness fitness(NodeId node) const;

  // Empty if the node's penalty is too small to matter.
  std::optional<wire::Penalty> penalty(NodeId node) const;
  // Until when the node counts as likely to fail again. A node that has just been taken for down
  // itself knows nobody's penalty, so it then trusts nobody.
  std::optional<Time> unsteady_until(NodeId node) const;
  void hear(const wire::Penalty& penalty);

  // Avoids a node for a while, because it was full or silent when repair wanted to use it.
  void ban(NodeId node);
  bool is_banned(NodeId node) const;
  // The node did not list a slot in which it may be needed. News of it wipes that out.
  void note_silent(NodeId node);
  // When to ask such a node again. Empty if nothing speaks against asking it now.
  std::optional<Time> ask_again_at(NodeId node) const;
  bool has_long_been_silent(NodeId node) const;
  // For a while, the node gets only the tasks that no other can do, and gets those last.
  void note_slow(NodeId node);
  bool is_slow(NodeId node) const;
  // How suitable the node is as an incoming holder.
  Fitness fitness_for_repair(NodeId node) const;

  std::shared_ptr<const Topology> topology() const { return topology_.get(); }
  bool has_racks_for_an_extent(bool may_crowd_a_zone) const;
  // Whether the racks that are up, drained or not, could give an extent more votes than these.
  bool would_a_roll_gain_on(int votes) const;
  bool is_below_the_fewest_racks() const;  // So that a new extent gets the narrowest code.

 private:
  enum class Cause : uint8_t {
    kNotKnownYet,
    kCleanStop,
    kSudden,
    kPermanent,  // It failed together with several racks, or another node has replaced it.
  };
  struct Outage {
    Time since;
    Cause cause = Cause::kNotKnownYet;
    // Of the process that stopped. An earlier stop notice belongs to an earlier process.
    Revision registered_at = 0;
  };
  struct Silence {
    Time first;
    Time last;
  };
  struct Penalty {
    double points = 0;
    Time as_of;
    bool flapping = false;
  };

  void on_member(const KnownMember& member);
  void settle_soon();
  void find_causes();
  void settle();
  bool do_many_flap() const;
  void give_up_on_racks();
  bool is_recent(const Outage& outage) const;
  void penalise(NodeId node);
  double penalty_of(NodeId node) const;
  std::vector<int> usable_racks_by_zone(bool with_drained) const;
  bool is_too_many(size_t nodes, size_t one_in) const;
  Time now() const { return runtime_.clock.now(); }

  Runtime runtime_;
  Catalog& catalog_;
  const Membership& membership_;
  std::function<void(const std::set<NodeId>&)> on_change_;
  mutable TopologyCache topology_;
  std::map<NodeId, Outage> outages_;
  std::map<NodeId, Penalty> penalties_;
  std::map<NodeId, Time> shut_in_since_;  // Of members that are up.
  std::map<NodeId, Time> banned_until_;
  std::map<NodeId, Silence> silences_;
  std::map<NodeId, Time> slow_until_;
  std::map<NodeId, Time> needed_until_;
  std::set<NodeId> changed_;
  bool most_seem_down_ = false;
  bool many_flap_ = false;
  Pending step_;
  Pending subscription_;
  const Time started_ = now();
  Time settings_changed_at_ = now();
  Pending settings_subscription_;
  Time returned_at_ = Time::min();
  Pending return_subscription_;
};

}  // namespace shardkeep::repair
