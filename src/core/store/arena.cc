#include "core/store/arena.h"

#include <algorithm>
#include <deque>
#include <map>

#include "shardkeep/types.h"

#include "base/check.h"

namespace shardkeep {
namespace {

// These matter only in arenas of less than 2 MiB.
constexpr uint64_t kMinVoteReserveBytes = 4 * kKiB;
constexpr uint64_t kMinTableReserveBytes = kMinVoteReserveBytes + 3 * kKiB;

// A node has one thread, so these bound what it does to make room for one fragment: the holes that
// it looks at, and the bytes that it moves, by the fragment's size and in all.
constexpr int kMostHolesSearched = 8192;
constexpr uint64_t kMostMovedPerByte = 32;
constexpr uint64_t kMostMovedBytes = 64 * kMiB;

uint64_t minus(uint64_t a, uint64_t b) { return a - std::min(a, b); }

uint64_t cell_bytes(uint64_t fragment_size) { return round_up(fragment_size, kFragmentAlignment); }

}  // namespace

// Fragments grow downwards, so `space` counts from `top`.
struct Arena::Fragments {
  struct Pin {
    int owners = 0;
    enum { kReceiveBuffer, kStored, kRemoved } state = kStored;
    Pending until_reused;
  };

  // Turns an offset in the arena into a start in `space`, and back.
  uint64_t mirror(uint64_t at, uint64_t size) const { return top - at - cell_bytes(size); }

  void give_back(Place place) {
    space.give_back(mirror(place.offset(), place.size()), cell_bytes(place.size()));
  }

  void unpin(Place place) {
    const auto pin = pins.find(place.offset());
    if (--pin->second.owners > 0) return;
    if (pin->second.state != Pin::kStored) give_back(place);
    pins.erase(pin);
  }

  // Whether anything is lent within this part of `space`.
  bool has_pins(uint64_t start, uint64_t end) const {
    const auto pin = pins.lower_bound(top - end);
    return pin != pins.end() && pin->first < top - start;
  }

  uint64_t top = 0;
  FreeSpace space;
  std::map<uint64_t, Pin> pins;  // By offset.
};

// The deleter that runs when the last user of a pinned fragment drops it.
struct Arena::Return {
  void operator()(void*) const { fragments->unpin(place); }

