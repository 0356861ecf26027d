#include "core/gateway/node_search.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "core/gateway/absent_slots.h"
#include "core/gateway/tuning.h"
#include "core/manifests/deputies.h"
#include "core/membership/voter.h"
#include "core/placement/code.h"
#include "core/placement/room.h"
#include "wire/extent.h"

namespace shardkeep {

void NodeSearch::Constraints::exclude(NodeId node, const wire::Reply& refusal) {
  (refusal.status() == wire::Reply::FULL ? full : failed).insert(node);
  if (refusal.at_quota()) quota_met = refusal.detail();
}

NodeSearch::NodeSearch(const PlacementContext& ctx, const wire::Manifest& manifest,
                       Constraints constraints, std::function<void(Outcome)> done)
    : ctx_(ctx),
      manifest_(manifest),
      settings_(settings_for_extents(*ctx.topology, ctx.membership)),
      constraints_(std::move(constraints)),
      done_(std::move(done)),
      salt_(ctx.runtime.random.next()),
      steward_(is_roll() ? first_holder(manifest) : NodeId{}),
      began_(now()),
      probes_(racks().size()) {
  for (const NodeId node : constraints_.avoid) {
    const KnownMember* peer = ctx_.membership.find(node);
    const auto rack = peer ? ctx_.topology->index_of(peer->member().rack()) : std::nullopt;
    if (rack) probes_[*rack].suspect = true;
  }
  keep_surviving_holders();
  step_after(0s);
}

// A failure rolls thousands of sessions at once. If each moved to all new nodes, its owner, steward
// and gateway would need new connections to all of them, just when the cluster is busiest. A roll
// of a full extent does draw new nodes, which spreads a large session over its racks.
void NodeSearch::keep_surviving_holders() {
  if (!is_roll()) return;
  std::vector<const KnownMember*> survivors;
  bool is_cold = false;
  for (const wire::Slot& slot : open_extent(manifest_).slots()) {
    const KnownMember* voter = voter_of(slot, ctx_.membership);
    if (!voter || !voter->up) continue;
    is_cold |= voter->member().incarnation() != slot.holder().incarnation();
    if (!constraints_.full.contains(voter->id())) ++votes_left_;
    if (!constraints_.avoid.contains(voter->id())) survivors.push_back(voter);
  }
  is_desperate_ = constraints_.even_if_full &&
                  !could_lose_a_zone(open_extent(manifest_), static_cast<int>(survivors.size()));
  if (!is_cold && std::ssize(survivors) == open_extent(manifest_).slots_size()) return;
  for (const KnownMember* peer : survivors) {
    const auto rack = ctx_.topology->index_of(peer->member().rack());
    if (rack && fitness_of(racks()[*rack], peer->id()) == Fitness::kGood) {
      probes_[*rack].survivor = peer->id();
    }
  }
}

void NodeSearch::step_after(Duration delay) {
  timer_ = ctx_.runtime.clock.after(delay, [this] { step(); });
}

// Plans again from all answers so far, and probes the nodes that the plan needs.
void NodeSearch::step() {
  std::vector<Fitness> rack_fitness(racks().size());
  for (size_t rack = 0; rack < rack_fitness.size(); ++rack) rack_fitness[rack] = fitness_of(rack);
  const auto usable =
      static_cast<int>(std::ssize(rack_fitness) - std::ranges::count(rack_fitness, Fitness::kOut));
  const auto is_usable = [&](size_t rack) { return rack_fitness[rack] != Fitness::kOut; };
  auto code = code_for_zones(settings_, ctx_.topology->count_by_zone(is_usable));
  // Racks may have turned out to be full since the search chose to crowd a zone.
  if (crowds_a_zone_ && !is_desperate_ && lacks_room_in_other_zones()) crowds_a_zone_ = false;
  if (!code && crowds_a_zone_)
    code = code_for(settings_, std::min(usable, fewest_racks(settings_)));
  std::vector<wire::Slot> absent;
  if (!code && crowds_a_zone_ && does_with_the_racks_that_are_up(usable)) {
    const wire::ClusterSettings narrowest = with_narrowest_code(settings_);
    code = code_for(narrowest, fewest_racks(narrowest));
    if (code && usable < width_of(*code)) {
      absent = choose_absent(*ctx_.topology, ctx_.membership,
                             std::bind_front(&NodeSearch::has_failed, this),
                             width_of(*code) - usable, open_extent(manifest_), *code);
      if (absent.empty()) code.reset();
    }
  }
  if (!code) {
    if (!std::exchange(last_resort_, true)) return step();
    if (constraints_.even_if_full && needs_room_) return fall_back_to_full_nodes();
    wire::Reply reply = refusal(usable);
    // A drained node is being emptied, so it is often the only one with room. If it took what the
    // full ones cannot, the steward would roll away from it again, and the drain would never end.
    if (reply.status() == wire::Reply::TOO_FEW_RACKS && !std::exchange(takes_drained_nodes_, true))
      return step();
    // An open session must go on while racks are down, whichever zones they are in.
    const bool may_crowd = is_desperate_ || (is_roll() && reply.status() != wire::Reply::FULL &&
                                             !lacks_room_in_other_zones());
    if (may_crowd && !std::exchange(crowds_a_zone_, true)) return step();
    if (reply.status() == wire::Reply::TOO_FEW_RACKS &&
        !std::exchange(awaits_all_that_are_up_, true)) {
      return step();
    }
    if (tries_stalled_nodes_again()) return step_after(kProbeTimeout);
    return end({.refusal = std::move(reply)});
  }

  std::vector<size_t> plan = plan_racks(rack_fitness, *code);
  for (const size_t rack : plan) probe_rack(rack);
  if (first_wave_ == 0) first_wave_ = probed_;

  const int present = std::min(usable, width_of(*code));
  const auto has_choice = [this](size_t rack) { return choice_in(rack).has_value(); };
  if (!std::all_of(plan.begin(), plan.begin() + present, has_choice) ||
      (absent.empty() && could_fill_a_rack(plan, *code) && !even_out(plan, *code))) {
    return step_after(std::max(kWaitForSecondChoice, (now() - began_) / 16));
  }
  plan.resize(present);
  put_poor_racks_last(*code, std::bind_front(&NodeSearch::is_poor, this), plan);
  if (const uint32_t crowding = crowds_a_zone_ ? put_crowding_last(*ctx_.topology, *code, plan) : 0)
    code->set_crowding_slots(crowding + absent.size());
  Outcome outcome{.code = *code, .absent = std::move(absent), .probe_timeout = probe_timeout()};
  for (const size_t rack : plan) outcome.nodes.push_back(choice_in(rack).value_or(NodeId{}));
  end(std::move(outcome));
}

// A roll does so if it cannot wait, if it gains a vote, or if the open extent has too few slots
// left for its owner's writes (R3). Only the owner's rolls insist on nodes with room.
bool NodeSearch::does_with_the_racks_that_are_up(int usable_racks) const {
  if (constraints_.cannot_wait || usable_racks > votes_left_) return true;
  const wire::Code& open = open_extent(manifest_).code();
  return !constraints_.even_if_full && std::cmp_less(votes_left_, open.k() + open.tolerance());
}

std::vector<size_t> NodeSearch::plan_racks(std::span<const Fitness> rack_fitness,
                                           const wire::Code& code) const {
  std::vector<size_t> usable;
  for (size_t rack = 0; rack < rack_fitness.size(); ++rack) {
    if (rack_fitness[rack] != Fitness::kOut) usable.push_back(rack);
  }
  if (std::ssize(usable) < width_of(code)) return usable;
  // Spare racks only save time, and cost connections. No write waits for a steward's roll.
  const bool is_repair = constraints_.avoid.empty() && std::ranges::any_of(probes_, [](auto& rack) {
                           return rack.survivor.has_value();
                         });
  return choose_racks(*ctx_.topology, rack_fitness, manifest_, code, is_repair ? 0 : kSpareRacks);
}

// A rack that counts as up is first given all the time that it would get before a refusal.
// Otherwise a gateway whose probes are late would leave slots absent in a large cluster.
bool NodeSearch::has_failed(size_t rack) const {
  const auto is_up = [this](const Rack::Node& node) { return ctx_.membership.is_up(node.id); };
  return fitness_of(rack) == Fitness::kOut && (std::ranges::none_of(racks()[rack].nodes, is_up) ||
                                               (awaits_all_that_are_up_ && !is_full(rack)));
}

// A slow disk is stalled only towards the end of each commit.
bool NodeSearch::tries_stalled_nodes_again() {
  if (is_roll() || now() - began_ >= kSilenceBeforeRefusal) return false;
  size_t stalled = 0;
  for (RackProbes& rack : probes_)
    stalled += std::erase_if(rack.nodes, [](const auto& one) { return one.second.is_stalled; });
  return stalled > 0;
}

bool NodeSearch::is_poor(size_t rack) const { return !free_share_of(rack); }

// Of the node that would be chosen. Nothing if that is not known, or if the node is not a good one.
std::optional<double> NodeSearch::free_share_of(size_t rack) const {
  const auto node = choice_in(rack);
  if (!node || fitness_of(racks()[rack], *node) != Fitness::kGood) return std::nullopt;
  return probes_[rack].nodes.at(*node).free_share;
}

// Whether one of its racks may have less free memory than the session holds there. A session that
// kept its racks would then fill them, and the other racks might be too few for an extent. Smaller
// sessions do keep their racks, so that few of them are hurt when several racks fail.
bool NodeSearch::could_fill_a_rack(const std::vector<size_t>& plan, const wire::Code& code) const {
  // A steward's roll, which brings no new data.
  if (constraints_.even_if_full && constraints_.avoid.empty() && constraints_.full.empty())
    return false;
  // The tenant's shares are the limit then, and a probe tells only what part of one is left.
  if (is_roll() && constraints_.has_a_quota() && constraints_.avoid.empty()) return true;
  const double held = static_cast<double>(kUsualExtentBytes) * manifest_.extents_size() / code.k();
  return std::any_of(plan.begin(), plan.begin() + code.k() + code.critical_parity(),
                     [&](auto rack) {
                       const auto share = free_share_of(rack);
                       return share && *share * racks()[rack].capacity_bytes < held;
                     });
}

// Probes a sample of other racks, and moves slots to much emptier ones. Returns false, and is to be
// called again, while answers are awaited.
bool NodeSearch::even_out(std::vector<size_t>& plan, const wire::Code& code) {
  for (size_t i = 0; i < std::min(kRacksSampledForRoom, racks().size()); ++i) {
    const size_t rack = (salt_ % racks().size() + i) % racks().size();
    if (std::ranges::count(plan, rack) > 0 || fitness_of(rack) != Fitness::kGood) continue;
    plan.push_back(rack);
    probe_rack(rack);
  }
  std::vector<std::optional<double>> free_share(racks().size());
  for (const size_t rack : plan) {
    if (!choice_in(rack) && fitness_of(rack) == Fitness::kGood) return false;
    free_share[rack] = free_share_of(rack);
  }
  favour_emptier_racks(*ctx_.topology, code, free_share, plan);
  return true;
}

void NodeSearch::fall_back_to_full_nodes() {
  ctx_.runtime.counters.add("gateway.made_do_with_full_nodes");
  needs_room_ = false;
  for (RackProbes& rack : probes_) {
    for (auto& [node, probe] : rack.nodes) {
      if (probe.state == Probe::State::kFull) probe.state = Probe::State::kHasRoom;
    }
  }
  step();
}

// The node's fitness as known without this search's probes.
Fitness NodeSearch::fitness_of(const Rack& rack, NodeId node) const {
  const KnownMember* peer = ctx_.membership.find(node);
  if (!peer || constraints_.full.contains(node) || constraints_.failed.contains(node))
    return Fitness::kOut;
  if (last_resort_ && !takes_drained_nodes_ && ctx_.membership.is_drained(node))
    return Fitness::kOut;

  Fitness fitness = ctx_.fitness_of ? ctx_.fitness_of(rack, node) : Fitness::kGood;
  if (!peer->up || constraints_.avoid.contains(node)) fitness = Fitness::kOut;
  if (ctx_.slow && ctx_.slow->has(node, now())) fitness = Fitness::kOut;
  if (constraints_.late.contains(node)) fitness = std::max(fitness, Fitness::kPoor);
  // This covers the seconds before the member list shows a failure.
  Peer* met = fitness == Fitness::kOut ? nullptr : ctx_.peers.find(peer->member());
  if (met && met->is_silent_for(probe_timeout(), now()))
    fitness = std::max(fitness, Fitness::kPoor);
  return last_resort_ ? std::min(fitness, Fitness::kPoor) : fitness;
}

Fitness NodeSearch::fitness_of(size_t rack) const {
  const RackProbes& probes = probes_[rack];
  // One late node may only be paused. With a second sign, the whole rack has probably failed.
  const auto late = std::ranges::count_if(probes.nodes, [&](auto& p) { return is_late(p.second); });
  const bool seems_gone = late + (probes.suspect ? 1 : 0) >= 2;
  // A caller that has lost a node there has waited already, and a resume may be waiting with it.
  const Duration patience = probes.suspect && !last_resort_ ? 0s : kSilenceBeforeNarrowerCode;

  return best_fitness(racks()[rack], [&](const Rack& r, NodeId node) {
    const Fitness known = fitness_of(r, node);
    const auto found = probes.nodes.find(node);
    if (found == probes.nodes.end()) return seems_gone ? std::max(known, Fitness::kPoor) : known;
    const Probe& probe = found->second;
    if (probe.state == Probe::State::kHasRoom) return known;
    const Duration limit = awaits_all_that_are_up_ && ctx_.membership.is_up(node)
                               ? kSilenceBeforeRefusal
                               : std::max(patience, probe_timeout());
    if (probe.state != Probe::State::kWaiting || now() - probe.silent_since >= limit)
      return Fitness::kOut;
    return is_late(probe) ? std::max(known, Fitness::kPoor) : known;
  });
}

// The timeout is relative to how fast the other nodes answered. When all are slow, this node or the
// whole cluster is busy, and probing every rack would add to the load.
Duration NodeSearch::probe_timeout() const {
  const Duration usual = half_answered_at_.value_or(now()) - began_;
  return std::clamp(3 * usual, constraints_.probe_timeout, kMaxProbeTimeout);
}

bool NodeSearch::is_late(const Probe& probe) const {
  return probe.state == Probe::State::kWaiting && now() - probe.asked >= probe_timeout();
}

// Keeps two probes in flight until one has found free memory. A survivor gets the first chance.
// The steward is one of the two, because its successor would have to scan the whole session.
void NodeSearch::probe_rack(size_t rack) {
  auto& probes = probes_[rack].nodes;
  // Another node may have taken its name or address since the search began.
  if (const auto survivor = probes_[rack].survivor; survivor && ctx_.membership.find(*survivor)) {
    if (!probes.contains(*survivor)) probe(rack, *survivor);
    const Probe& first = probes.at(*survivor);
    if (first.state == Probe::State::kWaiting && !is_late(first)) return;
  }
  int in_flight = 0;
  for (const auto& [node, probe] : probes) {
    if (probe.state == Probe::State::kHasRoom && fitness_of(racks()[rack], node) != Fitness::kOut) {
      return;
    }
    if (probe.state == Probe::State::kWaiting && !is_late(probe)) ++in_flight;
  }
  if (in_flight >= kPlacementChoices) return;
  const auto known = [this](const Rack& r, NodeId node) { return fitness_of(r, node); };
  std::vector<NodeId> candidates = candidates_in(racks()[rack], known, salt_);
  const auto steward = std::ranges::find(candidates, steward_);
  if (steward != candidates.end() && known(racks()[rack], steward_) == Fitness::kGood)
    std::rotate(candidates.begin(), steward, steward + 1);
  for (const NodeId node : candidates) {
    if (probes.contains(node)) continue;
    probe(rack, node);
    if (++in_flight == kPlacementChoices) return;
  }
}

void NodeSearch::probe(size_t rack, NodeId node) {
  const wire::Member& member = ctx_.membership.find(node)->member();
  Probe& probe = probes_[rack].nodes[node];
  probe.asked = now();
  Peer& peer = ctx_.peers.at(member);
  const auto noted = ctx_.notes ? ctx_.notes->free_bytes_of(member, now()) : std::nullopt;
  if (noted && peer.health(now()) == PeerHealth::kGood)
    return take_free_bytes(probe, *noted, member.capacity_bytes());
  probe.silent_since = now() - peer.ignored_for();
  ++probed_;
  ctx_.runtime.counters.add("gateway.probes");
  wire::Request ping;
  ping.mutable_ping();
  if (constraints_.slot_limit) *ping.mutable_slot_limit() = *constraints_.slot_limit;
  probe.call =
      peer.call(ping, [this, node, &probe, capacity_bytes = member.capacity_bytes()](
                          wire::Reply& reply) { on_reply(node, probe, capacity_bytes, reply); });
}

void NodeSearch::on_reply(NodeId node, Probe& probe, uint64_t capacity_bytes,
                          const wire::Reply& reply) {
  if (2 * ++answered_ >= first_wave_ && !half_answered_at_) half_answered_at_ = now();
  if (reply.status() == wire::Reply::FULL) {  // It is at a quota, and would not agree even to vote.
    probe.state = Probe::State::kFailed;
    constraints_.exclude(node, reply);
  } else if (reply.status() != wire::Reply::OK) {
    probe.state = Probe::State::kFailed;
    probe.is_stalled = reply.disk_is_stalled();
  } else {
    if (ctx_.notes) ctx_.notes->note(node, reply.free_bytes(), now());
    take_free_bytes(probe, reply.free_bytes(), capacity_bytes);
  }
  step_after(0s);  // Once for all the replies that have arrived together.
}

void NodeSearch::take_free_bytes(Probe& probe, uint64_t free_bytes, uint64_t capacity_bytes) {
  const bool is_full = needs_room_ && !has_room(free_bytes, capacity_bytes);
  probe.state = is_full ? Probe::State::kFull : Probe::State::kHasRoom;
  if (is_full) return;
  probe.free_share =
      static_cast<double>(free_bytes) / static_cast<double>(std::max<uint64_t>(capacity_bytes, 1));
  probe.placement_score = placement_score(free_bytes, capacity_bytes, ctx_.runtime.random);
}

std::optional<NodeId> NodeSearch::choice_in(size_t rack) const {
  std::optional<std::tuple<Fitness, double, NodeId>> best;
  for (const auto& [node, probe] : probes_[rack].nodes) {
    const Duration patience = node == steward_ ? probe_timeout() : kWaitForSecondChoice;
    if (probe.state == Probe::State::kWaiting && now() - probe.asked < patience)
      return std::nullopt;
    const double score = probe.placement_score + (node == steward_ ? kStewardsLead : 0);
    const std::tuple candidate(fitness_of(racks()[rack], node), -score, node);
    if (probe.state != Probe::State::kHasRoom || std::get<0>(candidate) == Fitness::kOut) continue;
    if (!best || candidate < *best) best = candidate;
  }
  return best ? std::optional(std::get<NodeId>(*best)) : std::nullopt;
}

bool NodeSearch::is_full(size_t rack) const {
  const auto is_full_node = [&](const Rack::Node& node) {
    const auto probe = probes_[rack].nodes.find(node.id);
    return constraints_.full.contains(node.id) ||
           (probe != probes_[rack].nodes.end() && probe->second.state == Probe::State::kFull);
  };
  return fitness_of(rack) == Fitness::kOut &&
         std::ranges::any_of(racks()[rack].nodes, is_full_node);
}

// Whether full racks would crowd a zone even if all the others were up.
bool NodeSearch::lacks_room_in_other_zones() const {
  const int limit = racks_counted_in_a_zone(settings_, ctx_.topology->zones());
  const auto count = [&](const auto& counts) {
    int sum = 0;
    for (const int racks : ctx_.topology->count_by_zone(counts)) sum += std::min(racks, limit);
    return sum;
  };
  return count([&](size_t rack) { return !is_full(rack); }) <
         std::min(fewest_racks(settings_), count([](size_t) { return true; }));
}

wire::Reply NodeSearch::refusal(int usable_racks) const {
  std::vector<bool> is_up(racks().size());
  int full_racks = 0;
  for (size_t rack = 0; rack < racks().size(); ++rack) {
    is_up[rack] = fitness_of(rack) != Fitness::kOut || is_full(rack);
    if (is_full(rack)) ++full_racks;
  }
  const int needed = fewest_racks(settings_);
  const auto up_by_zone = ctx_.topology->count_by_zone([&](size_t rack) { return is_up[rack]; });
  const bool could_roll_with_room = is_roll() && usable_racks + full_racks >= needed &&
                                    (usable_racks < needed || lacks_room_in_other_zones());
  wire::Reply reply;
  if (code_for_zones(settings_, up_by_zone) || could_roll_with_room) {
    reply.set_status(wire::Reply::FULL);
    reply.set_detail(fmt::format(
        "the cluster is full: new data needs room in {} racks, and {} have none; delete or "
        "truncate sessions, or add nodes",
        needed, full_racks));
    if (usable_racks >= needed) *reply.mutable_detail() += fmt::format("; {}", kHowZonesCount);
    reply.set_at_quota(!constraints_.quota_met.empty());
    if (reply.at_quota()) reply.set_detail(constraints_.quota_met);
  } else if (usable_racks + full_racks >= needed) {
    reply.set_status(wire::Reply::TOO_FEW_RACKS);
    reply.set_detail(fmt::format(
        "new data needs {} racks, and those that are up lie in too few zones; bring racks back: {}",
        needed, kHowZonesCount));
  } else {
    reply.set_status(wire::Reply::TOO_FEW_RACKS);
    reply.set_detail(fmt::format(
        "new data needs {} racks, and at most {} of the cluster's {} are up; bring racks back or "
        "add some, or found a small cluster with a lower tolerance (1 needs 3 racks, 2 needs 5)",
        needed, usable_racks + full_racks, racks().size()));
  }
  return reply;
}

void NodeSearch::end(Outcome outcome) {
  for (RackProbes& rack : probes_) {
    for (auto& [node, probe] : rack.nodes) probe.call = nullptr;
  }
  timer_ = nullptr;
  finish(done_, std::move(outcome));
}

}  // namespace shardkeep
