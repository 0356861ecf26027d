#include "core/gateway/damaged_session.h"

#include <fmt/format.h>

#include <list>
#include <set>

#include "core/gateway/tuning.h"
#include "core/membership/tuning.h"
#include "core/placement/code.h"
#include "wire/quorum.h"
#include "wire/reply.h"

namespace shardkeep {
namespace {

using wire::Reply;

constexpr const char* kHasForks =
    "the manifest is damaged in etcd, and forks still need the session's blocks. Put the key's "
    "last good value back, or delete the forks first";

class FenceDamaged : public Operation {
 public:
  FenceDamaged(Peers& peers, Manifests& manifests, const Membership& membership,
               std::string session, Revision damaged_at, std::function<void(Reply)> done)
      : peers_(peers),
        manifests_(manifests),
        membership_(membership),
        session_(std::move(session)),
        damaged_at_(damaged_at),
        done_(std::move(done)) {
    if_still_damaged([this] { look_for_forks(); });
  }

 private:
  using Question = std::pair<wire::Member, wire::Request>;

  void if_still_damaged(std::function<void()> then) {
    step_ = manifests_.find_damage(session_, [=, this](const auto& damage) {
      if (!damage) return finish(done_, reply_of(Reply::UNAVAILABLE, "etcd does not answer"));
      session_ = damage->name;
      damage->at == damaged_at_ ? then() : finish(done_, reply_of(Reply::OK));
    });
  }

  // An operator may yet put the value back, and its forks would then be whole (F4).
  void look_for_forks() {
    step_ = manifests_.has_forks(session_, [this](const Result<bool>& has_forks) {
      if (!has_forks) return finish(done_, reply_of(Reply::UNAVAILABLE, "etcd does not answer"));
      if (*has_forks) return finish(done_, reply_of(Reply::REFUSED, kHasForks));
      step_ = manifests_.departures().catch_up([this] { find_slots(); });
    });
  }

  void find_slots() {
    wire::Request request;
    request.mutable_find_slots()->set_session(session_);
    std::vector<Question> questions;
    for (const auto& [name, known] : membership_.member_list().by_name()) {
      if (!has_left(known.member())) questions.emplace_back(known.member(), request);
    }
    ask(questions, [this] { excuse_the_forgotten(/*has_waited=*/false); });
  }

  // This node may have heard of a forget only meanwhile, or that news may still be on its way.
  void excuse_the_forgotten(bool has_waited) {
    step_ = manifests_.departures().catch_up([this, has_waited] {
      std::erase_if(silent_, [this](const wire::Member& member) { return has_left(member); });
      // The second look shows that no slot is of a later session of that name.
      if (!could_the_silent_be_a_majority()) return if_still_damaged([this] { end_votes(); });
      if (has_waited) return finish(done_, refusal());
      step_ =
          peers_.runtime().clock.after(kGossipHeartbeat, [this] { excuse_the_forgotten(true); });
    });
  }

  bool has_left(const wire::Member& member) const {
    return manifests_.departures().has_left(NodeId{member.node()}, damaged_at_);
  }

  void end_votes() {
    ask(std::exchange(ends_, {}), [this] {
      finish(done_, could_the_silent_be_a_majority()
                        ? reply_of(Reply::UNAVAILABLE, "the session's nodes stopped answering")
                        : reply_of(Reply::OK));
    });
  }

  void ask(const std::vector<Question>& questions, std::function<void()> then) {
    then_ = std::move(then);
    awaited_ = questions.size();
    for (const auto& [member, request] : questions) {
      const auto owed = silent_.insert(silent_.end(), member);
      calls_.push_back(peers_.at(member).call(
          request, [this, owed](const Reply& reply) { on_reply(owed, reply); }));
    }
    const Duration patience = questions.empty() ? Duration{} : kFindSlotsTimeout;
    step_ = peers_.runtime().clock.after(patience, [this] { stop_asking(); });
  }

  void on_reply(std::list<wire::Member>::iterator from, const Reply& reply) {
    for (const wire::SlotRef& slot : reply.remains().slots()) {
      *ends_.emplace_back(*from, wire::Request()).second.mutable_end()->mutable_slot() = slot;
    }
    if (reply.status() == Reply::OK || says_gone(reply)) silent_.erase(from);
    if (--awaited_ == 0) stop_asking();
  }

  void stop_asking() {
    calls_.clear();
    step_ = nullptr;
    finish(then_);
  }

  // An extent has at most one slot in each rack. The others must be a majority, since some of their
  // disks may forget the end (R26).
  bool could_the_silent_be_a_majority() const {
    std::set<std::string_view> racks;
    for (const wire::Member& member : silent_) racks.insert(member.rack());
    const wire::ClusterSettings& settings = membership_.settings();
    const Quorum narrowest{fewest_racks(settings), static_cast<int>(tolerance_of(settings))};
    const bool has_disks =
        std::ranges::any_of(membership_.member_list().by_name(),
                            [](const auto& named) { return named.second.member().has_disk(); });
    return narrowest.is_met_by(
        {.warm = static_cast<int>(racks.size()), .cold = has_disks ? narrowest.slack() : 0});
  }

  Reply refusal() const {
    std::vector<std::string_view> names;
    for (const wire::Member& member : silent_) {
      if (names.size() < kMaxNodesNamed) names.push_back(member.name());
    }
    return reply_of(
        Reply::REFUSED,
        fmt::format("the manifest is damaged in etcd, and {} silent nodes may still have the "
                    "session. Start them, or if they are switched off for good, run "
                    "`shardkeep forget {}`",
                    silent_.size(), fmt::join(names, " ")));
  }

  Peers& peers_;
  Manifests& manifests_;
  const Membership& membership_;
  std::string session_;
  const Revision damaged_at_;
  std::function<void(Reply)> done_;
  std::list<wire::Member> silent_;  // Once for each answer that it owes.
  std::vector<Question> ends_;
  size_t awaited_ = 0;
  std::function<void()> then_;
  std::vector<Pending> calls_;
  Pending step_;
};

}  // namespace

Pending fence_damaged(Peers& peers, Manifests& manifests, const Membership& membership,
                      const std::string& session, Revision damaged_at,
                      std::function<void(Reply)> done) {
  return std::make_unique<FenceDamaged>(peers, manifests, membership, session, damaged_at,
                                        std::move(done));
}

}  // namespace shardkeep
