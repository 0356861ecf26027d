#include "core/stripe/gather.h"

#include <algorithm>
#include <list>
#include <memory>

#include "coding/reed_solomon.h"
#include "core/stripe/row.h"

namespace shardkeep {
namespace {

constexpr Duration kSlowestTick = 100ms;
constexpr Duration kReportShortAfter = 100ms;
constexpr Duration kFirstReaskAfter = 6s;
constexpr Duration kFastestTick = 4ms;
constexpr Duration kNeverLateBefore = 15ms;
// Those two shrink on a fast link, but not to where any busy host would seem late.
constexpr double kMaxSpeedup = 5;
constexpr Duration kGiveUpAfterSilence = 200ms;
constexpr int kMaxMismatches = 4;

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

class Gather : public Operation, Throttle::Consumer {
 public:
  Gather(Peers& peers, Throttle& inflow, GatherPlan plan, Callback<Ok> done)
      : runtime_(peers.runtime()),
        inflow_(inflow),
        plan_(std::move(plan)),
        k_(plan_.k),
        fragment_bytes_(fragment_size(plan_.into.size(), plan_.k)),
        ticket_(inflow.ticket(plan_.priority, plan_.waiting_since)),
        sources_(peers, plan_.sources, plan_.likely, get_request(plan_), [this] { on_news(); }),
        done_(std::move(done)) {
    if (plan_.into.empty()) {
      timer_ = runtime_.clock.after({}, [this] { end(Ok{}); });
      return;
    }
    inflow_.want(ticket_, *this);
    if (!plan_.longest_wait) return;
    shed_ = runtime_.clock.after(*plan_.longest_wait, [this] {
      runtime_.counters.add("read.shed");
      end(Error{ErrorCode::kUnavailable, "reads are asked for faster than the link delivers them"});
    });
  }

  ~Gather() override { stop(); }

 private:
  bool pull() override {
    const Time now = runtime_.clock.now();
    shed_ = nullptr;
    if (!timer_) set_timer(now);
    const SlotMask usable = usable_slots(now);
    for (Row& row : rows_) {
      if (ask_for_piece(row, usable, now)) return true;
    }
    // Nothing is fetched for a block that cannot be completed.
    if (next_offset_ < fragment_bytes_ && usable.count() >= k_) {
      return ask_for_piece(add_row(), usable, now);
    }
    if (!short_since_ && is_short(now)) search(now);
    if (short_since_) inflow_.park(ticket_, *this);
    return false;
  }

  bool can_ask(Holder& holder, Time now) const {
    const int rests = is_background(plan_.priority)         ? 10
                      : plan_.priority == wire::RESUME_BULK ? 1
                                                            : 0;
    return Sources::is_usable(holder, now) && !holder.peer->is_swamped() &&
           !holder.peer->is_resting(rests, now);
  }

  SlotMask usable_slots(Time now) {
    SlotMask mask;
    for (Holder& holder : sources_.holders()) {
      if (can_ask(holder, now)) mask.set(holder.slot);
    }
    return mask;
  }

  Row& add_row() {
    const size_t left = fragment_bytes_ - next_offset_;
    const size_t piece_bytes = inflow_.piece_bytes(plan_.priority);
    // A holder checks its whole fragment for every piece that is to be verified.
    const size_t size = mismatches_ > 0 || left < piece_bytes * 3 / 2 ? left : piece_bytes;
    next_offset_ += size;
    return rows_.emplace_back(plan_.into, plan_.k, next_offset_ - size, size);
  }

  bool ask_for_piece(Row& row, SlotMask usable, Time now) {
    const SlotMask covered = row.slots_in(State::kArrived) | row.slots_in(State::kAsked);
    if (covered.count() >= k_) return false;
    if ((covered | usable | row.slots_in(State::kLate)).count() < k_) return false;
    Holder* holder = quickest_holder(row, covered, now);
    if (!holder) return false;
    // A piece that is late elsewhere is still likely to come sooner.
    if (holder->peer->is_crawling() && has_hope_in_late_pieces(row, covered, now)) return false;

    // The other holder of the same slot may be late with a piece that would land in the same place.
    discard_if(row, [&](const Piece& piece) { return piece.holder->slot == holder->slot; });
    Piece& piece = row.add(*holder, inflow_.on_asked(plan_.priority, row.size()), runtime_.buffers);
    if (holder->peer->is_crawling()) piece.overdue = holder->peer->count_overdue();
    piece.call = sources_.get(*holder, row.offset(), piece.bytes.span,
                              [this, &row, &piece](auto& reply) { on_piece(row, piece, reply); });
    return true;
  }

