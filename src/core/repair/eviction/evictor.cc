#include "core/repair/eviction/evictor.h"

#include "core/holder/tuning.h"
#include "core/repair/context/questions.h"
#include "core/repair/context/stewardship.h"
#include "core/repair/eviction/shortage.h"
#include "core/repair/rebuild/manifest_changes.h"
#include "core/repair/tuning.h"
#include "wire/reply.h"

namespace shardkeep::repair {

using wire::Reply;

Evictor::Evictor(RepairContext& ctx)
    : ctx_(ctx), idle_(ctx), subscription_(ctx.cache.on_change([this](const std::string& session) {
        on_manifest(session);
      })) {}

void Evictor::on_manifest(const std::string& session) {
  idle_.on_manifest(session);
  const IdleSession* idle = idle_.find(session);
  if (!idle) return;
  if (idle->is_deleted && idle_.is_old_enough(*idle)) {
    freed_by_[session] = ctx_.now() + round_pause() + kRefusalsOutlastEviction;
  }
  if (!round_) run_round_later();
}

Duration Evictor::round_pause() const {
  const auto members = std::ssize(ctx_.membership.member_list().by_name());
  return kEvictionPausePerMember * std::max<int64_t>(members, kMinMembersForPacing);
}

void Evictor::run_round_later() {
  std::erase_if(freed_by_, [&](const auto& entry) { return entry.second <= ctx_.now(); });
  const Duration pause = ctx_.runtime.random.around(round_pause());
  round_ = idle_.empty() ? nullptr : ctx_.runtime.clock.after(pause, [this] { run_round(); });
}

// A node that is fuller than the cluster evicts only as much as the others. If it insisted on its
// own headroom, its sessions would be evicted long before older ones elsewhere.
void Evictor::run_round() {
  if (!ctx_.membership.ready() || bytes_lacking(ctx_) == 0 || idle_.eviction_order("").empty()) {
    return run_round_later();
  }
  round_ = ask_cluster_shortage(ctx_, [this](uint64_t in_cluster) {
    evict("", std::min(in_cluster, bytes_lacking(ctx_)), 0);
    run_round_later();
  });
}

// A gateway knows only the sessions of which it holds a part. So it asks the other nodes, as the
// placement that failed has just done. Only the one with the longest idle session evicts, or a
// tenant would lose a session on every node at once.
Pending Evictor::make_room(const std::string& prefix, bool at_quota,
                           std::function<void(bool)> done) {
  if (make_room_here(prefix, at_quota)) return ctx_.runtime.clock.after(0s, [done] { done(true); });
  wire::Request request;
  wire::MakeRoom& shortage = *request.mutable_make_room();
  shortage.set_prefix(prefix);
  shortage.set_at_quota(at_quota);
  shortage.set_only_asks(true);
  Questions questions;
  for (const auto& [name, known] : ctx_.membership.member_list().by_name()) {
    if (known.up && known.id() != ctx_.self()) questions.emplace_back(known.id(), request);
  }
  return ask_all(ctx_, questions, kFreeMemoryTimeout,
                 [this, questions, done](const Replies& replies) {
                   if (std::ranges::any_of(replies, &Reply::making_room)) return done(true);
                   const auto oldest = std::ranges::max_element(replies, {}, &Reply::idle_ms);
                   if (oldest == replies.end() || oldest->idle_ms() == 0) return done(false);
                   auto [node, order] = questions[oldest - replies.begin()];
                   order.mutable_make_room()->set_only_asks(false);
                   ctx_.peer(node).tell(order);
                   done(true);
                 });
}

Reply Evictor::answer(const wire::MakeRoom& shortage) {
  Reply reply;
  if (!ctx_.membership.ready()) return reply;
  if (!shortage.only_asks()) {
    reply.set_making_room(make_room_here(shortage.prefix(), shortage.at_quota()));
    return reply;
  }
  reply.set_making_room(has_lately_evicted(shortage.at_quota() ? shortage.prefix() : ""));
  const bool any_may_go = !shortage.at_quota() && bytes_lacking(ctx_) > 0;
  for (const std::string& session : idle_.eviction_order(any_may_go ? "" : shortage.prefix())) {
    const IdleSession& idle = *idle_.find(session);
    if (!idle.is_deleted && !can_evict(session)) continue;
    if (idle.is_deleted) reply.set_making_room(true);
    reply.set_idle_ms((ctx_.now() - idle.since) / 1ms);
    break;
  }
  return reply;
}

// A tenant's word that nodes were full proves nothing, so other tenants' sessions go only as far as
// this node itself lacks memory. Its own sessions go in any case, since it could delete them too.
// That is what helps at a quota, and when free memory is in pieces too small for the fragment.
bool Evictor::make_room_here(const std::string& prefix, bool at_quota) {
  if (has_lately_evicted(at_quota ? prefix : "")) return true;
  if (!at_quota && evict("", bytes_lacking(ctx_), 0)) return true;
  return evict(prefix, 0, 1 + idle_.count(prefix) / kEvictOneInWhenRefused);
}

bool Evictor::has_lately_evicted(const std::string& prefix) {
  const auto evicted = with_prefix(freed_by_, prefix);
  return std::any_of(evicted.begin(), evicted.end(),
                     [&](const auto& entry) { return entry.second > ctx_.now(); });
}

// Picks at least so many bytes and so many sessions, if it can. Returns whether it picked any.
bool Evictor::evict(const std::string& prefix, uint64_t bytes, size_t sessions) {
  uint64_t picked_bytes = 0;
  size_t picked = 0;
  for (const std::string& session : idle_.eviction_order(prefix)) {
    if ((picked_bytes >= bytes && picked >= sessions) || picked == kEvictionsPerRound) break;
    if (const IdleSession& idle = *idle_.find(session); !idle.is_deleted) {
      if (!can_evict(session)) continue;
      if (has_a_majority(*ctx_.cache.find(session)->manifest, ctx_.membership)) {
        ask_steward(session);
      } else if (!deletions_.contains(session) && deletions_.size() < kEvictionsAtOnce) {
        begin_deletion(session, idle);
      }
    }
    picked_bytes += idle_.bytes_held(session);
    ++picked;
  }
  return picked > 0;
}

bool Evictor::can_evict(const std::string& session) {
  return has_a_majority(*ctx_.cache.find(session)->manifest, ctx_.membership) ||
         idle_.is_long_lost(*idle_.find(session));
}

void Evictor::ask_steward(const std::string& session) {
  const auto [entry, is_new] = requests_.try_emplace(session);
  if (!is_new) return;
  const IdleSession& idle = *idle_.find(session);
  wire::Request request;
  request.mutable_evict()->set_session(session);
  request.mutable_evict()->set_session_id(raw(idle.id));
  request.mutable_evict()->set_idle_ms((ctx_.now() - idle.since) / 1ms);
  // The caller has checked that most holders are up.
  const NodeId steward = *steward_of(*ctx_.cache.find(session)->manifest, ctx_.membership);
  entry->second = ask(ctx_, steward, request, kEvictReplyTimeout,
                      [this, session, id = idle.id](const Reply& reply) {
                        requests_.erase(session);
                        on_reply(session, id, reply);
                      });
}

void Evictor::on_reply(const std::string& session, SessionId id, const Reply& reply) {
  IdleSession* idle = idle_.find(session);
  if (!idle || idle->id != id || reply.status() == Reply::OK) return;
  if (reply.status() == Reply::REFUSED) {
    const uint64_t known_ms = (ctx_.now() - idle->since) / 1ms;
    idle->since = ctx_.now() - std::chrono::milliseconds(std::min(reply.idle_ms(), known_ms));
    return;
  }
  // A steward may be the one that asked, and must not prolong its own pause by hearing of it.
  if (idle->left_alone_until <= ctx_.now()) idle->left_alone_until = ctx_.now() + kRetryEvictAfter;
  if (reply.status() == Reply::NOT_FOUND) ctx_.cache.refresh({session});
}

// A node that holds only sealed extents sees no marks, and may take a busy session for an idle one.
Reply Evictor::answer(const wire::Evict& request) {
  const std::string& session = request.session();
  const IdleSession* idle = idle_.find(session);
  if (!idle || raw(idle->id) != request.session_id()) return reply_of(Reply::NOT_FOUND);
  if (idle->is_deleted || deletions_.contains(session)) return reply_of(Reply::OK);
  if (!ctx_.membership.ready() || ctx_.now() < idle->left_alone_until) {
    return reply_of(Reply::UNAVAILABLE);
  }
  const uint64_t idle_ms = (ctx_.now() - idle->since) / 1ms;
  const uint64_t expected_ms = request.idle_ms() - request.idle_ms() / kIdleTimesAgreeToOneIn;
  if (!idle_.is_old_enough(*idle) || idle_ms < expected_ms) {
    ctx_.runtime.counters.add("eviction.too_recent");
    Reply reply = reply_of(Reply::REFUSED);
    reply.set_idle_ms(idle_ms);
    return reply;
  }
  // Otherwise it is begun when the request is repeated.
  if (deletions_.size() < kEvictionsAtOnce) begin_deletion(session, *idle);
  return reply_of(Reply::OK);
}

void Evictor::begin_deletion(const std::string& session, const IdleSession& idle) {
  const auto end = [this, session, id = idle.id](const Status& spared) {
    const auto finished = deletions_.extract(session);
    on_deletion(session, id, spared);
  };
  Attempt& attempt = deletions_[session];
  const ManifestRead& read = *ctx_.cache.find(session);
  attempt.step = idle_.is_long_lost(idle) && !has_a_majority(*read.manifest, ctx_.membership)
                     ? delete_remains(ctx_, read, end)
                     : delete_if_idle(ctx_, view_of(ctx_, read), idle.mark, idle_.least_time(),
                                      /*is_expiry=*/false, end);
  attempt.deadline = ctx_.runtime.clock.after(kPassCatalogTimeout, [end] {
    end(Error{ErrorCode::kUnavailable, "etcd does not answer"});
  });
}

void Evictor::on_deletion(const std::string& session, SessionId id, const Status& spared) {
  const bool is_deleted = spared.is(ErrorCode::kNotFound);
  ctx_.runtime.counters.add(spared       ? "eviction.called_off"
                            : is_deleted ? "eviction.sessions"
                                         : "eviction.failures");
  IdleSession* idle = idle_.find(session);
  if (!idle || idle->id != id) return;
  if (spared) {
    idle->since = ctx_.now();
  } else if (is_deleted) {
    idle->is_deleted = true;
    ctx_.cache.refresh({session});  // The hint that it is gone may be lost.
  } else {
    idle->left_alone_until = ctx_.now() + kRetryEvictAfter;
  }
}

}  // namespace shardkeep::repair
