#include "core/repair/detect/handicap.h"

#include <algorithm>
#include <bit>

#include "core/placement/code.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {

Handicap::Handicap(RepairContext& ctx, Catalog& catalog) : ctx_(ctx), catalog_(catalog) {
  timer_ = ctx_.runtime.clock.after(kHandicapTick, [this] { tick(); });
}

// A broken link handicaps both of its ends, so a node that has many must rank below its peers. The
// grade is the logarithm of their number, so that it seldom changes.
void Handicap::tick() {
  timer_ = ctx_.runtime.clock.after(kHandicapTick, [this] { tick(); });
  ticks_not_ready_ = ctx_.membership.ready() ? 0 : std::min(ticks_not_ready_ + 1, kTicksNotReady);
  if (!probe_ && (ctx_.doubts_etcd || failures_alone_ > 0)) ask_etcd();
  uint32_t handicap = std::bit_width(count_unreached_members());
  ticks_unpolled_ = std::min(ticks_unpolled_ + 1, kTicksUnreached);
  is_shut_in_ = is_missed_by_many() || (ticks_unpolled_ == kTicksUnreached &&
                                        (is_shut_in_ || does_another_miss_a_member()));
  if (ticks_unpolled_ == kTicksUnreached && !is_shut_in_) ask_to_be_called();
  if (is_shut_in_) handicap += kHandicapShutIn;
  if (failures_alone_ == kFailuresWithoutEtcd) handicap += kHandicapWithoutEtcd;
  if (ticks_not_ready_ == kTicksNotReady) handicap += kHandicapNotReady;
  if (!catalog_.alarm().empty()) handicap += kHandicapAlarm;
  ctx_.membership.set_handicap(handicap, missed_members());
}

// A node that misses many members is more likely at fault than they are, and names none.
std::vector<uint64_t> Handicap::missed_members() const {
  std::vector<uint64_t> missed;
  for (const auto& [node, ticks] : silent_ticks_) {
    if (ticks == kTicksUnreached) missed.push_back(raw(node));
  }
  if (missed.size() > kMaxMissedNamed) missed.clear();
  return missed;
}

// A firewall may spare a neighbour on the rings, so being polled does not prove that all is well.
bool Handicap::is_missed_by_many() const {
  return racks_that_miss(ctx_.self()).size() > tolerance_of(ctx_.membership.settings());
}

std::set<std::string_view> Handicap::racks_that_miss(NodeId node) const {
  std::set<std::string_view> racks;
  for (const auto& [name, known] : ctx_.membership.member_list().by_name()) {
    if (known.up && std::ranges::count(known.rumour.missed(), raw(node)) > 0)
      racks.insert(known.member().rack());
  }
  return racks;
}

bool Handicap::does_another_miss_a_member() const {
  return std::ranges::any_of(ctx_.membership.member_list().by_name(), [&](const auto& entry) {
    const KnownMember& known = entry.second;
    return known.up && known.id() != ctx_.self() && known.rumour.handicap() % kHandicapShutIn > 0;
  });
}

// A member that is shut in has taken the blame for its links, so it does not count, unless a
// session needs it: another holder may be able to call it, and must then become the steward.
// Asking for the verdict on a silent peer keeps it probed, so the handicap ends with its cause.
// Silence is counted in ticks, so that a pause of this process is not taken for it.
uint32_t Handicap::count_unreached_members() {
  std::map<NodeId, int> silent;
  uint32_t unreached = 0;
  for (const auto& [name, known] : ctx_.membership.member_list().by_name()) {
    Peer* peer = known.up ? ctx_.client.peers.find(known.member()) : nullptr;
    if (!peer || peer->health(ctx_.now()) != PeerHealth::kSilent) continue;
    const bool is_same_silence = peer->silence(ctx_.now()) > kHandicapTick;
    const int before = is_same_silence ? silent_ticks_[known.id()] : 0;
    const bool is_missed =
        before + 1 >= kTicksUnreached ||
        (before + 1 >= kTicksUnreachedByAnother && !racks_that_miss(known.id()).empty());
    silent[known.id()] = is_missed ? kTicksUnreached : before + 1;
    const bool is_excused =
        ctx_.health.is_shut_in(known.id()) && !ctx_.health.is_needed(known.id());
    if (is_missed && !is_excused) ++unreached;
  }
  silent_ticks_ = std::move(silent);
  return unreached;
}

void Handicap::ask_etcd() {
  ctx_.doubts_etcd = false;
  probe_ = catalog_.get({}, Consistency::kLinearizable, [this](const auto& read) {
    const Pending finished = std::move(probe_);
    if (read) {
      failures_alone_ = 0;
    } else if (failures_alone_ < kFailuresWithoutEtcd) {
      ask_others();
    }
  });
}

std::vector<NodeId> Handicap::draw_able_members(size_t count) const {
  std::vector<NodeId> able;
  for (const auto& [name, known] : ctx_.membership.member_list().by_name()) {
    if (known.up && known.id() != ctx_.self() && known.rumour.handicap() < kHandicapShutIn)
      able.push_back(known.id());
  }
  std::ranges::shuffle(able, ctx_.runtime.random.engine());
  able.resize(std::min(able.size(), count));
  return able;
}

// In an idle cluster, nobody else would find that this node cannot be called.
void Handicap::ask_to_be_called() {
  wire::Request request;
  request.mutable_hail()->add_nodes(raw(ctx_.self()));
  for (const NodeId node : draw_able_members(1)) ctx_.peer(node).tell(request);
}

// If etcd is down for everybody, no other steward would do better, and each change costs a scan.
void Handicap::ask_others() {
  wire::Request request;
  // A linearizable read that is almost always empty.
  request.mutable_list_sessions()->set_prefix("\xff");
  Questions questions;
  for (const NodeId node : draw_able_members(kNodesAskedAboutEtcd))
    questions.emplace_back(node, request);
  probe_ = ask_all(ctx_, questions, kEtcdQuestionTimeout, [this](const Replies& replies) {
    const Pending finished = std::move(probe_);
    const bool others_can = std::ranges::count(replies, wire::Reply::OK, &wire::Reply::status) > 0;
    failures_alone_ = others_can ? failures_alone_ + 1 : 0;
  });
}

}  // namespace shardkeep::repair
