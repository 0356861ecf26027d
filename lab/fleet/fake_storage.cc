#include "lab/fleet/fake_storage.h"

#include "base/check.h"
#include "coding/checksum.h"
#include "wire/extent.h"

namespace shardkeep::fleet {

using State = FakeRecord::State;

namespace {

// Extent ids are random, so two never lie this close.
uint64_t digest_of(HoldingKey key) { return raw(key.extent) + key.slot; }

std::optional<RecordInfo> info_of(const Records::Cursor& at) {
  if (!at) return std::nullopt;
  return RecordInfo{at->first, at->second.has_fragment(), at->second.fragment.size()};
}

}  // namespace

std::optional<RecordInfo> FakeHolding::record_from(RecordId id) const {
  return info_of(records.lower_bound(id));
}

std::optional<RecordInfo> FakeHolding::record_after(RecordId id) const {
  return info_of(records.upper_bound(id));
}

std::optional<RecordId> FakeHolding::last_record() const {
  const Records::Cursor last = records.last();
  return last ? std::optional(last->first) : std::nullopt;
}

HoldingView::Usage FakeHolding::usage() const {
  Usage usage;
  for (auto at = record_from({}); at; at = record_after(at->id)) {
    ++usage.records;
    usage.bytes += at->fragment_bytes;
  }
  return usage;
}

void Memory::preload(HoldingKey key, const wire::StoredHolding& state,
                     const PreloadedExtent& extent, Time now) {
  FakeHolding& holding = holdings[key];
  holding.state = HoldingState(state);
  holding.adopted_at = now;
  const Records& records = holding.records = {extent, key.slot};
  sessions[state.session()].insert(key);
  for (auto at = records.begin(); at; at = records.upper_bound(at->first)) count(at->second, 1);
}

void Memory::count(const FakeRecord& record, int64_t times) {
  if (record.state != State::kErased) headers += times;
  if (!record.has_fragment()) return;
  fragments += times;
  fragment_bytes += times * round_up(record.fragment.size(), kFragmentAlignment);
}

FakeStorage::FakeStorage(Runtime runtime, Memory& memory, double repair_reserve)
    : runtime_(runtime), memory_(memory), repair_reserve_(repair_reserve) {
  for (auto& [key, holding] : memory.holdings) {
    holding.generation = holding.stamp = 0;
    holding.created_at = Time::min();
    holding.adopted_at = runtime.clock.now();
  }
}

std::optional<HoldingKey> FakeStorage::holding_from(HoldingKey key) const {
  const auto found = memory_.holdings.lower_bound(key);
  return found == memory_.holdings.end() ? std::nullopt : std::optional(found->first);
}

const FakeHolding* FakeStorage::find(HoldingKey key) const {
  if (const auto known = lookup_cache_.find(digest_of(key)); known != lookup_cache_.end())
    return known->second;
  const auto found = memory_.holdings.find(key);
  return found == memory_.holdings.end() ? nullptr : lookup_cache_[digest_of(key)] = &found->second;
}

FakeHolding& FakeStorage::holding(HoldingKey key) const {
  const FakeHolding* found = find(key);
  check(found != nullptr, "the holding exists");
  return const_cast<FakeHolding&>(*found);
}

bool FakeStorage::adopt(HoldingKey key, const wire::StoredHolding& state) {
  const auto [entry, is_new] = memory_.holdings.try_emplace(key);
  FakeHolding& adopted = entry->second;
  if (is_new) adopted.state = HoldingState(state);
  if (is_new) adopted.created_at = runtime_.clock.now();
  adopted.generation = ++generations_;
  adopted.adopted_at = runtime_.clock.now();
  memory_.sessions[adopted.state.session()].insert(key);
  return true;
}

void FakeStorage::erase(HoldingKey key) {
  const Records& records = holding(key).records;
  for (auto at = records.begin(); at; at = records.upper_bound(at->first)) {
    memory_.count(at->second, -1);
  }
  const auto session = memory_.sessions.find(holding(key).state.session());
  session->second.erase(key);
  if (session->second.empty()) memory_.sessions.erase(session);
  memory_.holdings.erase(key);
  lookup_cache_.erase(digest_of(key));
}

bool FakeStorage::set_vote(HoldingKey key, const wire::Vote& vote) {
  holding(key).state.set_vote(vote);
  return true;
}

Bytes FakeStorage::receive_buffer(size_t size, Purpose purpose) {
  return size == 0 || size > free_bytes(purpose) ? Bytes{} : runtime_.buffers.take(size);
}

bool FakeStorage::put(HoldingKey key, const wire::RecordHeader& header, const Bytes& fragment,
                      uint64_t /*checksum*/, Purpose purpose) {
  if (has_fragment(key, id_of(header))) return true;
  if (fragment.size() > free_bytes(purpose)) return false;
  FakeRecord record = FakeRecord::of(header);
  record.fragment = {static_cast<uint32_t>(fragment.size())};
  record.state = State::kHeld;
  replace(key, id_of(header), record);
  keep_if_unusual(key, header);
  return true;
}

bool FakeStorage::put_header(HoldingKey key, const wire::RecordHeader& header,
                             Purpose /*purpose*/) {
  if (!holding(key).records.find(id_of(header))) {
    replace(key, id_of(header), FakeRecord::of(header));
    keep_if_unusual(key, header);
  }
  return true;
}

std::optional<wire::RecordHeader> FakeStorage::header(HoldingKey key, RecordId id) {
  const auto record = holding(key).records.find(id);
  if (!record) return std::nullopt;
  const auto& whole_headers = holding(key).whole_headers;
  const auto whole = whole_headers.find(id);
  return whole == whole_headers.end() ? record->header(id) : whole->second;
}

bool FakeStorage::has_fragment(HoldingKey key, RecordId id) const {
  const auto record = holding(key).records.find(id);
  return record && record->has_fragment();
}

std::optional<Bytes> FakeStorage::fragment(HoldingKey key, RecordId id) {
  const auto record = holding(key).records.find(id);
  if (!record || !record->has_fragment()) return std::nullopt;
  return runtime_.buffers.take(record->fragment.size());
}

bool FakeStorage::verify(HoldingKey key, RecordId id) {
  const auto bytes = fragment(key, id);
  if (!bytes) return false;
  checksum(bytes->span);  // For its cost.
  if (holding(key).records.at(id).state == State::kHeld) return true;
  runtime_.counters.add("store.corrupt_fragments");
  damaged_.insert(holding(key).state.session());
  drop_fragment(key, id);
  return false;
}

void FakeStorage::drop_fragment(HoldingKey key, RecordId id) {
  auto record = holding(key).records.find(id);
  if (!record) return;
  record->state = State::kHeaderOnly;
  record->fragment = {};
  replace(key, id, *record);
}

void FakeStorage::erase_record(HoldingKey key, RecordId id) {
  if (holding(key).records.find(id)) replace(key, id, {.state = State::kErased});
  holding(key).whole_headers.erase(id);
}

// Sizes are compared, and not fields, so that a field added to the header later is kept as well.
void FakeStorage::keep_if_unusual(HoldingKey key, const wire::RecordHeader& header) {
  if (FakeRecord::of(header).header(id_of(header)).ByteSizeLong() == header.ByteSizeLong()) return;
  holding(key).whole_headers.try_emplace(id_of(header), header);
}

void FakeStorage::replace(HoldingKey key, RecordId id, FakeRecord record) {
  Records& records = holding(key).records;
  if (const auto old = records.find(id)) memory_.count(*old, -1);
  memory_.count(record, 1);
  records.set(id, record);
}

uint64_t FakeStorage::free_bytes(Purpose purpose) const {
  const double reserve = 1.0 / 64 + (purpose == Purpose::kNewData ? repair_reserve_ : 0);
  const auto room = static_cast<uint64_t>((1 - reserve) * memory_.capacity_bytes);
  return room - std::min(room, memory_.fragment_bytes + memory_.header_bytes());
}

wire::MemoryUse FakeStorage::memory_use() const {
  wire::MemoryUse use;
  use.set_capacity_bytes(memory_.capacity_bytes);
  use.set_free_bytes(free_bytes());
  use.set_fragment_bytes(memory_.fragment_bytes);
  use.set_header_bytes(memory_.header_bytes());
  use.set_index_bytes(memory_.index_bytes());
  use.set_fragments(memory_.fragments);
  use.set_headers(memory_.headers);
  use.set_holdings(memory_.holdings.size());
  return use;
}

}  // namespace shardkeep::fleet
