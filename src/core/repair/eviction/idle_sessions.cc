#include "core/repair/eviction/idle_sessions.h"

#include "core/paxos/mark.h"
#include "core/repair/context/stewardship.h"
#include "core/repair/context/time_to_live.h"
#include "wire/extent.h"

namespace shardkeep::repair {

void IdleSessions::on_manifest(const std::string& session) {
  const ManifestRead* read = ctx_.cache.find(session);
  if (read && !read->manifest) {
    if (IdleSession* idle = find(session)) idle->is_deleted = true;
  } else if (read && read->manifest->evictable() && !is_retired(*read->manifest)) {
    IdleSession& idle = sessions_[session];
    idle.is_deleted = false;
    note_mark(*read->manifest, idle);
    note_loss(*read->manifest, idle);
  } else {
    sessions_.erase(session);
  }
}

void IdleSessions::on_accept(const std::string& session) {
  IdleSession* idle = find(session);
  if (idle && !idle->is_deleted) note_mark(*ctx_.cache.find(session)->manifest, *idle);
}

void IdleSessions::on_touch(const std::string& session) {
  IdleSession* idle = find(session);
  if (idle && !idle->is_deleted) idle->since = ctx_.now();
}

void IdleSessions::on_health(bool has_a_node_lost_its_votes) {
  for (auto& [session, idle] : sessions_) {
    if (!idle.is_deleted && (has_a_node_lost_its_votes || idle.lost_since))
      note_loss(*ctx_.cache.find(session)->manifest, idle);
  }
}

void IdleSessions::note_loss(const wire::Manifest& manifest, IdleSession& idle) {
  if (may_regain_a_majority(open_extent(manifest), ctx_.membership)) return idle.lost_since.reset();
  idle.lost_since = idle.lost_since.value_or(ctx_.now());
}

// An owner's reads send its mark again, unchanged, and so do not count as a use.
void IdleSessions::note_mark(const wire::Manifest& manifest, IdleSession& idle) {
  const wire::Extent& extent = open_extent(manifest);
  const ExtentId open{extent.id()};
  const HoldingView* holding = holding_in(open);
  const wire::Vote vote = holding ? holding->state.parse_vote() : wire::Vote();
  const wire::Mark& mark = vote.has_mark() ? vote.mark() : extent.mark();
  if (idle.open == open) {
    // If a deletion counted as a use, this node would pick another session in this one's place.
    const bool is_same =
        mark.ballot() == idle.mark.ballot() && length_of(mark) == length_of(idle.mark);
    if (is_same || ends_the_session(mark)) return;
  }
  idle = {.id = SessionId{manifest.id()}, .open = open, .mark = mark, .since = ctx_.now()};
}

const HoldingView* IdleSessions::holding_in(ExtentId extent) const {
  const std::optional<HoldingKey> key = ctx_.store.holding_from({extent, 0});
  return key && key->extent == extent ? ctx_.store.find(*key) : nullptr;
}

IdleSession* IdleSessions::find(const std::string& session) {
  const auto found = sessions_.find(session);
  return found == sessions_.end() ? nullptr : &found->second;
}

Duration IdleSessions::least_time() const { return with_clock_slack(min_idle_ms(ctx_.settings())); }

bool IdleSessions::is_old_enough(const IdleSession& idle) const {
  return ctx_.now() - idle.since >= least_time();
}

bool IdleSessions::is_long_lost(const IdleSession& idle) const {
  return idle.lost_since && ctx_.now() - *idle.lost_since >= least_time();
}

std::vector<std::string> IdleSessions::eviction_order(const std::string& prefix) const {
  std::vector<std::pair<Time, const std::string*>> order;
  for (const auto& [session, idle] : with_prefix(sessions_, prefix)) {
    if (idle.is_deleted) {
      if (holds_records_of(session)) order.emplace_back(Time::min(), &session);
    } else if (is_old_enough(idle) && idle.left_alone_until <= ctx_.now()) {
      order.emplace_back(is_long_lost(idle) ? Time::min() + 1ns : idle.since, &session);
    }
  }
  std::ranges::stable_sort(order, {}, [](const auto& entry) { return entry.first; });
  std::vector<std::string> sessions;
  sessions.reserve(order.size());
  for (const auto& [since, session] : order) sessions.push_back(*session);
  return sessions;
}

// Slots that were never used may outlast their session by minutes, because they look like those of
// a session that is being created. Waiting for them to be freed would hold up all other evictions.
bool IdleSessions::holds_records_of(const std::string& session) const {
  const auto held = ctx_.store.sessions().find(session);
  const auto has_records = [&](HoldingKey key) {
    return ctx_.store.find(key)->usage().records > 0;
  };
  return held != ctx_.store.sessions().end() && std::ranges::any_of(held->second, has_records);
}

size_t IdleSessions::count(const std::string& prefix) const {
  const auto sessions = with_prefix(sessions_, prefix);
  return std::distance(sessions.begin(), sessions.end());
}

uint64_t IdleSessions::bytes_held(const std::string& session) const {
  const auto held = ctx_.store.sessions().find(session);
  if (held == ctx_.store.sessions().end()) return 0;
  uint64_t bytes = 0;
  for (const HoldingKey key : held->second) bytes += ctx_.store.find(key)->usage().bytes;
  return bytes;
}

void IdleSessions::report(const std::string& session, wire::RepairReport& report) const {
  const auto found = sessions_.find(session);
  if (found == sessions_.end()) return;
  const IdleSession& idle = found->second;
  if (idle.is_deleted || !holding_in(idle.open)) return;
  report.set_evictable_sessions(report.evictable_sessions() + 1);
  report.set_idle_sessions(report.idle_sessions() + (is_old_enough(idle) ? 1 : 0));
}

}  // namespace shardkeep::repair
