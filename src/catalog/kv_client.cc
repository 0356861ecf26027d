#include "catalog/kv_client.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"

namespace shardkeep {
namespace {

// Beside the first, enough to reach a live member when three are dead.
constexpr size_t kSecondWave = 3;
constexpr Duration kFirstScout = 20ms;
constexpr Duration kScoutPeriod = 50ms;
// Scouts rest this many times as long as a read takes, or they would keep a busy etcd busy.
constexpr int kScoutRest = 24;
constexpr Duration kResendPeriod = 1s;
constexpr int kMaxMovesPerResend = 2;

Error no_answer(const std::string& last_error) {
  return {ErrorCode::kUnavailable,
          fmt::format("etcd did not answer in time; check that most of its members are up{}{}",
                      last_error.empty() ? "" : ": ", last_error)};
}

}  // namespace

// A serializable read: any member will do, so silence soon brings in more of them.
class KvClient::LocalRead : public Operation {
 public:
  LocalRead(KvClient& client, KvTxn txn, size_t first, Callback<KvReply> done)
      : client_(client), txn_(std::move(txn)), next_(first), done_(std::move(done)) {
    deadline_ = clock().after(kDeadline, [this] { end(no_answer("")); });
    ask(1);
    const Duration patience = client_.patience();
    hedge_ = clock().after(patience, [this, patience] {
      client_.runtime_.counters.add("catalog.read_hedged");
      ask(kSecondWave);
      hedge_ = clock().after(4 * patience, [this] { ask(client_.members_.size()); });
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
      client_.favourite_ = member;
      client_.term_ = std::max(client_.term_, reply->term);
      Duration& usual = client_.usual_read_time_;
      usual = std::min(took, (usual + took) / 2);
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

// A transaction that needs the leader. Hedging these blindly would bury an etcd that is merely
// busy, so while one waits, cheap local reads scout for a reason to send it again: the member is
// silent, or there is a new leader, and what went to the old one is lost.
class KvClient::LeaderCall : public Operation {
 public:
  LeaderCall(KvClient& client, KvTxn txn, Urgency urgency, Callback<KvReply> done)
      : client_(client),
        txn_(std::move(txn)),
        ticket_(urgency, client.tickets_++),
        done_(std::move(done)),
        calls_(client.members_.size()) {
    deadline_ = clock().after(kDeadline, [this] { end(no_answer(last_error_)); });
    if (txn_.writes.empty()) {
      start();
    } else {
      client_.waiting_.emplace(ticket_, this);
      client_.admit_writes();
    }
  }

  ~LeaderCall() override { leave_turn(); }

  void take_turn() {
    has_turn_ = true;
    ++client_.writing_;
    if (in_background()) ++client_.writing_in_background_;
    start();
  }

  bool in_background() const { return ticket_.first == Urgency::kBackground; }

 private:
  Clock& clock() { return client_.runtime_.clock; }

  void leave_turn() {
    client_.waiting_.erase(ticket_);
    if (!std::exchange(has_turn_, false)) return;
    --client_.writing_;
    if (in_background()) --client_.writing_in_background_;
    client_.admit_writes();
  }

  void start() {
    send(client_.favourite_);
    scout_after(kFirstScout + kScoutRest * client_.usual_read_time_ / 4);
  }

  void send(size_t member) {
    member_ = member;
    sent_in_term_ = client_.term_;
    calls_[member] = client_.members_[member]->txn(
        txn_, [this, member](Result<KvReply> reply) { on_reply(member, std::move(reply)); });
    // A member that is cut off from the rest still answers scouts.
    move_on_after(kResendPeriod + 4 * client_.usual_read_time_);
  }

  void move_on_after(Duration delay) {
    resend_ = clock().after(delay, [this] {
      moves_ = 0;
      send(client_.after(member_));
    });
  }

  void scout_after(Duration delay) {
    scout_ = clock().after(delay, [this] {
      KvTxn read{.reads = {{.key = "shardkeep"}}, .serializable = true};
      scout_ = std::make_unique<LocalRead>(client_, std::move(read), member_,
                                           [this](const Result<KvReply>& r) { on_scout(r.ok()); });
    });
  }

  void on_scout(bool answered) {
    const size_t quickest = client_.favourite_;
    if (answered && client_.term_ > sent_in_term_) {
      client_.runtime_.counters.add("catalog.resent_to_new_leader");
      send(quickest);
    } else if (answered && !calls_[quickest] && moves_ < kMaxMovesPerResend) {
      client_.runtime_.counters.add("catalog.left_silent_member");
      ++moves_;
      send(quickest);
    }
    scout_after(std::max(kScoutPeriod, kScoutRest * client_.usual_read_time_));
  }

  void on_reply(size_t member, Result<KvReply> reply) {
    if (reply) {
      client_.favourite_ = member;
      client_.term_ = std::max(client_.term_, reply->term);
      return end(std::move(reply));
    }
    last_error_ = reply.error().message;
    if (member == member_) move_on_after(1ms * (1 << std::min(errors_++, 7)));
  }

  void end(Result<KvReply> reply) {
    calls_.clear();
    scout_ = nullptr;
    resend_ = nullptr;
    deadline_ = nullptr;
    leave_turn();
    finish(done_, std::move(reply));
  }

  KvClient& client_;
  KvTxn txn_;
  Ticket ticket_;
  Callback<KvReply> done_;
  bool has_turn_ = false;
  size_t member_ = 0;  // That got the latest copy.
  uint64_t sent_in_term_ = 0;
  int moves_ = 0;
  int errors_ = 0;
  std::string last_error_;
  std::vector<Pending> calls_;  // By member.
  Pending scout_;
  Pending resend_;
  Pending deadline_;
};

KvClient::KvClient(Runtime runtime, std::vector<Kv*> members)
    : runtime_(runtime), members_(std::move(members)) {
  check(!members_.empty(), "etcd has a member");
  // Each node has an order of its own, so the load of a dead member spreads over all the others.
  std::ranges::shuffle(members_, runtime_.random.engine());
}

Pending KvClient::txn(KvTxn txn, Urgency urgency, Callback<KvReply> done) {
  if (txn.serializable) {
    return std::make_unique<LocalRead>(*this, std::move(txn), favourite_, std::move(done));
  }
  if (!txn.writes.empty() && waiting_.size() >= kMaxWritesWaiting) {
    return runtime_.clock.after(0s, [done = std::move(done)] {
      done(Error{ErrorCode::kUnavailable, "too many writes are waiting for etcd; try again"});
    });
  }
  return std::make_unique<LeaderCall>(*this, std::move(txn), urgency, std::move(done));
}

Pending KvClient::compact(Revision before, Callback<Ok> done) {
  return members_[favourite_]->compact(before, std::move(done));
}

Duration KvClient::patience() const { return std::min<Duration>(2ms + 3 * usual_read_time_, 1s); }

void KvClient::admit_writes() {
  while (!waiting_.empty() && writing_ < kMaxWritesInFlight) {
    LeaderCall* next = waiting_.begin()->second;
    if (next->in_background() && writing_in_background_ >= kMaxBackgroundWritesInFlight) return;
    waiting_.erase(waiting_.begin());
    next->take_turn();
  }
}

}  // namespace shardkeep
