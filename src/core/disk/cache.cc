#include "core/disk/cache.h"

#include "core/disk/disk.h"
#include "core/disk/tuning.h"

namespace shardkeep::disk {

struct Cache::Space {
  FreeSpace cells;
  uint64_t heap_bytes = 0;
};

// The deleter of a buffer.
struct Cache::Return {
  void operator()(void*) const {
    if (on_heap) {
      space->heap_bytes -= cell_bytes;
    } else {
      space->cells.give_back(start, cell_bytes);
    }
  }

  std::shared_ptr<Space> space;
  size_t size = 0;
  uint64_t cell_bytes = 0;
  uint64_t start = 0;
  std::shared_ptr<void> on_heap = {};
};

Cache::Cache(ByteSpan memory, BufferPool& heap)
    : memory_(memory), heap_(&heap), space_(std::make_shared<Space>()) {}

// A large buffer begins at a page, so that the disk can use it without a copy.
Bytes Cache::allocate(size_t size) {
  const size_t alignment = size < kSharesPagesBelowBytes ? kCacheCellBytes : kDiskPageBytes;
  const uint64_t cell_bytes = round_up(size, kCacheCellBytes) + alignment - kCacheCellBytes;
  if (const std::optional<uint64_t> start = make_room(cell_bytes)) {
    const ByteSpan span = memory_.subspan(round_up(*start, alignment), size);
    return {span, std::shared_ptr<void>(span.data(), Return{space_, size, cell_bytes, *start})};
  }
  if (space_->heap_bytes + cell_bytes > kMaxCacheOverflowBytes) return {};
  space_->heap_bytes += cell_bytes;
  const auto [span, owner] = heap_->take(size);
  return {span, std::shared_ptr<void>(span.data(), Return{space_, size, cell_bytes, 0, owner})};
}

bool Cache::is_a_buffer(const Bytes& bytes) {
  const auto* buffer = std::get_deleter<Return>(bytes.owner);
  return buffer && buffer->size == bytes.size();
}

// The hand goes by address, so the holes that it leaves add up to a large one.
std::optional<uint64_t> Cache::make_room(uint64_t cell_bytes) {
  if (cell_bytes > memory_.size() / 2) return std::nullopt;
  const size_t most_steps = by_start_.size() + kMostCachedSpared;
  std::optional<uint64_t> start = space_->cells.take(cell_bytes, memory_.size());
  while (!start && passing_bytes_ > memory_.size() / kPassingCachedOneIn) {
    erase(FragmentName(passing_.begin()->second));
    start = space_->cells.take(cell_bytes, memory_.size());
  }
  for (size_t step = 0; !start && !by_start_.empty() && step < most_steps; ++step) {
    auto next = by_start_.lower_bound(hand_);
    if (next == by_start_.end()) next = by_start_.begin();
    hand_ = next->first + 1;
    Entry& entry = next->second->second;
    if (entry.bytes.owner.use_count() > 1) continue;
    if (step < kMostCachedSpared && entry.rounds_left-- > 0) continue;
    erase(FragmentName(next->second->first));
    start = space_->cells.take(cell_bytes, memory_.size());
  }
  return start;
}

void Cache::keep(const FragmentName& name, const Bytes& buffer, int worth) {
  erase(name);
  const Return& cell = *std::get_deleter<Return>(buffer.owner);
  if (cell.on_heap) return;
  by_start_[cell.start] = entries_.emplace(name, Entry{buffer, cell.start, worth, worth}).first;
}

void Cache::keep_in_passing(const FragmentName& name, const Bytes& buffer) {
  if (const auto known = entries_.find(name); known != entries_.end() && known->second.turn == 0) {
    return keep(name, buffer, known->second.worth);
  }
  keep(name, buffer, 0);
  const auto kept = entries_.find(name);
  if (kept == entries_.end()) return;
  kept->second.turn = ++turns_;
  passing_[turns_] = name;
  passing_bytes_ += round_up(buffer.size(), kCacheCellBytes);
}

const Bytes* Cache::use(const FragmentName& name) {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return nullptr;
  found->second.rounds_left = found->second.worth + 1;
  return &found->second.bytes;
}

const Bytes* Cache::find(const FragmentName& name) const {
  const auto found = entries_.find(name);
  return found == entries_.end() ? nullptr : &found->second.bytes;
}

void Cache::erase(const FragmentName& name) {
  const auto erased = entries_.extract(name);
  if (!erased) return;
  const Entry& entry = erased.mapped();
  by_start_.erase(entry.start);
  if (passing_.erase(entry.turn) > 0)
    passing_bytes_ -= round_up(entry.bytes.size(), kCacheCellBytes);
}

uint64_t Cache::used_bytes() const { return space_->cells.used_bytes(); }

}  // namespace shardkeep::disk
