#include "core/paxos/kept_records.h"

#include <algorithm>

#include "core/paxos/mark.h"
#include "core/paxos/snapshots.h"
#include "shardkeep/types.h"

namespace shardkeep {
namespace {

void set_below(std::vector<bool>& bits, uint32_t end) {
  bits.resize(std::max<size_t>(bits.size(), end));
  std::fill_n(bits.begin(), end, true);
}

bool take(std::vector<bool>& bits, uint32_t index) {
  const bool was_set = index < bits.size() && bits[index];
  if (was_set) bits[index] = false;
  return was_set;
}

}  // namespace

KeptRecords::KeptRecords(const wire::Forkable& forkable, const wire::Moment& own) {
  // A later snapshot has only blocks that are the caller's own, or newer.
  bool has_a_later_one = false;
  for (const wire::Snapshot& snapshot : forkable.snapshots()) {
    precedes(own, snapshot.at()) ? void(has_a_later_one = true)
                                 : unplaced_.push_back({snapshot.at(), true});
  }
  // No snapshot follows a retirement, so the horizon is then at the end.
  const bool has_ended = forkable.retired() && !forkable.spares();
  has_only_snapshots_ = has_ended && !has_a_later_one;
  horizon_ = {own.position(), length_of(own.mark()), has_only_snapshots_ ? 0 : own.mark().blocks()};
  ahead_.push_back(horizon_);
  if (!has_ended && !precedes(own, forkable.horizon())) {
    unplaced_.push_back({forkable.horizon(), false});
    if (forkable.horizon().position() < own.position())
      horizon_ = {forkable.horizon().position() + 1};
  }
  std::ranges::stable_sort(unplaced_, {}, [](const Unplaced& one) { return one.at.position(); });
}

void KeptRecords::enter(uint64_t position, const IsInLog& is_in_log) {
  position_ = position;
  for (; !unplaced_.empty() && unplaced_.back().at.position() >= position; unplaced_.pop_back()) {
    const wire::Moment& at = unplaced_.back().at;
    place(unplaced_.back(),
          length_of(at.mark()) == 0 || (at.position() == position && is_in_log(at.mark())));
  }
  std::ranges::sort(ahead_, {}, &Point::place);
}

// The mark of a tail that a power cut has lost is no place in this log. All that it can have in
// common with the log is kept.
void KeptRecords::place(const Unplaced& moment, bool fits) {
  const wire::Moment& at = moment.at;
  const Point point =
      fits ? Point{at.position(), length_of(at.mark()), at.mark().blocks(), moment.is_a_snapshot}
           : Point{at.position(), 0, kMaxBlocks};
  if (!point.is_a_snapshot && point.place() < horizon_.place()) horizon_ = point;
  ahead_.push_back(point);
}

void KeptRecords::pass_points_after(uint32_t number) {
  for (; !ahead_.empty() && std::pair(position_, number) < ahead_.back().place(); ahead_.pop_back())
    set_below(ahead_.back().is_a_snapshot ? in_snapshot_ : wanted_, ahead_.back().blocks);
}

KeptRecords::Fate KeptRecords::fate_of(const wire::RecordHeader& header) {
  pass_points_after(header.number());
  if (!header.has_block()) return Fate::kDead;
  const bool is_wanted = take(wanted_, header.block().index());
  if (take(in_snapshot_, header.block().index())) return Fate::kInSnapshot;
  return is_wanted || std::pair(position_, header.number()) >= horizon_.place() ? Fate::kKept
                                                                                : Fate::kDead;
}

bool KeptRecords::may_hide_a_snapshots_block(uint32_t number, uint32_t lowest) {
  pass_points_after(number);
  const auto from = static_cast<ptrdiff_t>(std::min<size_t>(lowest, in_snapshot_.size()));
  return std::find(in_snapshot_.begin() + from, in_snapshot_.end(), true) != in_snapshot_.end();
}

}  // namespace shardkeep
