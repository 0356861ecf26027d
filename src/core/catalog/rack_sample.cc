#include "core/catalog/rack_sample.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "core/catalog/tuning.h"

namespace shardkeep {

RackSample::RackSample(Peers& peers, const MemberList& member_list, const GossipPoller& poller,
                       const wire::Member& self)
    : peers_(peers),
      member_list_(member_list),
      poller_(poller),
      rack_(self.rack()),
      salt_(self.node()) {
  tick();
}

size_t RackSample::silent() const {
  return std::ranges::count(sampled_, true, &Sampled::is_silent);
}

bool RackSample::are_many_silent() const {
  return silent() * kManySilentAboveOneIn > sampled_.size();
}

bool RackSample::is_silent_except(const std::set<std::string>& racks) const {
  const auto is_other = [&](const Sampled& one) { return !racks.contains(one.rack); };
  const auto answers = [&](const Sampled& one) { return is_other(one) && !one.is_silent; };
  return std::ranges::any_of(sampled_, is_other) && std::ranges::none_of(sampled_, answers);
}

void RackSample::tick() {
  Clock& clock = peers_.runtime().clock;
  ticker_ = clock.after(kGossipTick, [this] { tick(); });
  if (!is_needed()) {
    ticks_ = 0;
    return sampled_.clear();
  }
  if (ticks_ == 0) choose();
  std::erase_if(sampled_, [this](const Sampled& one) { return !member_list_.find(one.node); });
  wire::Request ping;
  ping.set_priority(wire::CONTROL);
  ping.mutable_ping();
  for (Sampled& one : sampled_) {
    Peer& peer = peers_.at(member_list_.find(one.node)->member());
    one.is_silent = ticks_ >= kTicksToAnswerASample &&
                    peer.last_heard() < clock.now() - kTicksCutOff * kGossipTick;
    // TCP delivers the last ping or breaks the connection, unless the member's host has restarted.
    const uint64_t period = one.is_silent ? kTicksPerPingOfTheSilent : kTicksPerSamplePing;
    // Not as a call, whose silence would make this node blame itself, and slow its gossip down.
    if (ticks_ % period == 0) peer.tell(ping);
  }
  ++ticks_;
}

// Refuted suspicions mean overload, to which pings would add. And once gossip has nobody left to
// suspect, it gives the verdicts by itself.
bool RackSample::is_needed() const {
  if (member_list_.has_lately_been_wrong() && !are_most_silent()) return false;
  return poller_.misses_half() || poller_.has_lately_missed_most() ||
         member_list_.are_many_racks_suspected() ||
         (are_many_silent() && member_list_.has_lately_suspected());
}

void RackSample::choose() {
  peers_.runtime().counters.add("roll_call.samples");
  std::vector<const KnownMember*> others;
  for (const auto& [name, known] : member_list_.by_name()) {
    if (!known.replaced && known.member().rack() != rack_) others.push_back(&known);
  }
  std::ranges::sort(others, {}, [this](auto* known) { return mix(raw(known->id()), salt_); });
  for (const KnownMember* known : others) {
    if (sampled_.size() == kSampledRacks) break;
    const std::string& rack = known->member().rack();
    if (std::ranges::count(sampled_, rack, &Sampled::rack) == 0)
      sampled_.push_back({known->id(), rack});
  }
}

}  // namespace shardkeep
