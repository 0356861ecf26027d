#include "core/disk/disk_store.h"

#include "core/disk/tuning.h"
#include "shardkeep/types.h"
#include "wire/extent.h"

namespace shardkeep::disk {

void DiskStore::Sums::add(const Record& record, int64_t times) {
  add(Sums{1, record.has_fragment ? 1U : 0U, record.file_bytes(), record.index_bytes(),
           record.index_bytes() - record.header_bytes()},
      times);
}

void DiskStore::Sums::add(const Sums& other, int64_t times) {
  records += times * other.records;
  fragments += times * other.fragments;
  file_bytes += times * other.file_bytes;
  index_bytes += times * other.index_bytes;
  inline_bytes += times * other.inline_bytes;
}

RecordInfo DiskStore::Holding::info_of(const std::pair<RecordId, Record>& entry) const {
  const auto& [id, record] = entry;
  if (store->unreadable_.contains({key, id})) return {id, false, 0};
  return {id, record.has_fragment, record.size};
}

std::optional<RecordInfo> DiskStore::Holding::record_from(RecordId id) const {
  const Records& all = store->records_of(key);
  const auto found = all.lower_bound(id);
  return found == all.end() ? std::nullopt : std::optional(info_of(*found));
}

std::optional<RecordInfo> DiskStore::Holding::record_after(RecordId id) const {
  const Records& all = store->records_of(key);
  const auto found = all.upper_bound(id);
  return found == all.end() ? std::nullopt : std::optional(info_of(*found));
}

std::optional<RecordId> DiskStore::Holding::last_record() const {
  if (sums.records == 0) return std::nullopt;
  return records ? records->rbegin()->first : last_in_index;
}

uint64_t DiskStore::Holding::state_bytes() const {
  return kIndexEntryCharge + state.stored_bytes();
}

DiskStore::DiskStore(Runtime runtime, std::unique_ptr<Disk> disk, double repair_reserve)
    : runtime_(runtime),
      repair_reserve_bytes_(
          static_cast<uint64_t>(static_cast<double>(disk->file_bytes()) * repair_reserve)),
      cache_({}, runtime.buffers),
      disk_(std::move(disk)) {}

const HoldingView* DiskStore::find(HoldingKey key) const {
  const auto found = holdings_.find(key);
  return found == holdings_.end() ? nullptr : &found->second;
}

std::optional<HoldingKey> DiskStore::holding_from(HoldingKey key) const {
  const auto found = holdings_.lower_bound(key);
  return found == holdings_.end() ? std::nullopt : std::optional(found->first);
}

bool DiskStore::adopt(HoldingKey key, const wire::StoredHolding& state) {
  if (!holdings_.contains(key)) {
    const bool recovers =
        state.lineage().by_recovery() && sums_.index_weight() < index_limit_of_recoveries();
    if (!recovers && index_room(Purpose::kRoll) == 0) return false;
    add_holding(key, state).created_at = runtime_.clock.now();
    note_change_of_vote(key);
  }
  Holding& holding = holdings_.at(key);
  holding.generation = ++generations_;
  holding.adopted_at = runtime_.clock.now();
  return true;
}

DiskStore::Holding& DiskStore::add_holding(HoldingKey key, const wire::StoredHolding& state) {
  Holding& holding = holdings_[key];
  holding.store = this;
  holding.key = key;
  holding.state = HoldingState(state);
  holding.adopted_at = runtime_.clock.now();
  // The time only serves as a value that no earlier process or holding has had.
  holding.integrity = runtime_.clock.wall_time().count();
  sums_.index_bytes += holding.state_bytes();
  sessions_[state.session()].insert(key);
  return holding;
}

void DiskStore::erase(HoldingKey key) {
  for (auto& [id, record] : records_of(key)) release_record({key, id}, record);
  const Holding& holding = holdings_.at(key);
  sums_.index_bytes -= holding.state_bytes();
  stranded_bytes_ -= holding.stranded_bytes;
  const auto session = sessions_.find(holding.state.session());
  session->second.erase(key);
  if (session->second.empty()) sessions_.erase(session);
  loaded_.erase(holding.place_in_loaded);
  holdings_.erase(key);
  note_change_of_vote(key);
}

// The index has no hard limit, and the reserves leave it room for all votes.
bool DiskStore::set_vote(HoldingKey key, const wire::Vote& vote) {
  Holding& holding = holdings_.at(key);
  // An owner repeats its mark with every read, which must not wait for the disk.
  if (holding.state.is_its_vote(vote)) return true;
  sums_.index_bytes -= holding.state_bytes();
  holding.state.set_vote(vote);
  sums_.index_bytes += holding.state_bytes();
  note_change_of_vote(key);
  return true;
}

Bytes DiskStore::receive_buffer(size_t size, Purpose purpose) {
  const bool fits = pages_for(size) <= file_room(purpose) && index_room(purpose) > 0;
  return size > 0 && size <= kMaxBlockBytes && fits ? take_buffer(size) : Bytes{};
}

Bytes DiskStore::take_buffer(size_t size) {
  Bytes buffer = cache_.allocate(size);
  if (buffer.size() == 0) lacked_buffer_at_ = runtime_.clock.now();
  return buffer;
}

bool DiskStore::lacks_only_buffers() const {
  return lacked_buffer_at_ > runtime_.clock.now() - kBusyAfterLackOfBuffer &&
         free_bytes() >= kMaxBlockBytes;
}

bool DiskStore::put(HoldingKey key, const wire::RecordHeader& header, const Bytes& fragment,
                    uint64_t checksum, Purpose purpose) {
  const FragmentName name{key, id_of(header)};
  if (has_fragment(key, name.record)) return true;
  if (pages_for(fragment.size()) > file_room(purpose)) return false;
  Bytes bytes = fragment;
  if (fragment.size() > 0 && !Cache::is_a_buffer(fragment)) {
    bytes = take_buffer(fragment.size());
    if (bytes.size() == 0) return false;
    copy_bytes(fragment.span, bytes.span);
  }
  if (!put_header(key, header, purpose)) return false;

  Record& record = *find_record(name);
  release_fragment(name, record);  // An unreadable one.
  count(key, record, -1);
  record.has_fragment = true;
  record.size = bytes.size();
  record.checksum = checksum;
  count(key, record, +1);
  note_change_of(name);
  if (bytes.size() == 0) return true;
  reserve_pages(key, bytes.size(), +1);
  keep_in_cache(name, bytes, header);
  unplaced_[name] = std::move(bytes);
  return true;
}

// Bulk fragments go first, then critical parity, and then the critical data that resumes wait for.
void DiskStore::keep_in_cache(const FragmentName& name, const Bytes& bytes,
                              const wire::RecordHeader& header) {
  const bool is_critical = header.block().tier() != wire::RecordHeader::BULK;
  const bool is_data = name.holding.slot * bytes.size() < header.block().size();
  cache_.keep(name, bytes, is_critical ? 1 + static_cast<int>(is_data) : 0);
}

bool DiskStore::put_header(HoldingKey key, const wire::RecordHeader& header, Purpose purpose) {
  Records& records = records_of(key);
  if (records.contains(id_of(header))) return true;
  if (index_room(purpose) == 0) return false;
  count(key, records[id_of(header)] = {.header = header.SerializeAsString()}, +1);
  note_change_of({key, id_of(header)});
  return true;
}

std::optional<wire::RecordHeader> DiskStore::header(HoldingKey key, RecordId id) {
  const Record* record = find_record({key, id});
  if (!record) return std::nullopt;
  wire::RecordHeader header;
  if (header.ParseFromString(record->header) && id_of(header) == id) return header;
  runtime_.counters.add("store.corrupt_headers");
  note_damage(key);
  erase_record(key, id);
  return std::nullopt;
}

bool DiskStore::has_fragment(HoldingKey key, RecordId id) const {
  const std::optional<RecordInfo> record = holdings_.at(key).record_from(id);
  return record && record->id == id && record->has_fragment;
}

void DiskStore::note_damage(HoldingKey key) {
  Holding& holding = holdings_.at(key);
  damaged_.insert(holding.state.session());
  ++holding.integrity;
}

void DiskStore::drop_fragment(HoldingKey key, RecordId id) {
  if (Record* record = find_record({key, id})) release_fragment({key, id}, *record);
}

void DiskStore::erase_records(HoldingKey key, const std::set<RecordId>& ids) {
  if (ids.empty()) return;
  Records& records = records_of(key);
  const auto from = records.lower_bound(*ids.begin());
  const auto is_named = [&](const auto& entry) { return ids.contains(entry.first); };
  for (auto at = from; at != records.end(); ++at) {
    if (is_named(*at)) release_record({key, at->first}, at->second);
  }
  records.erase(std::remove_if(from, records.end(), is_named), records.end());
}

void DiskStore::release_record(const FragmentName& name, Record& record) {
  release_fragment(name, record);
  count(name.holding, record, -1);
  note_change_of(name);
}

void DiskStore::release_fragment(const FragmentName& name, Record& record) {
  if (!record.has_fragment) return;
  if (unplaced_.erase(name) > 0) reserve_pages(name.holding, record.size, -1);
  being_written_.erase(name);
  loads_.erase(name);  // Such a read may find another fragment in its place.
  cache_.erase(name);
  unreadable_.erase(name);
  for (const Range range : record.ranges) released_[name.holding].push_back(range);
  if (record.is_in_index) changes_[bytes_key(name)] = std::nullopt;
  count(name.holding, record, -1);
  record = {.header = std::move(record.header)};
  count(name.holding, record, +1);
  note_change_of(name);
}

// A holding without records is not looked up, because an erased one of the same key may still be in
// the index.
DiskStore::Records& DiskStore::records_of(HoldingKey key) {
  Holding& holding = holdings_.at(key);
  holding.used_at = runtime_.clock.now();
  if (holding.records) {
    loaded_.splice(loaded_.end(), loaded_, holding.place_in_loaded);
    return *holding.records;
  }
  Records& records = holding.records.emplace();
  holding.place_in_loaded = loaded_.insert(loaded_.end(), &holding);
  if (holding.sums.records == 0) return records;
  runtime_.counters.add("disk.holdings_loaded");
  records.reserve(std::min<uint64_t>(holding.sums.records, kMaxExtentRecords));
  Sums found;
  disk_->scan(records_prefix(key), [&](std::string_view entry, std::string_view value) {
    Record record = Record::parse(value);
    if (record.size > disk_->file_bytes()) record = {.header = std::move(record.header)};
    records.emplace_hint(records.end(), record_in(entry), std::move(record));
  });
  for (const auto& [id, record] : records) {
    found.add(record, +1);
    holding.loaded_bytes += record.header_bytes();
  }
  // Release 0.3.0 did not store this sum.
  sums_.inline_bytes +=
      found.inline_bytes - std::exchange(holding.sums.inline_bytes, found.inline_bytes);
  if (found != holding.sums) correct_sums(holding, found);
  loaded_bytes_ += holding.loaded_bytes;
  unload_records_soon();
  return records;
}

// Bad memory can put a false entry behind a good checksum. The records that are there count, and
// repair replaces the others, as it does a damaged header.
void DiskStore::correct_sums(Holding& holding, const Sums& found) {
  runtime_.counters.add("disk.false_entries");
  sums_.add(holding.sums, -1);
  sums_.add(holding.sums = found, +1);
  note_damage(holding.key);
  note_change_of_vote(holding.key);
}

Record* DiskStore::find_record(const FragmentName& name) {
  Records& records = records_of(name.holding);
  const auto found = records.find(name.record);
  return found == records.end() ? nullptr : &found->second;
}

void DiskStore::count(HoldingKey key, const Record& record, int64_t times) {
  Holding& holding = holdings_.at(key);
  holding.sums.add(record, times);
  sums_.add(record, times);
  holding.loaded_bytes += times * record.header_bytes();
  loaded_bytes_ += times * record.header_bytes();
}

bool DiskStore::set_anchor(const wire::CatalogAnchor& anchor) {
  // A newer landmark alone is worth no commit. It goes with the first write that it protects.
  *label_.mutable_anchor()->mutable_newest_landmark() = anchor.newest_landmark();
  if (label_.anchor().SerializeAsString() != anchor.SerializeAsString()) note_change();
  *label_.mutable_anchor() = anchor;
  return true;
}

wire::MemoryUse DiskStore::memory_use() const {
  constexpr size_t kHeapOfAHoldingBytes = 1024;
  constexpr size_t kHeapOfAnEntryBytes = 200;  // In the cache or the free map.
  wire::MemoryUse use;
  use.set_capacity_bytes(disk_->file_bytes() + disk_->index_bytes());
  use.set_free_bytes(free_bytes());
  use.set_fragment_bytes(sums_.file_bytes + stranded_bytes_);
  // After recoveries, the index may want more pages than the file has left.
  const uint64_t loan = std::min(needed_loan(), lent_.free_bytes() + free_map_.free_bytes());
  use.set_header_bytes(std::min(sums_.index_bytes, index_share(Purpose::kNewData)) + loan);
  use.set_index_bytes(kHeapOfAHoldingBytes * holdings_.size() + 2 * loaded_bytes_ +
                      kHeapOfAnEntryBytes * (cache_.fragments() + free_map_.ranges().size()));
  use.set_fragments(sums_.fragments);
  use.set_headers(sums_.records);
  use.set_holdings(holdings_.size());
  use.set_cache_capacity_bytes(kDiskPageBytes + cache_.capacity_bytes());
  use.set_cached_bytes(cache_.used_bytes());
  use.set_uncommitted_bytes(unplaced_bytes_ + bytes_being_written_);
  return use;
}

}  // namespace shardkeep::disk
