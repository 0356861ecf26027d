// Who relays for whom (F8). Neighbouring members form teams, with one member for each lane. For
// each base the teams form a tree, whose top is served by the roots. A team's rank is its place in
// that tree, level by level from 1.
//
// Nodes need not agree on any of this. If they differ, some bytes are fetched twice.
#pragma once

#include <string_view>
#include <vector>

#include "core/membership/membership.h"
#include "wire/relay.pb.h"

namespace shardkeep::relay {

class Tree {
 public:
  explicit Tree(const Membership& membership) : membership_(membership) {}

  // A reader on a member's host gets that member's team, and that member for whole blocks.
  wire::Relays for_reader(uint64_t base, uint64_t seed, std::string_view host);
  // Those that this node asks for the readers on its own host.
  wire::Relays for_own_host(uint64_t base);
  // Those that a relay of that rank asks, for records that have that root.
  wire::Relays above(uint64_t base, uint32_t rank, uint32_t lane, uint32_t root);

 private:
  void update();
  uint32_t teams() const;
  wire::Relays for_member(uint64_t base, uint64_t seed, std::optional<uint32_t> member) const;
  uint32_t member_of(uint64_t base, uint32_t rank, uint32_t lane) const;
  bool add_hop(wire::Relays& relays, uint32_t member, uint32_t lane, uint32_t rank) const;

  const Membership& membership_;
  std::optional<uint64_t> version_;
  std::vector<const KnownMember*> members_;             // By zone, rack and name.
  std::vector<std::pair<uint32_t, uint32_t>> by_host_;  // A hash, and a place in the members.
  std::optional<uint32_t> self_;
};

// Every relay finds the same one for a record, whatever others are asked for with it.
uint32_t root_of(uint64_t extent, uint32_t number, uint32_t size);

}  // namespace shardkeep::relay