  bool has_hope_in_late_pieces(Row& row, SlotMask covered, Time now) const {
    for (const Piece& piece : row.pieces()) {
      if (piece.holder->peer->silence(now) < kGiveUpAfterSilence) covered.set(piece.holder->slot);
    }
    return covered.count() >= k_;
  }

  Holder* quickest_holder(Row& row, SlotMask covered, Time now) {
    Holder* best = nullptr;
    std::pair<Standing, Duration> best_cost;
    for (Holder& holder : sources_.holders()) {
      if (covered[holder.slot] || !can_ask(holder, now)) continue;
      if (std::ranges::count(row.pieces(), &holder, &Piece::holder) > 0) continue;
      if (holder.slot == plan_.own_slot) return &holder;
      const std::pair cost(holder.peer->standing(now), expected_wait(holder, now));
      if (!best || cost < best_cost) std::tie(best, best_cost) = std::pair(&holder, cost);
    }
    return best;
  }

  Duration expected_wait(const Holder& holder, Time now) const {
    const Duration usual = inflow_.latency(plan_.priority).mean();
    const Duration wait =
        std::max(holder.peer->piece_latency(now).value_or(usual), holder.peer->silence(now));
    if (holder.slot < plan_.k) return wait;
    // Parity costs decoding, which matters most where pieces are large because the link is fast.
    return wait + wait / 3 + 1ms * (1 + inflow_.piece_bytes(plan_.priority) / (64 * kKiB));
  }

  template <typename Predicate>
  void discard_if(Row& row, Predicate predicate) {
    row.pieces().remove_if([&](const Piece& piece) {
      if (!predicate(piece)) return false;
      if (piece.state == State::kAsked) inflow_.on_given_up(piece.flight);
      return true;
    });
  }

  void on_piece(Row& row, Piece& piece, const wire::Reply& reply) {
    sources_.note(*piece.holder, reply);
    if (reply.status() != wire::Reply::OK) {
      discard_if(row, [&](const Piece& other) { return &other == &piece; });
      return on_news();
    }
    const Time now = runtime_.clock.now();
    piece.holder->peer->add_piece_latency(now - piece.flight.asked, now);
    if (piece.state == State::kAsked) {
      piece.holder->slot == plan_.own_slot
          ? inflow_.on_given_up(piece.flight)
          : inflow_.on_arrived(piece.flight, plan_.backlog_bytes, reply.contended());
    }
    if (piece.overdue) {
      piece.holder->peer->on_overdue_arrived(now - piece.flight.asked, now);
      inflow_.unpark_all();
    }
    row.on_arrived(piece);
    if (row.slots_in(State::kArrived).count() == k_) complete(row);
  }

  void complete(Row& row) {
    // Being late happens to everybody. Losing to the hedge is evidence, unless that was so hasty
    // that any holder which had to wait for a core would have lost.
    const Time long_ago = runtime_.clock.now() - kNeverLateBefore;
    for (const Piece& piece : row.pieces()) {
      if (piece.state == State::kLate && piece.flight.asked < long_ago)
        piece.holder->peer->put_on_probation();
    }
    discard_if(row, [](const Piece& piece) { return piece.state != State::kArrived; });
    checksum_ ^= row.decode(runtime_.buffers);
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
    inflow_.want(ticket_, *this);
  }

  Duration scaled(Duration delay) const {
    const auto hasty = duration_cast<Duration>(delay / std::min(inflow_.speed(), kMaxSpeedup));
    return std::min(delay, hasty + 4 * inflow_.own_delay());
  }

