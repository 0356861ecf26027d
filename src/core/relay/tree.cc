#include "core/relay/tree.h"

#include <algorithm>
#include <bit>

#include "base/hash.h"
#include "core/relay/tuning.h"
#include "wire/relay.h"

namespace shardkeep::relay {

uint32_t root_of(uint64_t extent, uint32_t number, uint32_t size) {
  const size_t neighbours = std::max<size_t>(1, kBytesOfARoot / std::bit_ceil(size));
  return (extent + number / neighbours) % kRoots;
}

void Tree::update() {
  const MemberList& list = membership_.member_list();
  if (std::exchange(version_, list.members_version()) == list.members_version()) return;
  members_.clear();
  for (const auto& [name, known] : list.by_name()) {
    if (!known.replaced) members_.push_back(&known);
  }
  std::ranges::stable_sort(members_, {}, [](const KnownMember* known) {
    return std::tie(known->member().zone(), known->member().rack());
  });
  by_host_.clear();
  self_.reset();
  for (uint32_t i = 0; i < members_.size(); ++i) {
    by_host_.emplace_back(hash_of(host_in(members_[i]->member().address())), i);
    if (members_[i]->member().node() == membership_.self().node()) self_ = i;
  }
  std::ranges::sort(by_host_);
}

uint32_t Tree::teams() const { return std::max<uint32_t>(1, members_.size() / kLanes); }

// The base turns the tree, so that no team is at the top for all.
uint32_t Tree::member_of(uint64_t base, uint32_t rank, uint32_t lane) const {
  const uint32_t team = (base % teams() + rank - 1) % teams();
  return team * kLanes + lane;
}

bool Tree::add_hop(wire::Relays& relays, uint32_t member, uint32_t lane, uint32_t rank) const {
  if (members_.empty()) return false;
  const KnownMember& known = *members_[member % members_.size()];
  const auto is_named = [&](const wire::Hop& hop) {
    return hop.node() == raw(known.id()) && hop.lane() == lane && hop.rank() == rank;
  };
  if (!known.up || std::ranges::any_of(relays.hops(), is_named)) return false;
  wire::Hop& hop = *relays.add_hops();
  hop.set_node(raw(known.id()));
  hop.set_address(known.member().address());
  hop.set_lane(lane);
  hop.set_rank(rank);
  return true;
}

// The readers that have no team, or whose relay has failed, spread over all teams.
wire::Relays Tree::for_member(uint64_t base, uint64_t seed, std::optional<uint32_t> member) const {
  wire::Relays relays;
  const bool has_a_team = member && *member / kLanes < teams();
  for (uint32_t lane = 0; lane < kLanes; ++lane) {
    int hops = 0;
    for (uint32_t tried = 0; tried < kTeamsTried && hops < kHopsOfALane; ++tried) {
      const uint64_t place = tried == 0 && has_a_team ? *member / kLanes + teams() - base % teams()
                                                      : mix(mix(seed, lane), tried);
      const uint32_t rank = 1 + place % teams();
      hops += add_hop(relays, member_of(base, rank, lane), lane, rank) ? 1 : 0;
    }
  }
  return relays;
}

wire::Relays Tree::for_reader(uint64_t base, uint64_t seed, std::string_view host) {
  update();
  const auto hash = static_cast<uint32_t>(hash_of(host));
  const auto first = std::ranges::lower_bound(by_host_, std::pair(hash, 0U));
  const auto here = std::ranges::upper_bound(by_host_, std::pair(hash, UINT32_MAX)) - first;
  std::optional<uint32_t> member;
  if (here > 0) member = first[static_cast<int64_t>(seed % here)].second;
  wire::Relays relays = for_member(base, seed, member);
  relays.set_base(base);
  if (member) add_hop(relays, *member, kAllLanes, UINT32_MAX);
  return relays;
}

wire::Relays Tree::for_own_host(uint64_t base) {
  update();
  return for_member(base, membership_.self().node(), self_);
}

// Orphans ask the teams just before them, so that no team gets more than one or two more below it.
wire::Relays Tree::above(uint64_t base, uint32_t rank, uint32_t lane, uint32_t root) {
  update();
  wire::Relays relays;
  const auto add_team = [&](uint32_t other) {
    add_hop(relays, member_of(base, other, lane), lane, other);
  };
  if (rank > 1) add_team(1 + (rank - 2) / kTeamsBelowATeam);
  for (uint32_t back = 1; back < std::min(rank, kTeamsTried); ++back) {
    if (relays.hops_size() < kHopsOfALane) add_team(rank - back);
  }
  const int enough = relays.hops_size() + kHopsOfALane;
  for (uint32_t next = 0; next < kRoots && relays.hops_size() < enough; ++next) {
    const size_t place = (root + next) % kRoots * members_.size() / kRoots;
    add_hop(relays, static_cast<uint16_t>(mix(base, 0)) + place, lane, kRootRank);
  }
  return relays;
}

}  // namespace shardkeep::relay
