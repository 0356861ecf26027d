// How much a disk still takes. The index has a share of its own, and beyond that borrows free pages
// of the file. So the two fill up together, whatever the size of the blocks, and one figure serves
// for placement, eviction and quotas.
#include "core/disk/disk_store.h"
#include "core/disk/tuning.h"
#include "core/store/charge.h"

namespace shardkeep::disk {
namespace {

static_assert(kInIndexBelowBytes * kLentBytesPerIndexByte <= kDiskPageBytes,
              "the page that is reserved for small fragments pays for them in the index too");

uint64_t minus(uint64_t a, uint64_t b) { return a - std::min(a, b); }

}  // namespace

// One commit may write every header and state again, as a truncation does. They are then in the
// index three times: as they were, in its log, and in a new table. A fragment is written only once.
uint64_t DiskStore::Sums::index_weight() const {
  return index_bytes + minus(index_bytes, inline_bytes) / kLentBytesPerIndexByte;
}

// With what `charge_for` adds, a quota pays for each entry as if the index had to borrow for it.
HoldingView::Usage DiskStore::Holding::usage() const {
  Sums with_state = sums;
  with_state.index_bytes += state_bytes();
  const uint64_t in_index = with_state.index_weight();
  const uint64_t added = kHoldingChargeBytes + kRecordChargeBytes * sums.records;
  return {sums.records, sums.file_bytes + stranded_bytes +
                            std::max(in_index, minus(kLentBytesPerIndexByte * in_index, added))};
}

void DiskStore::reserve_pages(HoldingKey key, size_t size, int64_t times) {
  unplaced_bytes_ += times * pages_for(size);
  if (size >= kSharesPagesBelowBytes) {
    reserved_bytes_ += times * pages_for(size);
    return;
  }
  uint64_t& together = bytes_to_share_pages_[key];
  reserved_bytes_ -= pages_for(together);
  together += times * size;
  reserved_bytes_ += pages_for(together);
}

uint64_t DiskStore::kept_from(Purpose purpose) const {
  return reserved_bytes_ + (purpose == Purpose::kNewData ? repair_reserve_bytes_ : 0);
}

uint64_t DiskStore::file_room(Purpose purpose) const {
  const uint64_t owed = minus(needed_loan(), lent_.free_bytes());
  return minus(free_map_.free_bytes(), kept_from(purpose) + owed) / kDiskPageBytes * kDiskPageBytes;
}

// Each purpose has a sixteenth more than the one before it, and votes have it all (R12).
uint64_t DiskStore::index_share(Purpose purpose) const {
  const int sixteenths = 16 - (static_cast<int>(Purpose::kVote) - static_cast<int>(purpose));
  return disk_->index_bytes() / 16 * sixteenths;
}

// Truncations come even after recoveries, since they are the way out of a full disk.
uint64_t DiskStore::index_room(Purpose purpose) const {
  if (purpose > Purpose::kRoll)
    return minus(index_limit_of_recoveries() + disk_->index_bytes() / 16, sums_.index_weight());
  const uint64_t loan = lent_.free_bytes() + minus(free_map_.free_bytes(), kept_from(purpose));
  return minus(index_share(purpose) + loan / kLentBytesPerIndexByte, sums_.index_weight());
}

// After a rollback of etcd every session needs a new slot, however full the index was.
uint64_t DiskStore::index_limit_of_recoveries() const {
  const uint64_t loan = lent_.free_bytes() + free_map_.free_bytes();
  return 2 * (disk_->index_bytes() + loan / kLentBytesPerIndexByte);
}

// What the index is giving back counts already, or eviction would go on until it has.
uint64_t DiskStore::free_bytes() const {
  const uint64_t coming = shrinking_to_ ? minus(lent_.free_bytes(), needed_loan()) : 0;
  return file_room(Purpose::kNewData) + coming;
}

uint64_t DiskStore::needed_loan() const {
  return kLentBytesPerIndexByte * minus(sums_.index_weight(), index_share(Purpose::kNewData));
}

uint64_t DiskStore::loan_step() const {
  return pages_for(std::min(disk_->index_bytes() / kLoanStepOneIn, kLargestLoanStepBytes));
}

// All fragments of a page are of one holding, which pays for all of it until the last has gone.
void DiskStore::free_released_ranges() {
  bool is_map_false = false;
  for (const auto& [key, ranges] : std::exchange(released_, {})) {
    const uint64_t free_before = free_map_.free_bytes();
    uint64_t released = 0;
    for (const Range range : ranges) {
      is_map_false |= !is_in_the_file(range) || !free_map_.give_back(range);
      released += range.end - range.start;
    }
    const auto found = holdings_.find(key);
    if (found == holdings_.end()) continue;
    uint64_t& stranded = found->second.stranded_bytes;
    stranded_bytes_ -= stranded;
    stranded = minus(stranded + released, free_map_.free_bytes() - free_before);
    stranded_bytes_ += stranded;
  }
  if (!is_map_false) return;
  redraw_free_map();
  lend_to_index();
}

void DiskStore::lend_to_index() {
  loan_of_commit_ = round_up(needed_loan(), loan_step());
  if (shrinking_to_) shrinking_to_ = std::max(*shrinking_to_, loan_of_commit_);
  const uint64_t lacking = minus(loan_of_commit_, lent_.free_bytes());
  for (const Range range : free_map_.take(std::min(lacking, free_map_.free_bytes()))) {
    lent_.give_back(range);
    disk_->lend(range.start, range.end - range.start);
  }
}

// One step is left, so that an index that wavers does not trade pages with every commit.
void DiskStore::take_back_from_index() {
  const uint64_t spare =
      sums_.index_weight() > index_share(Purpose::kNewData) / 2 ? loan_step() : 0;
  if (shrinking_to_ || lent_.free_bytes() <= loan_of_commit_ + spare) return;
  shrinking_to_ = loan_of_commit_;
  disk_->shrink_index(loan_of_commit_, [this] {
    const uint64_t kept = std::max(*std::exchange(shrinking_to_, {}), pages_for(needed_loan()));
    for (const Range range : lent_.take(minus(lent_.free_bytes(), kept))) {
      free_map_.give_back(range);
      disk_->take_back(range.start, range.end - range.start);
    }
    note_change();
  });
}

}  // namespace shardkeep::disk
