// What this node makes of the others' ups and downs: how long to wait for one that is down, and
// which to keep data away from. All of it is hints; nothing is done to a node that answers a probe,
// unless it is being drained.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "core/catalog/membership.h"
#include "core/placement/placement.h"

namespace shardkeep::repair {

class Health {
 public:
  // `on_change` gets the nodes about which something here may have changed, a batch at a time.
  Health(Runtime runtime, Catalog& catalog, Membership& membership,
         std::function<void(const std::set<NodeId>&)> on_change);

  // When to stop waiting for a silent node whose weakest block can lose `margin` more fragments.
  // Empty if the member list does not have it as down.
  std::optional<Time> grace_ends(NodeId node, int margin);

  // Whether there is news of the node that `on_change` has not been told yet.
  bool has_news_of(NodeId node) const { return changed_.contains(node); }
  bool is_drained(NodeId node) const;
  bool is_flapping(NodeId node) const;           // For long enough that it is drained too.
  std::set<std::string> flapping_racks() const;  // Those with such a node; the first few.
  // For new extents.
  Fitness fitness(NodeId node) const;

  // Empty if there is nothing much against the node.
  std::optional<wire::Penalty> penalty(NodeId node) const;
  void hear(const wire::Penalty& penalty);

  // It was full, or did not answer, when repair wanted to use it.
  void ban(NodeId node);
  bool is_banned(NodeId node) const;
  // For incoming holders.
  Fitness fitness_for_repair(NodeId node) const;

  std::shared_ptr<const Topology> topology() { return topology_.get(); }
  bool has_racks_for_an_extent();

 private:
  enum class Cause : uint8_t {
    kNotKnownYet,
    kCleanStop,
    kSudden,
    kPermanent,  // It went with several racks, or another node has taken its place.
  };
  struct Outage {
    Time since;
    Cause cause = Cause::kNotKnownYet;
    Revision registered_at = 0;  // Of the process that went. An earlier stop notice is not its own.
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
  void give_up_on_racks();
  bool is_recent(const Outage& outage) const;
  void penalise(NodeId node);
  double penalty_of(NodeId node) const;
  bool is_too_many(size_t nodes, size_t one_in) const;
  Time now() const { return runtime_.clock.now(); }

  Runtime runtime_;
  Catalog& catalog_;
  const Membership& membership_;
  std::function<void(const std::set<NodeId>&)> on_change_;
  TopologyCache topology_;
  std::map<NodeId, Outage> outages_;
  std::map<NodeId, Penalty> penalties_;
  std::map<NodeId, Time> banned_until_;
  std::set<NodeId> changed_;
  bool most_seem_down_ = false;
  bool many_flap_ = false;
  Pending step_;
  Pending subscription_;
};

}  // namespace shardkeep::repair
