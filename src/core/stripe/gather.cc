#include "core/stripe/gather.h"

#include <algorithm>
#include <list>
#include <memory>

#include "coding/reed_solomon.h"
#include "core/stripe/row.h"
#include "wire/traffic_class.h"

namespace shardkeep {
namespace {

using Holder = Sources::Holder;
using Piece = Row::Piece;
using State = Row::State;

wire::Request get_request(const GatherPlan& plan) {
  wire::Request request;
  request.set_priority(plan.priority);
  request.mutable_get()->mutable_slot()->set_extent(raw(plan.extent));
  request.mutable_get()->mutable_slot()->set_slot(plan.first_slot);
  request.mutable_get()->set_number(plan.header.number());
  request.mutable_get()->set_ballot(plan.header.ballot());
  return request;
}

class Gather : public Fetch, Flow::Consumer {
 public:
  Gather(Flow& flow, GatherPlan plan, Callback<Ok> done)
      : runtime_(flow.peers().runtime()),
        flow_(flow),
        plan_(std::move(plan)),
        k_(plan_.k),
        fragment_bytes_(fragment_size(plan_.into.size(), plan_.k)),
        ticket_(flow.ticket(plan_.priority, plan_.waiting_since)),
        sources_(flow.peers(), plan_.sources, plan_.likely, plan_.lacking, get_request(plan_),
                 [this] { on_news(); }),
        done_(std::move(done)) {
    if (plan_.into.empty()) {
      timer_ = runtime_.clock.after({}, [this] { end(Ok{}); });
      return;
    }
    flow_.want(ticket_, *this);
  }

  ~Gather() override { stop(); }

  void hurry() override {
    if (!done_ || plan_.into.empty()) return;
    flow_.withdraw(ticket_);
    ticket_ = flow_.ticket(std::min(plan_.priority, wire::RESUME_CRITICAL), Time::min());
    flow_.want(ticket_, *this);
  }

 private:
  bool pull() override {
    const Time now = runtime_.clock.now();
    if (!timer_) set_timer(now);
    const SlotMask usable = usable_slots(now);
    for (Row& row : rows_) {
      if (ask_for_piece(row, usable, now)) return true;
    }
    // Nothing is fetched for a block that cannot be completed.
    if (next_offset_ < fragment_bytes_ && usable.count() >= k_) {
      return ask_for_piece(add_row(), usable, now);
    }
    if (!sources_.searching_since() && is_short(now)) sources_.search(now);
    return false;
  }

  SlotMask usable_slots(Time now) {
    SlotMask mask;
    for (Holder& holder : sources_.holders()) {
      if (Sources::is_usable(holder, now)) mask.set(holder.slot);
    }
    return mask;
  }

  Row& add_row() {
    const size_t left = fragment_bytes_ - next_offset_;
    // A holder checks its whole fragment for every piece that is to be verified. Repair's window is
    // small on any link, and would cut a small fragment into pieces that cost more than their
    // bytes.
    const bool is_whole =
        mismatches_ > 0 || (is_background(plan_.priority) && fragment_bytes_ <= flow::kQueuedBytes);
    const size_t size = is_whole ? left : flow_.window().next_piece_bytes(left);
    next_offset_ += size;
    return rows_.emplace_back(plan_.into, plan_.k, next_offset_ - size, size);
  }

  bool ask_for_piece(Row& row, SlotMask usable, Time now) {
    const SlotMask covered = row.slots_in(State::kArrived) | row.slots_in(State::kAsked);
    if (covered.count() >= k_) return false;
    if ((covered | usable | row.slots_in(State::kLate)).count() < k_) return false;
    Holder* holder = best_holder(row, covered, now);
    if (!holder) return false;

    // The other holder of the same slot may be late with a piece that would land in the same place.
    row.pieces().remove_if([&](const Piece& piece) { return piece.holder->slot == holder->slot; });
    Piece& piece = row.add(*holder, runtime_.buffers);
    if (holder->slot != plan_.own_slot) {
      piece.flight.emplace(flow_, *holder->peer, plan_.priority, row.size(),
                           [this, &piece] { on_late(piece); });
    }
    piece.call = sources_.get(*holder, row.offset(), row.buffers_for(piece),
                              [this, &row, &piece](auto& reply) { on_piece(row, piece, reply); });
    return true;
  }

  // Among equals the lowest slot wins, so a healthy block is read without decoding.
  Holder* best_holder(Row& row, SlotMask covered, Time now) {
    Holder* best = nullptr;
    std::tuple<PeerHealth, Flow::Pace> best_rank;
    for (Holder& holder : sources_.holders()) {
      if (covered[holder.slot] || !Sources::is_usable(holder, now)) continue;
      if (std::ranges::count(row.pieces(), &holder, &Piece::holder) > 0) continue;
      if (holder.slot == plan_.own_slot) return &holder;
      const Flow::Pace pace = flow_.pace_of(*holder.peer);
      if (pace == Flow::Pace::kLate) continue;
      const std::tuple rank(holder.peer->health(now), pace);
      if (!best || rank < best_rank) std::tie(best, best_rank) = std::pair(&holder, rank);
    }
    return best;
  }

