#include "core/paxos/rounds.h"

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "base/check.h"
#include "core/paxos/mark.h"
#include "wire/notice.h"

namespace shardkeep {
namespace {

using Outcome = Tally::Outcome;

wire::SlotRef& slot_field(wire::Request& request) {
  if (request.has_promise()) return *request.mutable_promise()->mutable_slot();
  if (request.has_accept()) return *request.mutable_accept()->mutable_slot();
  return *request.mutable_peek()->mutable_slot();
}

enum class Strategy : uint8_t { kAskAll, kHearAll, kHearEnoughToWrite, kMajorityFirst };

int quorum_for(const wire::Extent& extent, Strategy strategy) {
  const auto to_write = static_cast<int>(extent.code().k() + extent.code().tolerance());
  return std::max(majority_of(extent), strategy == Strategy::kHearEnoughToWrite ? to_write : 0);
}

class Round : public Operation {
 public:
  Round(Slots& slots, wire::Request request, Strategy strategy, TallyHandler done)
      : slots_(slots),
        request_(std::move(request)),
        hear_all_(strategy == Strategy::kHearAll),
        needed_(quorum_for(slots.extent(), strategy)),
        began_(slots.peers().runtime().clock.now()),
        done_(std::move(done)) {
    tally_.highest = tally_.remembered = slots.extent().mark();
    if (request_.has_accept()) request_.mutable_accept()->set_recoveries(slots.recoveries());
    if (strategy == Strategy::kMajorityFirst && ask_a_good_majority(began_)) {
      look_after(slots.peers().probe_timeout());
    } else {
      ask_the_rest();
      look_after(flow::kPingPeriod);
    }
  }

 private:
  void look_after(Duration delay) {
    timer_ = slots_.peers().runtime().clock.after(delay, [this] { look(); });
  }

  void look() {
    Peers& peers = slots_.peers();
    const Time now = peers.runtime().clock.now();
    const Duration waited = now - began_;
    const int unasked = slots_.size() - static_cast<int>(asked_.count());
    if (unasked > 0 && peers.may_react(unasked, waited)) {
      ask_the_rest();
    } else if (unasked == 0 && is_hopeless(now) && peers.may_react(2 * slots_.size(), waited)) {
      return end(failure());
    }
    look_after(std::min(waited, flow::kPingPeriod));
  }

  bool is_hopeless(Time now) {
    if (now - began_ < flow::kPingPeriod) return false;
    int awaited = 0;
    for (int slot = 0; slot < slots_.size(); ++slot) {
      Peer& peer = slots_.peer(slot);
      awaited += !answered_[slot] && !(hear_all_ ? peer.has_failed(began_, now)
                                                 : peer.is_silent_for(flow::kPingPeriod, now));
    }
    return hear_all_ ? awaited == 0 : granted_ + awaited < needed_;
  }

  // Asks the lowest slots first. They hold the data, so the request usually shares a packet with a
  // read.
  bool ask_a_good_majority(Time now) {
    const size_t majority = majority_of(slots_.extent());
    for (int slot = 0; slot < slots_.size() && asked_.count() < majority; ++slot) {
      if (!slots_.is_gone(slot) && slots_.peer(slot).health(now) == PeerHealth::kGood) ask(slot);
    }
    return asked_.count() == majority;
  }

  void ask_the_rest() {
    for (int slot = 0; slot < slots_.size(); ++slot) {
      if (!asked_[slot]) ask(slot);
    }
  }

  void ask(int slot) {
    check(!asked_[slot], "a round asks each slot once, so that none counts twice");
    asked_.set(slot);
    slot_field(request_) = slot_ref(slots_.extent(), slot);
    calls_.push_back(slots_.peer(slot).call(
        request_, [this, slot](const wire::Reply& reply) { on_reply(slot, reply); }));
  }

  void on_reply(int slot, const wire::Reply& reply) {
    answered_.set(slot);
    slots_.note(slot, reply);
    tally_.has_met_an_unready_node |= reply.status() == wire::Reply::UNAVAILABLE;
    const wire::Mark& mark = reply.vote().has_mark() ? reply.vote().mark() : slots_.extent().mark();
    const bool sound = is_well_formed(mark);
    if (sound && precedes(tally_.remembered, mark)) tally_.remembered = mark;

    if (sound && reply.status() == wire::Reply::REFUSED) {
      count(reply.vote(), mark);
      return end(Outcome::kRefused);
    }
    if (sound && reply.status() == wire::Reply::OK) {
      count(reply.vote(), mark);
      if (request_.peek().has_notice()) count_notice(reply);
      if (++granted_ == needed_) return end(Outcome::kMajority);
    } else {
      if (slots_.is_gone(slot)) ++gone_;
      ask_the_rest();
    }
    const int unanswered = slots_.size() - static_cast<int>(answered_.count());
    if (unanswered == 0 || (!hear_all_ && blocks_majority(gone_))) end(failure());
  }

