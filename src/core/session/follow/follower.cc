#include "core/session/follow/follower.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace shardkeep {
namespace {

// A power of two, so that calls with different timeouts end together too.
Duration step_for(Duration timeout) {
  const Duration longest =
      std::clamp(timeout / kTimeoutRoundedByOneIn, Duration(1), kLookoutPingPeriod);
  return Duration(std::bit_floor(static_cast<uint64_t>(longest.count())));
}

}  // namespace

Duration Follower::longest_call(Duration timeout) {
  return timeout + step_for(timeout) + patience_for(timeout);
}

Duration Follower::patience_for(Duration timeout) {
  return std::clamp(timeout, kLeastPatienceOfAFollower, kMostPatienceOfAFollower);
}

Pending Follower::await(uint64_t call, Duration timeout, Callback<std::optional<Changes>> done) {
  check(!is_awaited(), "a follower has one call at a time");
  if (!lookout_) lookout_.emplace(context_, log_);
  call_ = call;
  done_ = std::move(done);
  due_ = timeout == Duration{} ? now() : next_multiple(now() + timeout, step_for(timeout));
  patience_ = patience_for(timeout);
  // The handle's reads may have found changes already, or be about to.
  const bool may_know_of_changes = log_.is_catching_up() || known_.changes_in(log_);
  timeout == Duration{} || may_know_of_changes ? look() : wait();
  return on_destruction([this] { stop(); });
}

void Follower::take_back(CallRange calls) {
  if (!last_report_ || !calls.contains(last_report_->call)) return;
  known_ = std::exchange(last_report_, std::nullopt)->known_before;
  if (is_awaited() && !refreshing_) look();
}

void Follower::wait() {
  timer_ = context_.runtime.clock.after(due_ - now(), [this] { look(); });
  lookout_->start([this] { look(); });
}

void Follower::look() {
  context_.runtime.counters.add("follow.looks");
  lookout_->pause();
  timer_ = context_.runtime.clock.after(std::max(due_ - now(), patience_), [this] {
    end(Error{ErrorCode::kUnavailable, "too few of the session's nodes answered in time"});
  });
  refreshing_ = refresh_([this](const Status& refreshed) { on_refreshed(refreshed); });
}

void Follower::on_refreshed(const Status& refreshed) {
  const Pending finished = std::move(refreshing_);
  if (!refreshed) return end(refreshed.error());
  if (log_.is_catching_up()) return look();  // For a later caller, and it may be amid a commit.
  std::optional<Changes> changes = known_.changes_in(log_);
  Baseline known_before = std::exchange(known_, Baseline(log_));
  if (!changes && now() < due_) return wait();
  if (changes) last_report_ = {call_, std::move(known_before)};
  end(std::move(changes));
}

void Follower::end(Result<std::optional<Changes>> result) {
  const auto done = std::move(done_);
  stop();
  done(std::move(result));
}

void Follower::stop() {
  done_ = nullptr;
  timer_ = nullptr;
  refreshing_ = nullptr;
  lookout_->pause();
}

}  // namespace shardkeep
