#include "core/catalog/kv_client.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "core/catalog/fleet_pace.h"
#include "core/catalog/tuning.h"

namespace shardkeep {
namespace {

Error no_answer(const std::string& last_error) {
  return {ErrorCode::kUnavailable,
          fmt::format("etcd did not answer in time; check that most of its members are up{}{}",
                      last_error.empty() ? "" : ": ", last_error)};
}

}  // namespace

// A serializable read. Any member can answer it, so it is hedged with more members after a short
// silence.
class KvClient::LocalRead : public Operation {
 public:
  LocalRead(KvClient& client, KvTxn txn, size_t first, Callback<KvReply> done)
      : client_(client), txn_(std::move(txn)), next_(first), done_(std::move(done)) {
    deadline_ = clock().after(kEtcdDeadline, [this] { end(no_answer("")); });
    ask(1);
    const Duration hedge_delay = client_.hedge_delay();
    hedge_ = clock().after(hedge_delay, [this, hedge_delay] {
      client_.runtime_.counters.add("catalog.read_hedged");
      ask(kEtcdHedgeMembers);
      hedge_ = clock().after(4 * hedge_delay, [this] { ask(client_.members_.size()); });
    });
  }

 private:
  Clock& clock() { return client_.runtime_.clock; }

  void ask(size_t count) {
    for (; count > 0 && calls_.size() < client_.members_.size(); --count) {
      const size_t member = std::exchange(next_, client_.after(next_));
      calls_.push_back(client_.members_[member]->txn(
          txn_, [this, member, sent = clock().now()](Result<KvReply> reply) {
            on_reply(member, clock().now() - sent, std::move(reply));
          }));
    }
  }

  void on_reply(size_t member, Duration took, Result<KvReply> reply) {
    if (!reply && ++failures_ < client_.members_.size()) return ask(1);
    if (reply) {
      client_.preferred_ = member;
      client_.term_ = std::max(client_.term_, reply->term);
      Duration& usual = client_.usual_read_time_;
      usual = std::min(took, (usual + took) / 2);
      client_.slowest_read_.note(clock().now(), took);
    }
    end(std::move(reply));
  }

  void end(Result<KvReply> reply) {
    calls_.clear();
    hedge_ = nullptr;
    deadline_ = nullptr;
    finish(done_, std::move(reply));
  }

  KvClient& client_;
  KvTxn txn_;
  size_t next_;
  size_t failures_ = 0;
  Callback<KvReply> done_;
  std::vector<Pending> calls_;
  Pending hedge_;
  Pending deadline_;
};

// A transaction that needs the leader. Hedging these blindly would overload an etcd that is merely
// busy. So while one waits, cheap local reads probe for a reason to send it again: the member is
// silent, or there is a new leader and what went to the old one is lost.
class KvClient::LeaderCall : public Operation {
 public:
  LeaderCall(KvClient& client, KvTxn txn, Urgency urgency, Callback<KvReply> done)
      : client_(client),
        txn_(std::move(txn)),
        ticket_(urgency, client.tickets_++),
        done_(std::move(done)),
        calls_(client.members_.size()) {
    set_deadline();
    client_.waiting_.emplace(ticket_, this);
    client_.admit_waiting();
  }

  ~LeaderCall() override { release_admission(); }

  void take_turn() {
    is_admitted_ = true;
    ++client_.in_flight_;
    if (in_background()) ++client_.background_in_flight_;
    // The deadline restarts, or etcd would work on calls that are about to time out.
    set_deadline();
    send(client_.preferred_);
    probe_after(kFirstEtcdProbe + kReadTimesPerEtcdProbe * client_.read_time() / 4 +
                client_.slowest_leader_call_.at(clock().now()));
  }

  bool in_background() const { return ticket_.first == Urgency::kBackground; }

 private:
  Clock& clock() { return client_.runtime_.clock; }

  void release_admission() {
    client_.waiting_.erase(ticket_);
    if (!std::exchange(is_admitted_, false)) return;
    --client_.in_flight_;
    if (in_background()) --client_.background_in_flight_;
    client_.admit_waiting();
  }

  void set_deadline() {
    deadline_ = clock().after(kEtcdDeadline, [this] {
      if (is_admitted_ && progress_seen_) client_.note_leader_time(kEtcdDeadline, ticket_.first);
      end(no_answer(last_error_));
    });
  }

  void send(size_t member) {
    ++copies_;
    member_ = member;
    sent_in_term_ = client_.term_;
    sent_at_ = clock().now();
    revision_.reset();
    calls_[member] = client_.members_[member]->txn(
        txn_, [this, member](Result<KvReply> reply) { on_reply(member, std::move(reply)); });
    move_on_after(resend_period());
  }

  // A member that is cut off from the rest still answers probes, so calls are also resent on a
  // timer.
  Duration resend_period() {
    return kEtcdResendPeriod + 4 * client_.read_time() +
           2 * client_.slowest_leader_call_.at(clock().now());
  }

  void move_on_after(Duration delay) {
    resend_ = clock().after(delay, [this] {
      moves_ = 0;
      send(client_.after(member_));
    });
  }

  void probe_after(Duration delay) {
    probe_ = clock().after(delay, [this] {
      KvTxn read{.reads = {{.key = "shardkeep"}}, .serializable = true};
      probe_ = std::make_unique<LocalRead>(client_, std::move(read), member_,
                                           [this](const Result<KvReply>& r) { on_probe(r); });
    });
  }