  void on_late(Piece& piece) {
    runtime_.counters.add("read.hedges");
    piece.state = State::kLate;
    flow_.want(ticket_, *this);
  }

  void on_piece(Row& row, Piece& piece, const wire::Reply& reply) {
    sources_.note(*piece.holder, reply);
    if (reply.status() != wire::Reply::OK) {
      row.pieces().remove_if([&](const Piece& other) { return &other == &piece; });
      return on_news();
    }
    if (piece.flight) piece.flight->arrive(reply);
    row.on_arrived(piece);
    if (row.slots_in(State::kArrived).count() == k_) complete(row);
  }

  void complete(Row& row) {
    for (Piece& piece : row.pieces()) {
      if (piece.state == State::kLate) piece.flight->lose_to_hedge();
    }
    row.pieces().remove_if([](const Piece& piece) { return piece.state != State::kArrived; });
    if (row.decode(runtime_, [this, &row] { on_decoded(row); })) on_decoded(row);
  }

  void on_decoded(Row& row) {
    checksum_ ^= row.checksum_share();
    rows_.remove_if([&](const Row& other) { return &other == &row; });
    if (rows_.empty() && next_offset_ == fragment_bytes_) verify();
  }

  // One checksum of the block covers everything. Only if it fails is each fragment checked.
  void verify() {
    if (checksum_ == plan_.header.block().checksum()) return end(Ok{});
    runtime_.counters.add("read.checksum_mismatches");
    if (++mismatches_ == kMaxMismatches) {
      return end(Error{ErrorCode::kUnavailable,
                       "the block keeps failing its checksum although its fragments pass theirs"});
    }
    sources_.verify_from_now_on();
    next_offset_ = 0;
    checksum_ = 0;
    flow_.want(ticket_, *this);
  }

  // Whether fewer than k of the holders that we count on are answering.
  bool is_short(Time now) {
    SlotMask answering;
    for (Holder& holder : sources_.holders()) {
      if (Sources::is_usable(holder, now) && holder.peer->health(now) != PeerHealth::kSilent) {
        answering.set(holder.slot);
      }
    }
    return answering.count() < k_;
  }

  Duration stalled(Time now) const { return now - sources_.searching_since().value_or(now); }

  // Whether the holders that accept the token and may have a fragment are too few.
  bool is_denied(Time now) {
    if (std::ranges::none_of(sources_.holders(), &Holder::denies)) return false;
    SlotMask willing;
    for (const Holder& holder : sources_.holders()) {
      const bool is_silent = holder.peer->health(now) == PeerHealth::kSilent;
      if (!holder.denies && holder.has != Sources::Has::kNo && !is_silent) willing.set(holder.slot);
    }
    return willing.count() < k_;
  }

  bool should_report(Time now) {
    if (is_denied(now)) return !reported_at_ || now - *reported_at_ >= kRecheckDenialAfter;
    return !reported_at_ && stalled(now) > kRetryHolderAfter &&
           flow_.peers().may_react(static_cast<int>(k_), stalled(now));
  }

  void on_timer() {
    const Time now = runtime_.clock.now();
    set_timer(now);
    is_short(now) ? sources_.search(now) : sources_.stop_searching();
    if (plan_.on_short && should_report(now)) {
      reported_at_ = now;
      const auto on_short = plan_.on_short;
      on_short();
    }
    on_news();
  }

  void on_news() {
    if (sources_.possible().count() >= k_) return flow_.want(ticket_, *this);
    const bool are_denied = sources_.not_denied().count() < k_;
    end(Error{are_denied ? ErrorCode::kLost : ErrorCode::kLostForNow, "too few fragments"});
  }

  void set_timer(Time now) {
    const Duration interval = flow_.peers().silence_timeout() + stalled(now) / 8;
    timer_ = runtime_.clock.after(std::min(interval, kRetryHolderAfter), [this] { on_timer(); });
  }

  void stop() {
    flow_.withdraw(ticket_);
    rows_.clear();
    sources_.holders().clear();
    timer_ = nullptr;
  }

  void end(Status status) {
    stop();
    finish(done_, std::move(status));
  }

  Runtime& runtime_;
  Flow& flow_;
  GatherPlan plan_;
  const size_t k_;
  const size_t fragment_bytes_;
  Flow::Ticket ticket_;
  Sources sources_;
  Callback<Ok> done_;
  std::list<Row> rows_;  // Begun and not yet whole.
  size_t next_offset_ = 0;
  uint64_t checksum_ = 0;  // Of the rows that are whole.
  int mismatches_ = 0;
  std::optional<Time> reported_at_;  // When `on_short` last ran.
  Pending timer_;
};

}  // namespace

std::unique_ptr<Fetch> gather(Flow& flow, GatherPlan plan, Callback<Ok> done) {
  return std::make_unique<Gather>(flow, std::move(plan), std::move(done));
}

}  // namespace shardkeep
