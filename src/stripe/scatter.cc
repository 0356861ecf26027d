#include "stripe/scatter.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "coding/checksum.h"
#include "coding/reed_solomon.h"

namespace shardkeep {
namespace {

constexpr Duration kRetryAfter = 100ms;
constexpr Duration kLateWithoutAnyAnswer = 500ms;
constexpr Duration kResendAfter = 3s;
constexpr Duration kDistrustSilenceOf = 1s;

class Scatter : public Operation {
 public:
  Scatter(Slots& slots, const wire::RecordHeader& header, ByteView block, Spread spread,
          std::function<void(const Scattered&)> done)
      : slots_(slots),
        runtime_(slots.peers().runtime()),
        spread_(spread),
        fragments_(block, static_cast<int>(slots.extent().code().k()), runtime_.buffers),
        has_payload_(!block.empty()),
        puts_(slots.size()),
        done_(std::move(done)),
        started_(runtime_.clock.now()) {
    request_.set_priority(wire::PACED);
    *request_.mutable_put()->mutable_header() = header;
    send_more(started_);
    set_timer();
  }

 private:
  enum class State : uint8_t { kUnsent, kSent, kLate, kStored };

  struct Put {
    State state = State::kUnsent;
    Time sent{};
    Time not_before = Time::min();
    Pending call;
  };

  int count(State state) const {
    return static_cast<int>(std::ranges::count(puts_, state, &Put::state));
  }

  // A fragment on a node that has failed since does not keep the promise.
  SlotMask held(Time now) {
    SlotMask mask;
    for (int slot = 0; slot < slots_.size(); ++slot) {
      mask[slot] = puts_[slot].state == State::kStored && !slots_.is_gone(slot) &&
                   slots_.peer(slot).silence(now) < kDistrustSilenceOf;
    }
    return mask;
  }

  // The slots that could take a fragment now, best first.
  std::vector<int> candidates(Time now) {
    std::vector<int> result;
    for (int slot = 0; slot < slots_.size(); ++slot) {
      const bool open = puts_[slot].state == State::kUnsent && now >= puts_[slot].not_before;
      const bool fit = !slots_.is_gone(slot) && !(has_payload_ && slots_.is_full(slot, now));
      if (open && fit && slots_.peer(slot).standing(now) != Standing::kSilent) {
        result.push_back(slot);
      }
    }
    std::ranges::stable_sort(result, {}, [&](int slot) { return slots_.peer(slot).standing(now); });
    return result;
  }

  void send_more(Time now) {
    const int expected = static_cast<int>(held(now).count()) + count(State::kSent);
    if (expected >= spread_.target) return;
    std::vector<int> chosen = candidates(now);
    chosen.resize(std::min<size_t>(chosen.size(), spread_.target - expected));
    // A fragment beyond the promise is not worth waiting for a slow node.
    while (expected + std::ssize(chosen) > spread_.least && !chosen.empty() &&
           slots_.peer(chosen.back()).standing(now) == Standing::kOnProbation) {
      chosen.pop_back();
    }
    fragments_.prepare(chosen);
    for (const int slot : chosen) send(slot, now);
  }

  void send(int slot, Time now) {
    const ByteView fragment = fragments_.of(slot);
    auto& put = *request_.mutable_put();
    *put.mutable_slot() = slot_ref(slots_.extent(), slot);
    put.set_checksum(
        fragment_checksum(ExtentId{slots_.extent().id()}, slot, id_of(put.header()), fragment));
    auto on_reply = [this, slot](const wire::Reply& reply) { on_put(slot, reply); };
    puts_[slot] = {State::kSent, now, now,
                   slots_.peer(slot).call(request_, on_reply, {.payload = fragment})};
  }

  void on_put(int slot, const wire::Reply& reply) {
    const Time now = runtime_.clock.now();
    slots_.note(slot, reply);
    if (reply.status() == wire::Reply::REFUSED) return end({.refusal = reply.vote()});
    if (reply.status() == wire::Reply::OK) {
      puts_[slot].state = State::kStored;
      last_stored_ = now;
    } else {
      puts_[slot] = {.not_before = now + kRetryAfter};
    }
    advance(now);
  }

  void advance(Time now) {
    send_more(now);
    const SlotMask mask = held(now);
    const int stored = static_cast<int>(mask.count());
    if (stored >= spread_.target) return end({.held = mask});
    if (stored >= spread_.least && count(State::kSent) == 0) {
      runtime_.counters.add("write.short_of_target");
      end({.held = mask});
    }
  }

  // Fragments share the writer's link and so arrive together, however long that takes. What gives a
  // straggler away is the quiet after the others have answered.
  bool is_late(int slot, Time now) {
    const Time sent = puts_[slot].sent;
    Peer& peer = slots_.peer(slot);
    if (peer.silence(now) > kLateWithoutAnyAnswer) return true;
    if (!last_stored_) return now - std::max(sent, peer.last_heard()) > kLateWithoutAnyAnswer;
    const Duration others_took = *last_stored_ - started_;
    const bool most_are_in = 2 * count(State::kStored) > spread_.target;
    const Duration grace = std::max(slots_.peers().patience(), others_took / 4);
    return now - std::max(sent, *last_stored_) > (most_are_in ? grace : 4 * grace);
  }

  void on_timer() {
    const Time now = runtime_.clock.now();
    for (int slot = 0; slot < slots_.size(); ++slot) {
      Put& put = puts_[slot];
      if (put.state == State::kSent && is_late(slot, now)) {
        runtime_.counters.add("write.hedges");
        put.state = State::kLate;
        slots_.peer(slot).put_on_probation();
      } else if (put.state == State::kLate && now - put.sent > kResendAfter &&
                 now - put.sent > (now - started_) / 2) {
        put = {};
      }
    }
    set_timer();
    advance(now);
  }

  void set_timer() {
    const Duration waited = runtime_.clock.now() - started_;
    const Duration interval = std::min(kRetryAfter, slots_.peers().patience() / 4 + waited / 16);
    timer_ = runtime_.clock.after(interval, [this] { on_timer(); });
  }

  void end(const Scattered& result) {
    puts_.clear();
    timer_ = nullptr;
    finish(done_, result);
  }

  Slots& slots_;
  Runtime& runtime_;
  const Spread spread_;
  Fragments fragments_;
  const bool has_payload_;
  wire::Request request_;
  std::vector<Put> puts_;
  std::function<void(const Scattered&)> done_;
  const Time started_;
  std::optional<Time> last_stored_;
  Pending timer_;
};

}  // namespace

Spread critical_spread(const wire::Code& code) {
  return {static_cast<int>(code.k() + code.critical_parity()),
          static_cast<int>(code.k() + code.tolerance())};
}

Spread bulk_spread(const wire::Code& code) {
  const int fragments = static_cast<int>(code.k() + code.bulk_parity());
  return {fragments, fragments};
}

Pending scatter(Slots& slots, const wire::RecordHeader& header, ByteView block, Spread spread,
                std::function<void(const Scattered&)> done) {
  return std::make_unique<Scatter>(slots, header, block, spread, std::move(done));
}

}  // namespace shardkeep