  bool deserves_hedge(const Piece& piece, Time now) {
    const Latency& usual = inflow_.latency(plan_.priority);
    const Duration waited = now - piece.flight.asked;
    if (waited > 3 * usual.patience()) return true;
    // A holder that is only busy goes on answering something.
    const bool unheard = piece.holder->peer->silence(now) >= waited;
    const bool silent = piece.holder->peer->standing(now) == Standing::kSilent;
    const bool late =
        waited > std::max(scaled(kNeverLateBefore), (unheard ? 2 : 4) * usual.mean()) ||
        (silent && waited > usual.patience() * 3 / 2);
    return late && inflow_.is_overtaken(piece.flight) && inflow_.spend_on_hedge(piece.flight.bytes);
  }

  void hedge_late_pieces(Row& row, Time now) {
    for (Piece& piece : row.pieces()) {
      if (piece.state != State::kAsked || !deserves_hedge(piece, now)) continue;
      runtime_.counters.add("read.hedges");
      piece.state = State::kLate;
      if (plan_.on_late) plan_.on_late(piece.holder->slot);
      piece.overdue = piece.holder->peer->count_overdue();
      piece.holder->peer->add_piece_latency(2 * (now - piece.flight.asked), now);
      inflow_.on_given_up(piece.flight);
    }
    // The request itself may have been lost with a connection.
    const size_t before = row.pieces().size();
    discard_if(row, [&](const Piece& piece) {
      return piece.state == State::kLate && now - piece.flight.asked > reask_after_;
    });
    if (row.pieces().size() < before) reask_after_ += kFirstReaskAfter / 4;
  }

  // Whether fewer than k of the holders that we count on are answering.
  bool is_short(Time now) {
    SlotMask answering;
    for (Holder& holder : sources_.holders()) {
      if (can_ask(holder, now) && holder.peer->standing(now) != Standing::kSilent) {
        answering.set(holder.slot);
      }
    }
    return answering.count() < k_;
  }

  void search(Time now) {
    if (!short_since_) runtime_.counters.add("read.searches");
    short_since_ = short_since_.value_or(now);
    sources_.search(now);
  }

  void on_timer() {
    const Time now = runtime_.clock.now();
    set_timer(now);
    for (Row& row : rows_) hedge_late_pieces(row, now);
    if (!is_short(now)) {
      short_since_.reset();
      sources_.stop_searching();
    } else {
      search(now);
      if (now - *short_since_ > kReportShortAfter && plan_.on_short) finish(plan_.on_short);
    }
    on_news();
  }

  void on_news() {
    if (sources_.possible().count() >= k_) return inflow_.want(ticket_, *this);
    end(Error{.code = ErrorCode::kLost,
              .message = "too few fragments",
              .may_return = sources_.not_denied().count() >= k_});
  }

  void set_timer(Time now) {
    const Duration stalled = now - short_since_.value_or(now);
    const Duration interval = inflow_.latency(plan_.priority).mean() / 4 + stalled / 8;
    timer_ = runtime_.clock.after(std::clamp(interval, scaled(kFastestTick), kSlowestTick),
                                  [this] { on_timer(); });
  }

  void stop() {
    inflow_.withdraw(ticket_);
    for (Row& row : rows_) discard_if(row, [](const Piece&) { return true; });
    rows_.clear();
    sources_.holders().clear();
    shed_ = nullptr;
    timer_ = nullptr;
  }

  void end(Status status) {
    stop();
    finish(done_, std::move(status));
  }

  Runtime& runtime_;
  Throttle& inflow_;
  GatherPlan plan_;
  const size_t k_;
  const size_t fragment_bytes_;
  const Throttle::Ticket ticket_;
  Sources sources_;
  Callback<Ok> done_;
  std::list<Row> rows_;  // Begun and not yet whole.
  size_t next_offset_ = 0;
  uint64_t checksum_ = 0;  // Of the rows that are whole.
  int mismatches_ = 0;
  Duration reask_after_ = kFirstReaskAfter;
  std::optional<Time> short_since_;
  Pending timer_;
  Pending shed_;
};

}  // namespace

Pending gather(Peers& peers, Throttle& inflow, GatherPlan plan, Callback<Ok> done) {
  return std::make_unique<Gather>(peers, inflow, std::move(plan), std::move(done));
}

}  // namespace shardkeep
