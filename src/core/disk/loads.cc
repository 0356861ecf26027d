// Reading fragments from the disk. Each is verified as it arrives, and dropped if it is damaged.
// One that the disk fails to read is kept.
#include "base/check.h"
#include "coding/checksum.h"
#include "core/disk/disk_store.h"
#include "core/disk/tuning.h"

namespace shardkeep::disk {
namespace {

uint64_t checksum_of(const FragmentName& name, const Bytes& bytes) {
  return fragment_checksum(name.holding.extent, static_cast<int>(name.holding.slot), name.record,
                           bytes.span);
}

}  // namespace

struct DiskStore::Load {
  Fragments fragments;                 // Once it has ended, only those that are intact.
  std::set<Lane> lanes;                // The most urgent comes first.
  std::vector<DiskPiece> pieces = {};  // Until it begins.
  uint64_t bytes = 0;
  std::vector<FragmentName> unreadable = {};
  std::vector<std::function<void(const Load&)>> waiters = {};
};

void DiskStore::visit(Visit& visit, const std::function<void()>& work) {
  Visit* const outer = std::exchange(visit_, &visit);
  work();
  visit_ = outer;
}

const Bytes* DiskStore::find_uncommitted(const FragmentName& name) const {
  for (const Fragments* some : {&unplaced_, &being_written_}) {
    if (const auto found = some->find(name); found != some->end()) return &found->second;
  }
  return nullptr;
}

std::optional<Bytes> DiskStore::fragment(HoldingKey key, RecordId id) {
  const FragmentName name{key, id};
  if (const Bytes* cached = cache_.use(name)) return *cached;
  const Record* record = find_record(name);
  if (!record || !record->has_fragment) return std::nullopt;
  if (record->size == 0) return Bytes{};
  if (const Bytes* uncommitted = find_uncommitted(name)) return *uncommitted;
  if (visit_ && visit_->loaded.contains(name)) return visit_->loaded.at(name);
  if (visit_ && !visit_->unreadable.contains(name)) visit_->missed.insert(name);
  return std::nullopt;
}

bool DiskStore::verify(HoldingKey key, RecordId id) {
  const FragmentName name{key, id};
  const Record* record = find_record(name);
  if (!record || !record->has_fragment) return false;
  if (record->size == 0 || (visit_ && visit_->loaded.contains(name))) return true;
  if (const Bytes* uncommitted = find_uncommitted(name)) return passes_or_goes(name, *uncommitted);
  if (visit_) {
    if (visit_->unreadable.contains(name)) return false;
    visit_->missed.insert(name);
    return true;
  }
  const Bytes* cached = cache_.find(name);
  if (cached && checksum_of(name, *cached) != record->checksum) cache_.erase(name);
  load_in_background(name);
  return !unreadable_.contains(name);
}

void DiskStore::load_in_background(const FragmentName& name) {
  if (loads_.contains(name) || bytes_to_read_ >= kMaxBytesBeforeScrub) return;
  queue_load({{name, runtime_.buffers.take(find_record(name)->size)}}, Lane::kScrub);
}

void DiskStore::note_unreadable(const FragmentName& name) {
  read_failed_at_ = runtime_.clock.now();
  if (!unreadable_.insert(name).second) return;
  runtime_.counters.add("disk.unreadable_fragments");
  note_damage(name.holding);
  if (unreadable_.size() == 1) try_unreadable_after(name, kUnreadableRetryPause);
}

void DiskStore::add_unreadable(HoldingKey key, uint32_t from, wire::Listing& page) const {
  const FragmentName end{key, {page.has_next() ? page.next() : UINT32_MAX}};
  for (auto at = unreadable_.lower_bound({key, {from}}); at != unreadable_.end() && *at < end; ++at)
    page.add_unreadable(at->record.number);
}

// One at a time and in turn, so that a bad sector holds up neither the others nor its neighbours.
void DiskStore::try_unreadable_after(FragmentName last, Duration pause) {
  next_try_ = runtime_.clock.after(pause, [this, last] {
    if (unreadable_.empty()) return;
    const auto later = unreadable_.upper_bound(last);
    const FragmentName name = later == unreadable_.end() ? *unreadable_.begin() : *later;
    load_in_background(name);
    try_unreadable_after(name, kUnreadableRetryPause);
  });
}

bool DiskStore::passes_or_goes(const FragmentName& name, const Bytes& bytes) {
  if (checksum_of(name, bytes) == find_record(name)->checksum) return true;
  runtime_.counters.add("store.corrupt_fragments");
  note_damage(name.holding);
  drop_fragment(name.holding, name.record);
  return false;
}

// Large fragments are read side by side. Small ones go together, since they are often neighbours.
void DiskStore::load(const std::shared_ptr<Visit>& visit, std::function<void(bool)> done) {
  const std::set<FragmentName> missed = std::exchange(visit->missed, {});
  Fragments small;
  for (const FragmentName& name : missed) {
    const Record* record = find_record(name);
    if (loads_.contains(name) || !record || !record->has_fragment) continue;
    Bytes buffer = cache_.allocate(record->size);
    if (buffer.size() == 0) return done(false);
    if (buffer.size() < kSharesPagesBelowBytes) {
      small[name] = std::move(buffer);
    } else {
      queue_load({{name, std::move(buffer)}}, visit->lane);
    }
  }
  if (!small.empty()) queue_load(std::move(small), visit->lane);

  std::set<Load*> awaited;
  for (const FragmentName& name : missed) {
    const auto found = loads_.find(name);
    if (found == loads_.end()) continue;
    Load& load = **awaited.insert(found->second.get()).first;
    if (load.lanes.insert(visit->lane).second && !load.pieces.empty())
      queued_loads_.push(visit->lane, found->second);
  }
  if (awaited.empty()) return done(true);
  const auto wait =
      std::make_shared<std::pair<size_t, decltype(done)>>(awaited.size(), std::move(done));
  for (Load* load : awaited) {
    load->waiters.emplace_back([visit, wait](const Load& ended) {
      visit->loaded.insert(ended.fragments.begin(), ended.fragments.end());
      visit->unreadable.insert(ended.unreadable.begin(), ended.unreadable.end());
      if (--wait->first == 0) wait->second(true);
    });
  }
}

std::vector<DiskPiece> DiskStore::pieces_of(const Fragments& buffers) {
  std::vector<DiskPiece> pieces;
  for (const auto& [name, buffer] : buffers) {
    const Record& record = *find_record(name);
    check(record.is_in_index || !record.ranges.empty(), "only a committed fragment is read");
    if (record.is_in_index) pieces.push_back({0, buffer, bytes_key(name)});
    size_t offset = 0;
    for (const auto [start, end] : record.ranges) {
      pieces.push_back(
          {start, buffer.slice(offset, std::min(end - start, buffer.size() - offset))});
      offset += pieces.back().bytes.size();
    }
    runtime_.counters.add("disk.read_bytes", buffer.size());
  }
  return pieces;
}

void DiskStore::queue_load(Fragments buffers, Lane lane) {
  const auto load = std::make_shared<Load>(Load{std::move(buffers), {lane}});
  load->pieces = pieces_of(load->fragments);
  for (const auto& [name, buffer] : load->fragments) {
    loads_[name] = load;
    load->bytes += buffer.size();
    if (Cache::is_a_buffer(buffer)) runtime_.counters.add("disk.cache_misses");
  }
  bytes_to_read_ += load->bytes;
  queued_loads_.push(lane, load);
  begin_loads();
}

void DiskStore::begin_loads() {
  const Time now = runtime_.clock.now();
  const size_t most_bytes = now - commit_began_at_ < kCommitsExpectedFor
                                ? kReadingBesideCommitsBytes
                                : kReadingAloneBytes;
  while (!queued_loads_.empty() && bytes_being_read_ < most_bytes) {
    const std::shared_ptr<Load> load = queued_loads_.pop([](const std::shared_ptr<Load>& next) {
      return next->pieces.empty() ? 0 : std::max<uint64_t>(next->bytes, kLeastBytesOfARead);
    });
    if (load->pieces.empty()) continue;
    bytes_being_read_ += load->bytes;
    const auto began = loads_began_at_.insert(now);
    disk_->read(std::exchange(load->pieces, {}), [this, load, began](bool has_read_all) {
      loads_began_at_.erase(began);
      bytes_being_read_ -= load->bytes;
      bytes_to_read_ -= load->bytes;
      begin_loads();
      end_load(*load, has_read_all);
    });
  }
}

void DiskStore::end_load(Load& load, bool has_read_all) {
  std::erase_if(load.fragments, [&](const auto& fragment) {
    const auto& [name, bytes] = fragment;
    const auto wanted = loads_.find(name);
    if (wanted == loads_.end() || wanted->second.get() != &load) return true;
    loads_.erase(wanted);
    if (!has_read_all) {  // Even right bytes prove nothing, as the buffer may have had them before.
      note_unreadable(name);
      load.unreadable.push_back(name);
      return true;
    }
    if (unreadable_.erase(name) > 0) {
      note_damage(name.holding);  // Its steward must look again.
      try_unreadable_after(name, {});
      if (unreadable_.empty()) read_failed_at_ = Time::min();
    }
    if (!passes_or_goes(name, bytes)) return true;
    if (!Cache::is_a_buffer(bytes)) return false;  // It is the scrubber's.
    if (*load.lanes.begin() > Lane::kWorking) {
      cache_.keep_in_passing(name, bytes);
    } else if (const auto known = header(name.holding, name.record)) {
      keep_in_cache(name, bytes, *known);
    }
    return false;
  });
  for (const auto& waiter : std::exchange(load.waiters, {})) waiter(load);
  load.fragments.clear();
}

}  // namespace shardkeep::disk
