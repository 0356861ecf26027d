#include "core/membership/gossip_poller.h"

#include <algorithm>

#include "base/hash.h"
#include "core/membership/tuning.h"

namespace shardkeep {

GossipPoller::GossipPoller(Peers& peers, const MemberList& member_list, LocalMember& node)
    : runtime_(peers.runtime()), peers_(peers), member_list_(member_list), node_(node) {
  ticker_ = runtime_.clock.after(runtime_.random.around(kGossipTick), [this] { tick(); });
}

void GossipPoller::on_member_list_change() {
  sources_stale_ = true;
  if (sources_.size() >= kGossipRings || choosing_) return;
  choosing_ = runtime_.clock.after(0s, [this] { choose_sources(); });
}

void GossipPoller::heard_from(const wire::Member& member) {
  if (member.rack() != node_.self().rack()) ticks_since_heard_ = 0;
}

// Being called by a member does not prove that it can be called, and a new source costs a whole
// list, so a poller becomes the lifeline only in need.
void GossipPoller::note_from_poller(const wire::Rumour& rumour, NodeId poller) {
  const KnownMember* known = member_list_.find(NodeId{rumour.member().node()});
  if (is_new_suspicion_of_self(rumour)) {
    if (has_lately_missed_most() && !does_lifeline_answer()) keep_as_lifeline(poller);
  } else if (known && known->rumour.accused() != rumour.accused() && poller != lifeline_ &&
             supersedes(rumour, known->rumour)) {
    pass_on(rumour);  // This node may be the poller's lifeline.
  }
}

bool GossipPoller::is_cut_off() const {
  return ticks_since_heard_ == kTicksCutOff && !sources_.empty();
}

void GossipPoller::tick() {
  ticker_ = runtime_.clock.after(kGossipTick, [this] { tick(); });
  if (node_.is_off()) return;
  ++ticks_;
  ticks_since_heard_ = std::min(ticks_since_heard_ + 1, kTicksCutOff);
  if (is_cut_off()) peers_.take_blame();
  if (ticks_ == lifeline_until_tick_) {
    lifeline_ = {};
    sources_stale_ = true;
  }
  // A new source sends its whole list, so a large cluster changes sources less often.
  if (sources_stale_ && ticks_ % std::min<size_t>(1 + member_list_.size() / 256, 4) == 0) {
    choose_sources();
  }
  for (auto& [id, source] : sources_) watch(source);
  pass_on_accusations();
  const size_t missed = std::ranges::count_if(
      sources_, [](const auto& entry) { return entry.second.missed_ticks == kTicksCutOff; });
  if (is_cut_off() || 2 * missed > sources_.size()) doubts_until_tick_ = ticks_ + kTicksDoubtLasts;
  if (ticks_ % kTicksPerDownProbe == 0) probe_down_member();
}

void GossipPoller::choose_sources() {
  sources_stale_ = false;
  choosing_ = nullptr;
  const NodeId self{node_.self().node()};
  std::vector<NodeId> up;
  down_.clear();
  for (const auto& [name, peer] : member_list_.by_name()) {
    if (!peer.replaced && peer.id() != self) (peer.up ? up : down_).push_back(peer.id());
  }

  std::vector<NodeId> chosen;
  for (uint64_t ring = 0; ring < kGossipRings && !up.empty(); ++ring) {
    const uint64_t here = mix(raw(self), ring);
    const auto next =
        std::ranges::min_element(up, {}, [&](NodeId id) { return mix(raw(id), ring) - here; });
    chosen.push_back(*next);
    up.erase(next);
  }
  if (member_list_.find(lifeline_)) chosen.push_back(lifeline_);
  std::erase_if(sources_, [&](const auto& s) { return std::ranges::count(chosen, s.first) == 0; });
  for (const NodeId id : chosen) {
    const auto [source, is_new] = sources_.try_emplace(id, Source{.node = id});
    if (is_new) ask(source->second);
  }
}

void GossipPoller::watch(Source& source) {
  source.missed_ticks = std::min(source.missed_ticks + 1, kTicksCutOff);
  if (!is_cut_off() || ticks_ % flow::kStrainFactor == 0) ++source.silent_ticks;
  const bool is_doubtful = ticks_since_heard_ > kTicksJustHeard || member_list_.doubts_silence();
  const int64_t needed = kTicksToSuspect + (is_doubtful ? flow::kPatience / kGossipTick : 0);
  const KnownMember* peer = member_list_.find(source.node);
  if (source.silent_ticks >= needed && peer && !peer->rumour.accused()) {
    runtime_.counters.add("membership.accused");
    source.silent_ticks = 0;
    wire::Rumour accusation = peer->rumour;
    accusation.set_accused(true);
    node_.hear(accusation);
    accused_.insert(source.node);
  }
  if (!source.call || ++source.waiting_ticks >= kTicksToSuspect) ask(source);
}

// After a long partition, each side has the other as down and polls none of its nodes. So nodes
// probe members that are down, with such a probability that the whole cluster probes each about
// once a period. A node that seems cut off tries any member, since all its sources may have died.
void GossipPoller::probe_down_member() {
  down_probe_ = {};
  const uint64_t drawn = runtime_.random.below(std::max<size_t>(member_list_.size(), 1));
  if (drawn < down_.size()) {
    down_probe_.node = down_[drawn];
  } else if (is_cut_off()) {
    uint64_t index = 0;
    for (const auto& [name, peer] : member_list_.by_name()) {
      if (!peer.replaced && index++ == drawn) down_probe_.node = peer.id();
    }
  }
  ask(down_probe_);
}

bool GossipPoller::is_new_suspicion_of_self(const wire::Rumour& rumour) const {
  if (!rumour.accused() || rumour.member().node() != node_.self().node()) return false;
  const KnownMember* self = member_list_.find(NodeId{node_.self().node()});
  return self && supersedes(rumour, self->rumour);
}

void GossipPoller::keep_as_lifeline(NodeId node) {
  if (raw(node) == node_.self().node()) return;  // A twin.
  lifeline_until_tick_ = ticks_ + kTicksLifelineKept;
  sources_stale_ |= std::exchange(lifeline_, node) != node;
}

bool GossipPoller::does_lifeline_answer() const {
  const auto source = sources_.find(lifeline_);
  return source != sources_.end() && source->second.missed_ticks < kTicksCutOff;
}

void GossipPoller::pass_on(const wire::Rumour& rumour) {
  const KnownMember* peer = member_list_.find(lifeline_);
  if (!peer || !does_lifeline_answer()) return;
  runtime_.counters.add("membership.passed_on");
  wire::Request request = poll_of(sources_.at(lifeline_));
  *request.mutable_gossip()->mutable_about_you() = rumour;
  peers_.at(peer->member()).tell(request);
}

// A member can refute only what it hears of. If nobody polls this node, it would otherwise presume
// those dead that it cannot reach, and tell clients so (R11).
void GossipPoller::pass_on_accusations() {
  std::erase_if(accused_, [this](NodeId node) {
    const KnownMember* peer = member_list_.find(node);
    if (!peer || !peer->rumour.accused()) return true;
    pass_on(peer->rumour);
    return does_lifeline_answer();
  });
}

wire::Request GossipPoller::poll_of(const Source& source) const {
  wire::Request request;
  wire::Gossip& gossip = *request.mutable_gossip() = node_.greeting();
  gossip.set_to(raw(source.node));
  *gossip.mutable_cursor() = source.cursor;
  return request;
}

void GossipPoller::ask(Source& source) {
  source.call = nullptr;
  source.waiting_ticks = 0;
  const KnownMember* peer = member_list_.find(source.node);
  if (!peer || node_.is_off()) return;
  wire::Request request = poll_of(source);
  if (peer->rumour.accused()) *request.mutable_gossip()->mutable_about_you() = peer->rumour;
  source.call = peers_.at(peer->member()).call(request, [this, &source](wire::Reply& reply) {
    on_reply(source, reply);
  });
}

void GossipPoller::on_reply(Source& source, const wire::Reply& reply) {
  const Pending finished = std::move(source.call);
  if (reply.status() != wire::Reply::OK) return;  // The next tick asks again.
  source.silent_ticks = source.missed_ticks = 0;
  if (const KnownMember* peer = member_list_.find(source.node)) heard_from(peer->member());

  const wire::News& news = reply.news();
  source.cursor = news.cursor();
  for (const auto& rumour : news.rumours()) {
    if (is_new_suspicion_of_self(rumour)) keep_as_lifeline(source.node);
    node_.hear(rumour);
  }
  if (news.has_settings()) node_.hear(news.settings(), news.settings_revision());
  ask(source);
}

}  // namespace shardkeep