  void on_probe(const Result<KvReply>& answered) {
    const size_t quickest = client_.preferred_;
    if (answered && client_.term_ > sent_in_term_) {
      client_.runtime_.counters.add("catalog.resent_to_new_leader");
      send(quickest);
    } else if (answered && !calls_[quickest] && moves_ < kMaxMovesPerResend) {
      client_.runtime_.counters.add("catalog.left_silent_member");
      ++moves_;
      send(quickest);
    } else if (answered && quickest == member_ && is_committing(answered->revision)) {
      // etcd is committing, so the call is only queued. Another copy or more probes would lengthen
      // the queue.
      progress_seen_ = true;
      move_on_after(resend_period() + rest_);
      rest_ = 2 * std::max(rest_, clock().now() - sent_at_);
    }
    probe_after(std::max(rest_, kReadTimesPerEtcdProbe * client_.read_time()));
  }

  bool is_committing(Revision revision) {
    return std::exchange(revision_, revision).value_or(revision) < revision;
  }

  void on_reply(size_t member, Result<KvReply> reply) {
    if (reply) {
      client_.preferred_ = member;
      client_.term_ = std::max(client_.term_, reply->term);
      client_.note_leader_time(clock().now() - sent_at_, ticket_.first);
      reply->was_resent = copies_ > 1;
      return end(std::move(reply));
    }
    if (reply.is(ErrorCode::kFull)) {
      client_.runtime_.counters.add("catalog.refused_as_full");
      return end(Error{ErrorCode::kFull,
                       "etcd is full and refuses writes: `shardkeep status` says what to do"});
    }
    last_error_ = reply.error().message;
    if (member == member_) move_on_after(1ms * (1 << std::min(errors_++, 7)));
  }

  void end(Result<KvReply> reply) {
    calls_.clear();
    probe_ = nullptr;
    resend_ = nullptr;
    deadline_ = nullptr;
    release_admission();
    finish(done_, std::move(reply));
  }

  KvClient& client_;
  KvTxn txn_;
  Ticket ticket_;
  Callback<KvReply> done_;
  bool is_admitted_ = false;
  int copies_ = 0;
  size_t member_ = 0;  // The member that got the latest copy.
  uint64_t sent_in_term_ = 0;
  Time sent_at_;
  std::optional<Revision> revision_;  // That member's revision at the last probe.
  bool progress_seen_ = false;
  Duration rest_ = kEtcdProbePeriod;
  int moves_ = 0;
  int errors_ = 0;
  std::string last_error_;
  std::vector<Pending> calls_;  // By member.
  Pending probe_;
  Pending resend_;
  Pending deadline_;
};

KvClient::KvClient(Runtime runtime, std::vector<Kv*> members)
    : runtime_(runtime), members_(std::move(members)) {
  check(!members_.empty(), "etcd has a member");
  // Each node shuffles the members, so that the load of a dead one spreads over all the others.
  std::ranges::shuffle(members_, runtime_.random.engine());
}

Pending KvClient::txn(KvTxn txn, Urgency urgency, Callback<KvReply> done) {
  if (txn.serializable) {
    return std::make_unique<LocalRead>(*this, std::move(txn), preferred_, std::move(done));
  }
  if (waiting_.size() >= kMaxQueuedEtcdCalls) {
    return runtime_.clock.after(0s, [done = std::move(done)] {
      done(Error{ErrorCode::kUnavailable, "too many calls are waiting for etcd; try again"});
    });
  }
  return std::make_unique<LeaderCall>(*this, std::move(txn), urgency, std::move(done));
}

Pending KvClient::compact(Revision before, Callback<Ok> done) {
  return members_[preferred_]->compact(before, std::move(done));
}

Duration KvClient::read_time() const {
  return std::max({usual_read_time_, slowest_read_.at(runtime_.clock.now()),
                   read_time_under_load(fleet_size_)});
}

Duration KvClient::hedge_delay() const { return std::min<Duration>(2ms + 3 * read_time(), 1s); }

void KvClient::note_leader_time(Duration taken, Urgency urgency) {
  slowest_leader_call_.note(runtime_.clock.now(), taken);
  const auto rests = static_cast<int64_t>(fleet_size_ / kNodesInBackground);
  if (urgency == Urgency::kForeground || rests == 0) return;
  const Duration rest = runtime_.random.around(std::min(rests * taken, kMaxBackgroundPause));
  background_rest_ = runtime_.clock.after(rest, [this] {
    background_rest_ = nullptr;
    admit_waiting();
  });
}

void KvClient::admit_waiting() {
  const bool busy = slowest_leader_call_.at(runtime_.clock.now()) >= kEtcdBusyAfter;
  const size_t share =
      std::clamp<size_t>(kBusyClusterEtcdCalls / (fleet_size_ + 1), 1, kMaxEtcdCalls);
  while (!waiting_.empty() && in_flight_ < (busy ? share : kMaxEtcdCalls)) {
    LeaderCall* next = waiting_.begin()->second;
    if (next->in_background() &&
        (background_rest_ || background_in_flight_ >= kMaxBackgroundEtcdCalls))
      return;
    waiting_.erase(waiting_.begin());
    next->take_turn();
  }
}

}  // namespace shardkeep
