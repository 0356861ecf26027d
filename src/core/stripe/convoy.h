// The blocks that travel together: those of one gather, or of several that have met in the flow's
// queue. To the flow and to the holders, a convoy is one block whose fragments are those of its
// blocks, one after another. A large block is a convoy of one.
//
// A convoy of several passes no verdict, because what a holder lacks may be any block's fragment.
// It disbands instead.
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "core/stripe/gather.h"
#include "core/stripe/row.h"

namespace shardkeep {

// Its members own it. It does nothing more once the last has left.
class Convoy final : Flow::Consumer, public std::enable_shared_from_this<Convoy> {
 public:
  explicit Convoy(const Gather& first);

  // It takes members until the flow gives it its first turn, so none waits for company.
  bool is_forming() const { return members_ > 0 && !sources_; }
  bool takes(const Gather& gather) const;
  void add(Gather& gather);
  void remove(size_t seat);
  void move_up_to(wire::Priority priority, Time waiting_since);

 private:
  struct Seat {
    Gather* gather = nullptr;  // Null once it has left.
    ByteSpan into;
    size_t fragment_bytes = 0;
    size_t decoded_bytes = 0;
    uint64_t checksum = 0;  // Of those.
  };

  bool pull() override;
  bool wants_company() const override;
  void depart();
  SlotMask usable_slots(Time now);
  Row& add_row();
  Row& add_row_of(size_t first_seat, size_t offset, std::vector<Row::Part> parts);
  bool is_shared() const { return has_company() && !first_member().plan_.on_block; }
  bool ask_for_piece(Row& row, SlotMask usable, Time now);
  Sources::Holder* best_holder(Row& row, SlotMask covered, Time now);
  void on_late(Row::Piece& piece);
  void on_piece(Row& row, Row::Piece& piece, const wire::Reply& reply);
  void on_decoded(Row& row);

  bool has_company() const { return seats_.size() > 1; }
  Gather& first_member() const;
  bool is_short(Time now);
  void search(Time now);
  Duration stalled(Time now) const { return now - sources_->searching_since().value_or(now); }
  bool is_denied(Time now);
  bool should_report(Time now);
  void set_timer(Time now);
  void on_timer();
  void on_news();
  void disband();

  Runtime& runtime_;
  Flow& flow_;
  const GatherRoute route_;
  const size_t k_;
  Flow::Ticket ticket_;
  std::vector<Seat> seats_;
  std::vector<uint32_t> numbers_;  // Of their records.
  size_t members_ = 0;
  // Where the next row begins, and how much of each slot is left from there.
  size_t next_seat_ = 0;
  size_t next_offset_ = 0;
  size_t left_bytes_ = 0;
  std::optional<Sources> sources_;
  std::list<Row> rows_;  // Begun and not yet whole.
  bool has_missed_a_fragment_ = false;
  std::optional<Time> reported_at_;  // When `on_short` last ran.
  Pending timer_;
};

}  // namespace shardkeep
