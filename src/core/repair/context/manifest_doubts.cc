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

void ManifestDoubts::add(const std::string& session, Time time, Revision own_copy) {
  if (ctx_.cache.is_current_as_of(session, time)) return;
  Doubt& doubt = doubts_.try_emplace(session, Doubt{time, time, own_copy}).first->second;
  doubt = {std::min(doubt.first, time), std::max(doubt.last, time),
           doubt.own_copy == own_copy ? own_copy : 0};
  awaits_deputy_key_ |= doubt.own_copy != 0;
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

// A member of etcd that was paused may answer from the past, so each read is held to a floor.
void ManifestDoubts::read() {
  is_at_leisure_ = false;
  if (!std::exchange(awaits_deputy_key_, false)) return read_manifests();
  step_ = ctx_.manifests.read_deputy_key(
      [this, began = ctx_.now(), floor = last_registration(ctx_.membership)](const auto& key) {
        if (key && key->as_of >= floor) return on_deputy_key(key->changed_at, began);
        awaits_deputy_key_ = true;
        retry();
      });
}

void ManifestDoubts::on_deputy_key(Revision moved_at, Time began) {
  for (auto next = doubts_.begin(); next != doubts_.end();) {
    auto& [session, doubt] = *next++;
    if (doubt.own_copy == 0) continue;
    if (ctx_.cache.was_latest_at(session, doubt.own_copy, moved_at)) {
      confirm(session, began);
    } else {
      doubt.own_copy = 0;
    }
  }
  release_waiters();
  read_manifests();
}

// It goes round the sessions, so that none is starved while members keep changing.
void ManifestDoubts::read_manifests() {
  const size_t most = hurries_ ? Catalog::kMaxKeysPerGet : ctx_.cache.usual_batch();
  std::vector<std::string> sessions;
  auto next = doubts_.upper_bound(read_up_to_);
  for (size_t left = doubts_.size(); left > 0 && sessions.size() < most; --left, ++next) {
    if (next == doubts_.end()) next = doubts_.begin();
    if (next->second.own_copy == 0) sessions.push_back(read_up_to_ = next->first);
  }
  if (sessions.empty()) return go_on(ctx_.now());
  ctx_.runtime.counters.add("repair.manifests_read_again", sessions.size());
  const Revision floor = last_registration(ctx_.membership);
  step_ = ctx_.cache.read_now(sessions, [this, sessions, floor, began = ctx_.now()](auto as_of) {
    if (!as_of || *as_of < floor) return retry();
    for (const std::string& session : sessions) confirm(session, began);
    release_waiters();
    go_on(began);
  });
}

void ManifestDoubts::confirm(const std::string& session, Time began) {
  const auto found = doubts_.find(session);
  Doubt& doubt = found->second;
  doubt.first = std::max(doubt.first, began + Duration{1});
  if (doubt.first > doubt.last) doubts_.erase(found);
}

void ManifestDoubts::retry() {
  ctx_.doubts_etcd = true;
  hurries_ = false;
  read_after(std::max(ctx_.cache.usual_pause(), kRetryManifestsAfter));
}

void ManifestDoubts::release_waiters() {
  for (auto waiter = waiters_.begin(); waiter != waiters_.end(); ++waiter) {
    const auto is_awaited = [&](const auto& entry) { return entry.second.first <= waiter->since; };
    if (std::ranges::any_of(doubts_, is_awaited)) break;
    release(waiter, {});
  }
}

void ManifestDoubts::go_on(Time began) {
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
