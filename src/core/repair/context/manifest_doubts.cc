#include "core/repair/context/manifest_doubts.h"

#include <algorithm>

#include "core/repair/tuning.h"

namespace shardkeep::repair {
namespace {

Revision last_registration(const Membership& membership) {
  Revision last = 0;
  for (const auto& [name, known] : membership.member_list().by_name()) {
    if (known.up) last = std::max(last, known.rumour.registered_at());
  }
  return last;
}

}  // namespace

void ManifestDoubts::add(const std::string& session, Time time) {
  if (ctx_.cache.is_current_as_of(session, time)) return;
  Doubt& doubt = doubts_.try_emplace(session, Doubt{time, time}).first->second;
  doubt = {std::min(doubt.first, time), std::max(doubt.last, time)};
  if (!step_) read_after(ctx_.cache.usual_pause());
}

bool ManifestDoubts::has(const std::string& session, Time time) const {
  const auto found = doubts_.find(session);
  return found != doubts_.end() && found->second.first <= time;
}

std::vector<std::string> ManifestDoubts::sessions(Time time) const {
  std::vector<std::string> sessions;
  for (const auto& [session, doubt] : doubts_) {
    if (doubt.first <= time && ctx_.store.sessions().contains(session)) sessions.push_back(session);
  }
  return sessions;
}

void ManifestDoubts::hurry(std::function<void()> done) {
  if (doubts_.empty() || waiters_.size() == kMaxWaitingForManifests) return done();
  release(waiters_.insert(waiters_.end(), {ctx_.now(), std::move(done), nullptr}),
          kSurveyWaitsForManifests);
  hurries_ = true;
  if (is_at_leisure_) read_after({});
}

// It goes round the sessions, so that none is starved while members keep changing.
void ManifestDoubts::read() {
  is_at_leisure_ = false;
  const size_t most = hurries_ ? Catalog::kMaxKeysPerGet : ctx_.cache.least_catch_up_batch();
  std::vector<std::string> sessions;
  for (auto next = doubts_.upper_bound(read_up_to_);
       sessions.size() < std::min(most, doubts_.size()); ++next) {
    if (next == doubts_.end()) next = doubts_.begin();
    sessions.push_back(read_up_to_ = next->first);
  }
  ctx_.runtime.counters.add("repair.manifests_read_again", sessions.size());
  // A member of etcd that was paused may answer from the past.
  step_ = ctx_.cache.read_now(
      sessions, [this, sessions, began = ctx_.now(), floor = last_registration(ctx_.membership)](
                    auto as_of) { on_read(sessions, began, as_of && *as_of >= floor); });
}

void ManifestDoubts::on_read(const std::vector<std::string>& sessions, Time began,
                             bool is_current) {
  if (!is_current) {
    ctx_.doubts_etcd = true;
    hurries_ = false;
    return read_after(std::max(ctx_.cache.usual_pause(), kRetryManifestsAfter));
  }
  for (const std::string& session : sessions) {
    Doubt& doubt = doubts_.at(session);
    doubt.first = std::max(doubt.first, began + Duration{1});
    if (doubt.first > doubt.last) doubts_.erase(session);
  }
  for (auto waiter = waiters_.begin(); waiter != waiters_.end(); ++waiter) {
    const auto is_awaited = [&](const auto& entry) { return entry.second.first <= waiter->since; };
    if (std::ranges::any_of(doubts_, is_awaited)) break;
    release(waiter, {});
  }
  hurries_ &= !doubts_.empty();
  if (doubts_.empty()) return step_.reset();
  read_after(hurries_ ? ManifestCache::pause_in_a_hurry(ctx_.now() - began)
                      : ctx_.cache.usual_pause());
}

void ManifestDoubts::read_after(Duration pause) {
  is_at_leisure_ = !hurries_;
  step_ = ctx_.runtime.clock.after(ctx_.runtime.random.around(pause), [this] { read(); });
}

void ManifestDoubts::release(std::list<Waiter>::iterator waiter, Duration after) {
  waiter->timer = ctx_.runtime.clock.after(after, [this, waiter] {
    const Waiter released = std::move(*waiter);
    waiters_.erase(waiter);
    released.done();
  });
}

}  // namespace shardkeep::repair
