#include "core/repair/readiness.h"

#include <fmt/core.h>

#include "base/printable.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {

Readiness::Readiness(Runtime runtime, Transport& transport, Membership& membership,
                     Witness& witness)
    : runtime_(runtime), transport_(transport), membership_(membership), witness_(witness) {
  if (witness.is_caught_up()) return;
  timer_ = runtime_.clock.after(0s, [this] { begin_pass(); });
  subscription_ = membership.on_member_change([this](const KnownMember&) {
    if (membership_.is_newcomer()) witness_.set_caught_up();
  });
}

std::string Readiness::waiting_for() const {
  return witness_.is_caught_up() || most_are_stopped_ ? "" : waiting_for_;
}

void Readiness::begin_pass() {
  if (witness_.is_caught_up()) return;
  if (!membership_.ready()) {
    timer_ = runtime_.clock.after(kReadinessBatchPause, [this] { begin_pass(); });
    return;
  }
  if (clean_passes_ == kCleanPassesNeeded) return witness_.set_caught_up();
  ++clean_passes_;
  confirmations_ = unreachable_ = 0;
  for (const auto& [name, member] : membership_.member_list().by_name())
    to_ask_.push_back(member.id());
  // Nodes that start together should not all ask the same member at once.
  std::ranges::shuffle(to_ask_, runtime_.random.engine());
  ask_next_batch();
}

void Readiness::ask_next_batch() {
  wire::Request request;
  request.mutable_check_repaired()->set_node(membership_.self().node());
  request.mutable_check_repaired()->set_incarnation(membership_.self().incarnation());
  while (!to_ask_.empty() && unconfirmed_.size() < kReadinessBatch) {
    const NodeId member = to_ask_.back();
    to_ask_.pop_back();
    // The sessions of a member that is down have other stewards.
    if (!membership_.is_up(member)) continue;
    unconfirmed_[member] =
        transport_.call(membership_.find(member)->member().address(), request, {},
                        [this, member](const wire::Reply& reply) { on_reply(member, reply); });
  }
  awaited_replies_ = unconfirmed_.size();
  timer_ = runtime_.clock.after(unconfirmed_.empty() ? 0s : kReadinessReplyTimeout,
                                [this] { end_batch(); });
}

void Readiness::on_reply(NodeId member, const wire::Reply& reply) {
  // INVALID comes from an older version that lacks this request, so waiting would not help.
  if (reply.status() == wire::Reply::OK || reply.status() == wire::Reply::INVALID) {
    ++confirmations_;
    unconfirmed_.erase(member);
  } else if (reply.status() == wire::Reply::UNREACHABLE) {
    ++unreachable_;
    clean_passes_ = 0;  // The next pass will show whether it is down.
    unconfirmed_.erase(member);
  }
  if (--awaited_replies_ == 0) timer_ = runtime_.clock.after(0s, [this] { end_batch(); });
}

// Members that have repair left, or did not answer, are asked again before any other.
void Readiness::end_batch() {
  for (const auto& [member, call] : std::exchange(unconfirmed_, {})) {
    clean_passes_ = 0;
    most_are_stopped_ = false;
    to_ask_.push_back(member);
    if (const KnownMember* known = membership_.find(member)) {
      waiting_for_ = fmt::format("{} to report that this node's votes and fragments are restored",
                                 printable(known->member().name()));
    }
  }
  // After a power cut, the first nodes to start are too few to mark the others as down. Their
  // readiness must not block the others' start, so they stop waiting but keep asking.
  if (to_ask_.empty()) {
    most_are_stopped_ = unreachable_ >= confirmations_;
  }
  timer_ = runtime_.clock.after(kReadinessBatchPause,
                                [this] { to_ask_.empty() ? begin_pass() : ask_next_batch(); });
}

}  // namespace shardkeep::repair
