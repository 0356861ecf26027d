// Finds a live node with free memory for each slot of a session's next extent. It pings two nodes
// in each of the racks that it wants, and in a few more. It does not wait for the member list to
// notice a failure: a rack that is late is replaced by one that has answered. After a failure it
// asks the session's surviving holders first, and in any roll it prefers the session's steward.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "core/gateway/free_memory_notes.h"
#include "core/gateway/slow_nodes.h"
#include "core/membership/membership.h"
#include "core/placement/placement.h"

namespace shardkeep {

// What placement needs from the node on which it runs.
struct PlacementContext {
  Runtime runtime;
  Peers& peers;
  const Membership& membership;
  FitnessOf fitness_of;  // May be null.
  std::shared_ptr<const Topology> topology;
  FreeMemoryNotes* notes = nullptr;  // If set, they take the place of probes.
  SlowNodes* slow = nullptr;
};

class NodeSearch : public Operation {
 public:
  struct Constraints {
    Duration probe_timeout{};  // How long a node may take, at least, before others are preferred.
    std::set<NodeId> avoid;    // Taken only if the extent could not be placed otherwise.
    std::set<NodeId> late;     // They did not agree in time, so others are preferred.
    std::set<NodeId> full;
    std::string quota_met;  // What one of those said, if it refused for the tenant's quota.
    std::set<NodeId> failed;
    bool even_if_full = false;
    bool cannot_wait = false;  // The session cannot go on in its open extent.
    std::optional<wire::SlotLimit> slot_limit;

    bool has_a_quota() const { return slot_limit && slot_limit->slots() != UINT64_MAX; }
    void exclude(NodeId node, const wire::Reply& refusal);
  };
  struct Outcome {
    wire::Code code;
    std::vector<NodeId> nodes;       // By slot. Empty if there is no place: then see `refusal`.
    std::vector<wire::Slot> absent;  // For the slots after those.
    wire::Reply refusal;
    Duration probe_timeout{};  // The timeout that the search ended with.
  };

  // The context and the manifest must outlive the search.
  NodeSearch(const PlacementContext& ctx, const wire::Manifest& manifest, Constraints constraints,
             std::function<void(Outcome)> done);

 private:
  struct Probe {
    enum class State : uint8_t { kWaiting, kHasRoom, kFull, kFailed };
    State state = State::kWaiting;
    bool is_stalled = false;  // It has failed because its disk is behind.
    Time asked;
    Time silent_since;
    double free_share = 0;
    double placement_score = 0;
    Pending call;
  };
  struct RackProbes {
    std::map<NodeId, Probe> nodes;
    bool suspect = false;            // It has a node that the caller avoids.
    std::optional<NodeId> survivor;  // It holds a slot of the extent that a failure has damaged.
  };

  void keep_surviving_holders();
  void step();
  bool does_with_the_racks_that_are_up(int usable_racks) const;
  std::vector<size_t> plan_racks(std::span<const Fitness> rack_fitness,
                                 const wire::Code& code) const;
  std::optional<double> free_share_of(size_t rack) const;
  bool could_fill_a_rack(const std::vector<size_t>& plan, const wire::Code& code) const;
  bool even_out(std::vector<size_t>& plan, const wire::Code& code);
  void fall_back_to_full_nodes();
  void step_after(Duration delay);
  Fitness fitness_of(const Rack& rack, NodeId node) const;
  Fitness fitness_of(size_t rack) const;
  Duration probe_timeout() const;
  bool has_failed(size_t rack) const;
  bool tries_stalled_nodes_again();
  bool is_poor(size_t rack) const;
  bool is_late(const Probe& probe) const;
  void probe_rack(size_t rack);
  void probe(size_t rack, NodeId node);
  void on_reply(NodeId node, Probe& probe, uint64_t capacity_bytes, const wire::Reply& reply);
  void take_free_bytes(Probe& probe, uint64_t free_bytes, uint64_t capacity_bytes);
  std::optional<NodeId> choice_in(size_t rack) const;
  bool lacks_room_in_other_zones() const;
  bool is_full(size_t rack) const;
  wire::Reply refusal(int usable_racks) const;
  void end(Outcome outcome);

  bool is_roll() const { return !manifest_.extents().empty(); }
  Time now() const { return ctx_.runtime.clock.now(); }
  const std::vector<Rack>& racks() const { return ctx_.topology->racks(); }

  const PlacementContext& ctx_;
  const wire::Manifest& manifest_;
  const wire::ClusterSettings settings_;
  Constraints constraints_;
  std::function<void(Outcome)> done_;
  uint64_t salt_;
  const NodeId steward_;  // While all its holders are well. None for a new session.
  const Time began_;
  int probed_ = 0;
  int first_wave_ = 0;  // The number of probes sent at the start.
  int answered_ = 0;
  std::optional<Time> half_answered_at_;  // Of the first wave.
  bool last_resort_ = false;              // Hints and `avoid` no longer exclude a node.
  bool needs_room_ = true;
  bool awaits_all_that_are_up_ = false;
  bool takes_drained_nodes_ = false;  // The other racks are too few, even with the full ones.
  int votes_left_ = 0;          // Of the open extent, in a roll, on nodes that are up and not full.
  bool is_desperate_ = false;   // The session needs this roll, and could not lose a zone as it is.
  bool crowds_a_zone_ = false;  // It is a roll, and the other zones are down, or it is desperate.
  std::vector<RackProbes> probes_;
  Pending timer_;
};

}  // namespace shardkeep