  void count(const wire::Vote& vote, const wire::Mark& mark) {
    tally_.promised = std::max(tally_.promised, Ballot{vote.promised()});
    if (vote.has_untouched_ms()) {
      tally_.untouched_ms = std::min(tally_.untouched_ms, vote.untouched_ms());
    }
    if (precedes(tally_.highest, mark)) {
      tally_.highest = mark;
      tally_.holding_highest = 0;
    }
    if (!precedes(mark, tally_.highest)) ++tally_.holding_highest;
  }

  void count_notice(const wire::Reply& reply) {
    add_notice(tally_.notice, reply.vote().notice());
    const int64_t known = tally_.later_manifest ? tally_.later_manifest->revision() : 0;
    if (reply.later_manifest().revision() > known) tally_.later_manifest = reply.later_manifest();
  }

  bool blocks_majority(int missing) const { return slots_.size() - missing < needed_; }

  Outcome failure() const {
    return blocks_majority(gone_) ? Outcome::kImpossible : Outcome::kTooFew;
  }

  void end(Outcome outcome) {
    calls_.clear();
    timer_ = nullptr;
    check(outcome != Outcome::kMajority || 2 * granted_ > slots_.size(),
          "any two majorities overlap");
    Tally tally = std::move(tally_);
    tally.outcome = outcome;
    finish(done_, tally);
  }

  Slots& slots_;
  wire::Request request_;
  const bool hear_all_;
  const int needed_;
  const Time began_;
  TallyHandler done_;
  Tally tally_;
  int granted_ = 0;
  int gone_ = 0;
  std::vector<Pending> calls_;
  SlotMask asked_;
  SlotMask answered_;
  Pending timer_;
};

wire::Request accept_request(const wire::Mark& mark) {
  wire::Request request;
  *request.mutable_accept()->mutable_mark() = mark;
  return request;
}

wire::Request peek_request() {
  wire::Request request;
  request.mutable_peek();
  return request;
}

}  // namespace

Pending promise_round(Slots& slots, Ballot ballot, TallyHandler done) {
  wire::Request request;
  request.mutable_promise()->set_ballot(raw(ballot));
  return std::make_unique<Round>(slots, std::move(request), Strategy::kAskAll, std::move(done));
}

Pending accept_round(Slots& slots, const wire::Mark& mark, TallyHandler done,
                     const wire::Accept& notes) {
  wire::Request request = accept_request(mark);
  request.mutable_accept()->MergeFrom(notes);
  return std::make_unique<Round>(slots, std::move(request), Strategy::kAskAll, std::move(done));
}

Pending confirm_round(Slots& slots, const wire::Mark& mark, TallyHandler done) {
  return std::make_unique<Round>(slots, accept_request(mark), Strategy::kMajorityFirst,
                                 std::move(done));
}

Pending peek_round(Slots& slots, TallyHandler done) {
  return std::make_unique<Round>(slots, peek_request(), Strategy::kAskAll, std::move(done));
}

Pending touch_round(Slots& slots, TallyHandler done) {
  wire::Request request;
  request.mutable_peek()->set_touch(true);
  return std::make_unique<Round>(slots, std::move(request), Strategy::kAskAll, std::move(done));
}

Pending notice_round(Slots& slots, const wire::Notice& notice, TallyHandler done) {
  wire::Request request;
  *request.mutable_peek()->mutable_notice() = notice;
  return std::make_unique<Round>(slots, std::move(request), Strategy::kMajorityFirst,
                                 std::move(done));
}

Pending fitness_round(Slots& slots, TallyHandler done) {
  return std::make_unique<Round>(slots, peek_request(), Strategy::kHearEnoughToWrite,
                                 std::move(done));
}

Pending salvage_round(Slots& slots, TallyHandler done) {
  return std::make_unique<Round>(slots, peek_request(), Strategy::kHearAll, std::move(done));
}

}  // namespace shardkeep