  std::shared_ptr<Fragments> fragments;
  Place place;
};

Arena::Arena(ByteSpan memory, Witness& witness, double repair_reserve)
    : memory_(memory),
      witness_(witness),
      shared_bytes_(memory.size() / kFragmentAlignment * kFragmentAlignment - kTableStart),
      table_reserve_bytes_(std::max(memory.size() / 128, kMinTableReserveBytes)),
      repair_reserve_bytes_(
          static_cast<uint64_t>(static_cast<double>(memory.size()) * repair_reserve)),
      fragments_(std::make_shared<Fragments>()) {
  fragments_->top = kTableStart + shared_bytes_;
}

void Arena::recover_entry(Place place) {
  table_.claim(place.offset() - kTableStart, round_up(place.size(), kEntryAlignment));
}

bool Arena::recover_fragment(uint64_t offset, uint64_t size) {
  if (size == 0) return true;
  return size <= kMaxBlockBytes && offset % kFragmentAlignment == 0 &&
         offset >= kTableStart + table_.end() && offset <= minus(fragments_->top, size) &&
         fragments_->space.claim(fragments_->mirror(offset, size), cell_bytes(size));
}

std::optional<Place> Arena::add_entry(const wire::StoredEntry& entry, Purpose purpose) {
  const size_t size = bytes_for(entry);
  const uint64_t rounded = round_up(size, kEntryAlignment);
  if (size > kMaxEntryBytes || table_room(rounded, purpose) < rounded) return std::nullopt;
  const auto start = table_.take(rounded, table_limit(purpose));
  if (!start) return std::nullopt;

  const Place place(kTableStart + *start, size);
  set_table_bytes(memory_, table_.end());
  write_entry(memory_, witness_, place, entry);
  return place;
}

std::optional<wire::StoredEntry> Arena::entry_at(Place place) const {
  return place.empty() ? std::nullopt : read_entry(memory_, place);
}

void Arena::remove_entry(Place place) {
  if (place.empty()) return;
  erase_entry(memory_, witness_, place);
  table_.give_back(place.offset() - kTableStart, round_up(place.size(), kEntryAlignment));
  set_table_bytes(memory_, table_.end());
}

Bytes Arena::receive_buffer(size_t size, Purpose purpose) {
  if (size == 0 || size > kMaxBlockBytes || cell_bytes(size) > free_bytes(purpose)) return {};
  const auto start = fragments_->space.take(cell_bytes(size), fragment_limit(purpose));
  if (!start) return {};

  const Place place(fragments_->mirror(*start, size), size);
  fragments_->pins[place.offset()].state = Fragments::Pin::kReceiveBuffer;
  return lend(place);
}

std::optional<Place> Arena::add_fragment(const Bytes& bytes, Purpose purpose) {
  if (bytes.size() == 0) return Place();
  Bytes cell = bytes;
  if (!is_receive_buffer(bytes)) {
    cell = receive_buffer(bytes.size(), purpose);
    if (cell.size() == 0) return std::nullopt;
    copy_bytes(bytes.span, cell.span);
  }
  const Place place(cell.span.data() - memory_.data(), cell.size());
  fragments_->pins.at(place.offset()).state = Fragments::Pin::kStored;
  return place;
}

Bytes Arena::lend(Place fragment) {
  if (fragment.empty()) return {};
  ++fragments_->pins[fragment.offset()].owners;
  const ByteSpan span = memory_.subspan(fragment.offset(), fragment.size());
  return {span, std::shared_ptr<void>(span.data(), Return{fragments_, fragment})};
}

bool Arena::is_lent(Place fragment) const { return fragments_->pins.contains(fragment.offset()); }

void Arena::remove_fragment(Place fragment, Pending until_reused) {
  if (fragment.empty()) return;
  const auto pin = fragments_->pins.find(fragment.offset());
  if (pin == fragments_->pins.end()) {
    fragments_->give_back(fragment);
  } else {
    check(pin->second.state != Fragments::Pin::kRemoved, "a lent fragment is removed once");
    pin->second.state = Fragments::Pin::kRemoved;
    pin->second.until_reused = std::move(until_reused);
  }
}

std::optional<FreeSpace::Range> Arena::find_stretch(size_t size, Purpose purpose) {
  const uint64_t wanted = cell_bytes(size);
  if (size == 0 || size > kMaxBlockBytes || wanted > free_bytes(purpose)) return std::nullopt;
  const FreeSpace& space = fragments_->space;
  const uint64_t most_moved = std::min(kMostMovedPerByte * wanted, kMostMovedBytes);
  std::deque<FreeSpace::Range> holes;
  uint64_t free = 0;
  int ends_met = 0;
  for (int i = 0; i < kMostHolesSearched && ends_met < 2; ++i) {
    const auto found = space.hole_from(searched_up_to_);
    // What the fragments have not reached yet counts as a last hole.
    const FreeSpace::Range hole =
        found.value_or(FreeSpace::Range{space.end(), fragment_limit(purpose)});
    if (!holes.empty() &&
        (hole.start < holes.back().end || fragments_->has_pins(holes.back().end, hole.start))) {
      holes.clear();
      free = 0;
    }
    searched_up_to_ = found ? hole.end : 0;
    ends_met += found ? 0 : 1;
    if (hole.end <= hole.start) continue;
    holes.push_back(hole);
    free += hole.end - hole.start;
    for (; free >= wanted; holes.pop_front()) {
      const uint64_t first_bytes = holes.front().end - holes.front().start;
      if (free - first_bytes < wanted && hole.end - holes.front().start - free <= most_moved) {
        return FreeSpace::Range{fragments_->top - hole.end, fragments_->top - holes.front().start};
      }
      free -= first_bytes;
    }
  }
  return std::nullopt;
}

std::optional<Place> Arena::copy_fragment(Place fragment, std::optional<uint64_t> below) {
  FreeSpace& space = fragments_->space;
  const uint64_t cell = cell_bytes(fragment.size());
  const auto start =
      below ? fragments_->top - *below : space.take(cell, fragment_limit(Purpose::kRepair));
  if (!start) return std::nullopt;
  if (below) space.take_at(*start, cell);
  const Place copy(fragments_->mirror(*start, fragment.size()), fragment.size());
  copy_bytes(memory_.subspan(fragment.offset(), fragment.size()),
             memory_.subspan(copy.offset(), copy.size()));
  return copy;
}

std::optional<uint64_t> Arena::table_in_the_way(size_t size, Purpose purpose) const {
  const uint64_t wanted = cell_bytes(size);
  if (size == 0 || size > kMaxBlockBytes || wanted > free_bytes(purpose)) return std::nullopt;
  const uint64_t most_end =
      minus(shared_bytes_, fragments_->space.end() + wanted + kept_from_fragments(purpose));
  if (most_end < entry_bytes() || most_end >= table_.end()) return std::nullopt;
  return kTableStart + most_end;
}

// A start that finds both copies keeps one.
bool Arena::move_entry(Place& place) {
  const uint64_t rounded = round_up(place.size(), kEntryAlignment);
  const auto entry = rounded <= table_.largest_hole() ? entry_at(place) : std::nullopt;
  if (!entry || bytes_for(*entry) != place.size()) return false;
  const auto start = table_.take(rounded, 0);
  if (!start) return false;
  const Place copy(kTableStart + *start, place.size());
  write_entry(memory_, witness_, copy, *entry);
  remove_entry(std::exchange(place, copy));
  return true;
}

uint64_t Arena::first_table_hole() const {
  const auto hole = table_.hole_from(0);
  return hole ? kTableStart + hole->start : table_end();
}

uint64_t Arena::lowest_fragment() const { return fragments_->top - fragments_->space.end(); }

uint64_t Arena::largest_fragment_hole() const { return fragments_->space.largest_hole(); }

uint64_t Arena::free_bytes(Purpose purpose) const {
  constexpr uint64_t kUsualEntryBytes = 64;
  constexpr uint64_t kEntriesOfARecordBytes = 256;
  if (table_room(kUsualEntryBytes, purpose) < kEntriesOfARecordBytes) return 0;
  return minus(shared_bytes_, entry_bytes() + fragment_bytes() + kept_from_fragments(purpose));
}

uint64_t Arena::largest_free_bytes(Purpose purpose) const {
  const FreeSpace& space = fragments_->space;
  const uint64_t piece =
      std::max(space.largest_hole(), minus(fragment_limit(purpose), space.end()));
  return std::min(piece, free_bytes(purpose)) / kFragmentAlignment * kFragmentAlignment;
}

uint64_t Arena::fragment_bytes() const { return fragments_->space.used_bytes(); }

size_t Arena::index_bytes() const { return table_.index_bytes() + fragments_->space.index_bytes(); }

bool Arena::is_receive_buffer(const Bytes& bytes) const {
  const auto* lent = std::get_deleter<Return>(bytes.owner);
  return lent && lent->fragments == fragments_ && lent->place.size() == bytes.size() &&
         fragments_->pins.at(lent->place.offset()).state == Fragments::Pin::kReceiveBuffer;
}

// Rolls may take the reserve for repair, and whatever is kept for the table beyond its own reserve.
uint64_t Arena::kept_from_new_data(uint64_t for_the_table) const {
  return std::max(for_the_table + repair_reserve_bytes_,
                  table_reserve_bytes_ + owed_to_rolls_bytes_);
}

// Twice the reserve, so that the table has room for the entries of fragments that fill holes.
// New data also stays out of the reserve for repair, which so remains in one piece.
uint64_t Arena::kept_from_fragments(Purpose purpose) const {
  const uint64_t for_the_table = 2 * table_reserve_bytes_;
  return purpose == Purpose::kNewData ? kept_from_new_data(for_the_table) : for_the_table;
}

uint64_t Arena::fragment_limit(Purpose purpose) const {
  return minus(shared_bytes_, table_.end() + kept_from_fragments(purpose));
}

// Holes that are too small for the entry count as used. Otherwise records would go on taking the
// hole that each vote leaves, and each next vote would extend the table into the reserves.
uint64_t Arena::table_room(uint64_t entry_size, Purpose purpose) const {
  const uint64_t room =
      minus(table_limit(purpose), entry_bytes() + table_.bytes_in_holes_below(entry_size));
  if (purpose != Purpose::kNewData) return room;
  const uint64_t kept = kept_from_new_data(table_reserve_bytes_);
  return std::min(room, minus(shared_bytes_, entry_bytes() + fragment_bytes() + kept));
}

uint64_t Arena::table_limit(Purpose purpose) const {
  const uint64_t below_fragments = shared_bytes_ - fragments_->space.end();
  if (purpose == Purpose::kVote) return below_fragments;
  const uint64_t for_votes = std::max(table_reserve_bytes_ / 4, kMinVoteReserveBytes);
  if (purpose == Purpose::kControl) return minus(below_fragments, for_votes);
  if (purpose == Purpose::kRoll)
    return minus(below_fragments, for_votes + (table_reserve_bytes_ - for_votes) / 3);
  return minus(below_fragments, table_reserve_bytes_);
}

}  // namespace shardkeep
