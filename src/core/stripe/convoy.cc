#include "core/stripe/convoy.h"

#include <algorithm>

#include "base/hash.h"
#include "wire/traffic_class.h"

namespace shardkeep {
namespace {

using Holder = Sources::Holder;
using Piece = Row::Piece;
using State = Row::State;

}  // namespace

Convoy::Convoy(const Gather& first)
    : runtime_(first.flow_.peers().runtime()),
      flow_(first.flow_),
      route_(first.plan_.route),
      k_(route_.k),
      ticket_(flow_.ticket(first.urgency_, first.waiting_since_,
                           route_.stream ? route_.stream->bytes : 0)) {}

bool Convoy::takes(const Gather& gather) const {
  return is_forming() && route_ == gather.plan_.route &&
         fits_into_a_get(gather.fragment_bytes(0), seats_.size(), left_bytes_);
}

bool Convoy::wants_company() const {
  return is_forming() && left_bytes_ < kSharedReadBytes && seats_.size() < kSharedReads;
}

void Convoy::add(Gather& gather) {
  gather.convoy_ = shared_from_this();
  gather.seat_ = seats_.size();
  const std::vector<GatheredBlock>& blocks = gather.plan_.blocks;
  seats_.reserve(blocks.size());
  for (size_t i = 0; i < blocks.size(); ++i) {
    seats_.push_back({&gather, blocks[i].into, gather.fragment_bytes(i)});
    numbers_.push_back(blocks[i].number);
    left_bytes_ += seats_.back().fragment_bytes;
  }
  if (members_++ == 0) flow_.want(ticket_, *this);
  move_up_to(gather.urgency_, gather.waiting_since_);
}

void Convoy::move_up_to(wire::Priority priority, Time waiting_since) {
  const Flow::Ticket sooner = flow_.ticket(std::min(priority, ticket_.priority), waiting_since,
                                           route_.stream ? route_.stream->bytes : 0);
  if (sooner > ticket_) return;
  flow_.withdraw(std::exchange(ticket_, sooner));
  flow_.want(ticket_, *this);
}

void Convoy::remove(size_t seat) {
  if (--members_ > 0) {
    seats_[seat].gather = nullptr;
    if (seat >= next_seat_) {
      const size_t asked_bytes = seat == next_seat_ ? std::exchange(next_offset_, 0) : 0;
      left_bytes_ -= seats_[seat].fragment_bytes - asked_bytes;
    }
    rows_.remove_if([this](const Row& row) {
      return std::ranges::none_of(std::span(seats_).subspan(row.first_seat(), row.seats()),
                                  &Seat::gather);
    });
    return;
  }
  for (Seat& left : seats_) left.gather = nullptr;
  rows_.clear();
  flow_.withdraw(ticket_);
  if (sources_) sources_->holders().clear();
  timer_ = nullptr;
}

Gather& Convoy::first_member() const {
  return *std::ranges::find_if(seats_, &Seat::gather)->gather;
}

void Convoy::depart() {
  const Gather& first = first_member();
  wire::Request request;
  request.set_priority(route_.priority);
  if (const StreamSize* stream = route_.stream) {
    request.set_bytes_left(stream->bytes - std::min(stream->bytes, stream->bytes_done));
  }
  wire::Get& get = *request.mutable_get();
  get.mutable_slot()->set_extent(raw(route_.extent));
  if (route_.pass) *get.mutable_slot()->mutable_pass() = *route_.pass;
  get.mutable_slot()->set_slot(route_.first_slot);
  get.set_ballot(raw(route_.ballot));
  get.set_relayed(route_.is_relayed);
  get.set_verify(first.mismatches_ > 0);
  sources_.emplace(flow_.peers(), *route_.sources, route_.likely,
                   has_company() ? nullptr : first.plan_.lacking, std::move(request),
                   [this] { on_news(); });
  const Time now = runtime_.clock.now();
  if (first.searching_since_ && is_short(now)) sources_->backdate_search(*first.searching_since_);
  set_timer(now);
}

bool Convoy::pull() {
  if (!sources_) depart();
  const Time now = runtime_.clock.now();
  const SlotMask usable = usable_slots(now);
  for (Row& row : rows_) {
    if (ask_for_piece(row, usable, now)) return true;
  }
  // Nothing is fetched for a block that cannot be completed.
  if (left_bytes_ > 0 && usable.count() >= k_) return ask_for_piece(add_row(), usable, now);
  if (!sources_->searching_since() && is_short(now)) search(now);
  return false;
}

SlotMask Convoy::usable_slots(Time now) {
  SlotMask mask;
  for (Holder& holder : sources_->holders()) {
    if (Sources::is_usable(holder, now)) mask.set(holder.slot);
  }
  return mask;
}

Row& Convoy::add_row() {
  while (!seats_[next_seat_].gather) ++next_seat_;
  const size_t first = next_seat_;
  const bool is_uncut = route_.stream && flow_.open_for_all_of(route_.stream->bytes);
  const auto piece_bytes = [&](size_t left) {
    return is_uncut ? left : flow_.window().next_piece_bytes(left);
  };
  const size_t wanted_bytes = next_offset_ > 0 ? 0 : piece_bytes(left_bytes_);
  size_t end = first;
  size_t bytes = 0;
  while (end < seats_.size() && seats_[end].gather &&
         bytes + seats_[end].fragment_bytes / 2 < wanted_bytes) {
    bytes += seats_[end++].fragment_bytes;
  }
  if (end > first + 1) {
    std::vector<Row::Part> parts;
    parts.reserve(end - first);
    for (; next_seat_ < end; ++next_seat_) {
      const Seat& seat = seats_[next_seat_];
      parts.push_back({seat.into, seat.fragment_bytes, seat.fragment_bytes});
    }
    left_bytes_ -= bytes;
    return add_row_of(first, 0, std::move(parts));
  }

  const Seat& seat = seats_[first];
  const size_t left = seat.fragment_bytes - next_offset_;
  // A holder checks its whole fragment for every piece that is to be verified. Repair's window is
  // small on any link, and would cut a small fragment into pieces that cost more than their bytes.
  const bool is_whole =
      seat.gather->mismatches_ > 0 ||
      (is_background(route_.priority) && seat.fragment_bytes <= kLargestSmallFragmentBytes);
  bytes = is_whole ? left : piece_bytes(left);
  left_bytes_ -= bytes;
  const size_t offset = std::exchange(next_offset_, bytes < left ? next_offset_ + bytes : 0);
  if (bytes == left) ++next_seat_;
  return add_row_of(first, offset, {{seat.into, seat.fragment_bytes, bytes}});
}

// A member that leaves takes its memory back at once. So where others would go on, the row lands in
// memory of its own, and is copied out.
Row& Convoy::add_row_of(size_t first_seat, size_t offset, std::vector<Row::Part> parts) {
  Bytes memory;
  if (is_shared()) {
    size_t bytes = 0;
    for (const Row::Part& part : parts) bytes += part.block.size();
    memory = runtime_.buffers.take(bytes);
    ByteSpan rest = memory.span;
    for (Row::Part& part : parts) {
      part.block = rest.first(part.block.size());
      rest = rest.subspan(part.block.size());
    }
  }
  return rows_.emplace_back(runtime_, route_.k, first_seat, offset, std::move(parts),
                            std::move(memory));
}

bool Convoy::ask_for_piece(Row& row, SlotMask usable, Time now) {
  const SlotMask covered = row.slots_in(State::kArrived) | row.slots_in(State::kAsked);
  if (covered.count() >= k_) return false;
  if ((covered | usable | row.slots_in(State::kLate)).count() < k_) return false;
  Holder* holder = best_holder(row, covered, now);
  if (!holder) return false;

  // The other holder of the same slot may be late with a piece that would land in the same place.
  row.pieces().remove_if([&](const Piece& piece) { return piece.holder->slot == holder->slot; });
  Piece& piece = row.add(*holder);
  if (holder->slot != route_.own_slot) {
    piece.flight.emplace(flow_, *holder->peer, route_.priority, row.size(),
                         [this, &piece] { on_late(piece); });
  }
  piece.call = sources_->get(*holder, std::span(numbers_).subspan(row.first_seat(), row.seats()),
                             row.offset(), row.buffers_for(piece),
                             [this, &row, &piece](auto& reply) { on_piece(row, piece, reply); });
  return true;
}

// Among equals the lowest slot wins, so a healthy block is read without decoding. But the many
// readers of one session would then all wait for the same k holders. And on a long path each
// connection's slow start is the limit, so a stream uses them all.
Holder* Convoy::best_holder(Row& row, SlotMask covered, Time now) {
  Holder* best = nullptr;
  std::tuple<PeerHealth, bool, Flow::Pace, uint64_t> best_rank;
  const SlotMask suspects = first_member().suspects_;
  const bool shuffles = route_.shuffle != 0 && flow_.do_pieces_wait();
  const auto tie_break = [&](const Holder& holder) -> uint64_t {
    if (shuffles) return mix(route_.shuffle, holder.slot);
    if (!flow_.window().is_on_a_long_path()) return 0;
    return holder.peer->owed_answers() + (std::cmp_less(holder.slot, k_) ? 0 : 1);
  };
  for (Holder& holder : sources_->holders()) {
    if (covered[holder.slot] || !Sources::is_usable(holder, now)) continue;
    if (std::ranges::count(row.pieces(), &holder, &Piece::holder) > 0) continue;
    if (holder.slot == route_.own_slot) return &holder;
    const Flow::Pace pace = flow_.pace_of(*holder.peer);
    if (pace == Flow::Pace::kLate) continue;
    const std::tuple rank(holder.peer->health(now), suspects[holder.slot], pace, tie_break(holder));
    if (!best || rank < best_rank) std::tie(best, best_rank) = std::pair(&holder, rank);
  }
  return best;
}

void Convoy::on_late(Piece& piece) {
  runtime_.counters.add("read.hedges");
  piece.state = State::kLate;
  flow_.want(ticket_, *this);
}

void Convoy::on_piece(Row& row, Piece& piece, const wire::Reply& reply) {
  sources_->note(*piece.holder, reply);
  if (reply.status() != wire::Reply::OK) {
    has_missed_a_fragment_ |= lacks_the_fragment(reply) && reply.status() != wire::Reply::NO_SLOT;
    row.pieces().remove_if([&](const Piece& other) { return &other == &piece; });
    return on_news();
  }
  if (piece.flight) piece.flight->arrive(reply);
  row.on_arrived(piece);
  if (row.slots_in(State::kArrived).count() < k_) return;
  for (Piece& other : row.pieces()) {
    if (other.state == State::kLate) other.flight->lose_to_hedge();
  }
  row.pieces().remove_if([](const Piece& other) { return other.state != State::kArrived; });
  row.decode([this, &row] { on_decoded(row); });
}

// A member's callback may end any of the others.
void Convoy::on_decoded(Row& row) {
  const auto keep = shared_from_this();
  const size_t first = row.first_seat();
  const size_t count = row.seats();
  if (count > 1) runtime_.counters.add("read.blocks_joined", count);
  const bool must_copy = is_shared();
  for (size_t at = first; at < first + count; ++at) {
    if (must_copy && seats_[at].gather) row.copy_out(at, seats_[at].into);
    seats_[at].checksum ^= row.checksum_share(at);
    seats_[at].decoded_bytes += std::min(row.size(), seats_[at].fragment_bytes);
  }
  rows_.remove_if([&](const Row& other) { return &other == &row; });
  for (size_t at = first; at < first + count; ++at) {
    const Seat& seat = seats_[at];
    if (seat.gather && seat.decoded_bytes == seat.fragment_bytes)
      seat.gather->verify(at - seat.gather->seat_, seat.checksum);
  }
}

// Whether fewer than k of the holders that we count on are answering.
bool Convoy::is_short(Time now) {
  SlotMask answering;
  for (Holder& holder : sources_->holders()) {
    if (Sources::is_usable(holder, now) && holder.peer->health(now) != PeerHealth::kSilent) {
      answering.set(holder.slot);
    }
  }
  return answering.count() < k_;
}

void Convoy::search(Time now) { sources_->search(numbers_[first_member().seat_], now); }

// Whether the holders that accept the token and may have a fragment are too few.
bool Convoy::is_denied(Time now) {
  if (std::ranges::none_of(sources_->holders(), &Holder::denies)) return false;
  SlotMask willing;
  for (const Holder& holder : sources_->holders()) {
    const bool is_silent = holder.peer->health(now) == PeerHealth::kSilent;
    if (!holder.denies && holder.has != Sources::Has::kNo && !is_silent) willing.set(holder.slot);
  }
  return willing.count() < k_;
}

bool Convoy::should_report(Time now) {
  if (is_denied(now)) return !reported_at_ || now - *reported_at_ >= kRecheckDenialAfter;
  if (sources_->possible().count() < k_ &&
      sources_->possible(first_member().plan_.is_awaited).count() >= k_) {
    return !reported_at_ || now - *reported_at_ >= flow::kPingPeriod;
  }
  return !reported_at_ && stalled(now) > kRetryHolderAfter &&
         flow_.peers().may_react(static_cast<int>(k_), stalled(now));
}

void Convoy::set_timer(Time now) {
  const Duration interval = flow_.peers().silence_timeout() + stalled(now) / 8;
  timer_ = runtime_.clock.after(std::min(interval, kRetryHolderAfter), [this] { on_timer(); });
}

void Convoy::on_timer() {
  const Time now = runtime_.clock.now();
  set_timer(now);
  is_short(now) ? search(now) : sources_->stop_searching();
  if (first_member().plan_.on_short && should_report(now)) {
    reported_at_ = now;
    for (const Seat& seat : seats_) {
      if (seat.gather && seat.gather->plan_.on_short) seat.gather->plan_.on_short();
    }
  }
  on_news();
}

// Silence alone does not disband it at once, since it would stop each member just the same.
void Convoy::on_news() {
  const auto keep = shared_from_this();
  const Time now = runtime_.clock.now();
  const bool is_possible = sources_->possible(first_member().plan_.is_awaited).count() >= k_;
  if (has_company() && (!is_possible || (has_missed_a_fragment_ && is_short(now)) ||
                        stalled(now) >= kDisbandAfter)) {
    return disband();
  }
  if (is_possible) return flow_.want(ticket_, *this);
  const bool are_denied = sources_->not_denied().count() < k_;
  first_member().end(
      Error{are_denied ? ErrorCode::kLost : ErrorCode::kLostForNow, "too few fragments"});
}

void Convoy::disband() {
  runtime_.counters.add("read.convoys_disbanded");
  if (Gather& run = first_member(); run.plan_.on_block) {
    return run.end(Error{ErrorCode::kUnavailable, "too few holders have the whole run"});
  }
  rows_.clear();
  for (const Seat& seat : seats_) {
    if (!seat.gather) continue;
    seat.gather->searching_since_ = sources_->searching_since();
    seat.gather->go_alone();
  }
}

}  // namespace shardkeep
