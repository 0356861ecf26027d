#include "store/store.h"

#include "base/check.h"
#include "coding/checksum.h"
#include "wire/extent.h"

namespace shardkeep {

using fleet::HeldRecord;
using State = HeldRecord::State;

namespace {

// Extent ids are random, so two never lie this close.
uint64_t digest_of(HoldingKey key) { return raw(key.extent) + key.slot; }

}  // namespace

void fleet::Memory::preload(HoldingKey key, const wire::StoredHolding& state,
                            const PreloadedExtent& extent) {
  const Records& records = (holdings[key] = {{extent, key.slot}, state}).records;
  sessions[state.session()].insert(key);
  for (auto at = records.begin(); at; at = records.upper_bound(at->first)) count(at->second, 1);
}

void fleet::Memory::count(const HeldRecord& record, int64_t times) {
  if (record.state != State::kErased) headers += times;
  if (!record.has_fragment()) return;
  fragments += times;
  fragment_bytes += times * round_up(record.fragment.size(), kFragmentAlignment);
}

Result<std::unique_ptr<Store>> Store::open(Runtime runtime, ByteSpan memory,
                                           const ArenaOwner& /*owner*/, double repair_reserve) {
  auto& kept = *reinterpret_cast<fleet::Memory*>(memory.data());
  for (auto& [key, holding] : kept.holdings) {
    holding.tenure = holding.stamp = 0;
    holding.adopted_at = runtime.clock.now();
  }
  return std::unique_ptr<Store>(new Store(runtime, kept, repair_reserve));
}

const Holding* Store::find(HoldingKey key) const {
  if (const auto known = shortcuts_.find(digest_of(key)); known != shortcuts_.end())
    return known->second;
  const auto found = memory_.holdings.find(key);
  return found == memory_.holdings.end() ? nullptr : shortcuts_[digest_of(key)] = &found->second;
}

Holding& Store::holding(HoldingKey key) const {
  const Holding* found = find(key);
  check(found != nullptr, "the holding exists");
  return const_cast<Holding&>(*found);
}

bool Store::adopt(HoldingKey key, const wire::StoredHolding& state) {
  Holding& adopted = memory_.holdings.try_emplace(key, Holding{.state = state}).first->second;
  adopted.tenure = ++tenures_;
  adopted.adopted_at = runtime_.clock.now();
  memory_.sessions[adopted.state.session()].insert(key);
  return true;
}

void Store::erase(HoldingKey key) {
  const fleet::Records& records = holding(key).records;
  for (auto at = records.begin(); at; at = records.upper_bound(at->first)) {
    memory_.count(at->second, -1);
  }
  const auto session = memory_.sessions.find(holding(key).state.session());
  session->second.erase(key);
  if (session->second.empty()) memory_.sessions.erase(session);
  memory_.holdings.erase(key);
  shortcuts_.erase(digest_of(key));
}

bool Store::set_vote(HoldingKey key, const wire::Vote& vote) {
  *holding(key).state.mutable_vote() = vote;
  return true;
}

Bytes Store::landing(size_t size, Purpose purpose) {
  return size == 0 || size > free_bytes(purpose) ? Bytes{} : runtime_.buffers.take(size);
}

bool Store::put(HoldingKey key, const wire::RecordHeader& header, const Bytes& fragment,
                uint64_t /*checksum*/, Purpose purpose) {
  if (has_fragment(key, id_of(header))) return true;
  if (fragment.size() > free_bytes(purpose)) return false;
  HeldRecord record = HeldRecord::of(header);
  record.fragment = {static_cast<uint32_t>(fragment.size())};
  record.state = State::kHeld;
  replace(key, id_of(header), record);
  return true;
}

bool Store::put_header(HoldingKey key, const wire::RecordHeader& header, Purpose /*purpose*/) {
  if (!holding(key).records.find(id_of(header))) {
    replace(key, id_of(header), HeldRecord::of(header));
  }
  return true;
}

std::optional<wire::RecordHeader> Store::header(HoldingKey key, RecordId id) {
  const auto record = holding(key).records.find(id);
  return record ? std::optional(record->header(id)) : std::nullopt;
}

bool Store::has_fragment(HoldingKey key, RecordId id) const {
  const auto record = holding(key).records.find(id);
  return record && record->has_fragment();
}

std::optional<Bytes> Store::fragment(HoldingKey key, RecordId id) {
  const auto record = holding(key).records.find(id);
  if (!record || !record->has_fragment()) return std::nullopt;
  return runtime_.buffers.take(record->fragment.size());
}

bool Store::verify(HoldingKey key, RecordId id) {
  const auto bytes = fragment(key, id);
  if (!bytes) return false;
  checksum(bytes->span);  // For its cost.
  if (holding(key).records.at(id).state == State::kHeld) return true;
  runtime_.counters.add("store.corrupt_fragments");
  damaged_.insert(holding(key).state.session());
  drop_fragment(key, id);
  return false;
}

void Store::drop_fragment(HoldingKey key, RecordId id) {
  auto record = holding(key).records.find(id);
  if (!record) return;
  record->state = State::kHeaderOnly;
  record->fragment = {};
  replace(key, id, *record);
}

void Store::erase_record(HoldingKey key, RecordId id) {
  if (holding(key).records.find(id)) replace(key, id, {.state = State::kErased});
}

void Store::replace(HoldingKey key, RecordId id, HeldRecord record) {
  fleet::Records& records = holding(key).records;
  if (const auto old = records.find(id)) memory_.count(*old, -1);
  memory_.count(record, 1);
  records.set(id, record);
}

uint64_t Store::free_bytes(Purpose purpose) const {
  const double reserve = 1.0 / 64 + (purpose == Purpose::kNewData ? repair_reserve_ : 0);
  const auto room = static_cast<uint64_t>((1 - reserve) * memory_.capacity_bytes);
  return room - std::min(room, memory_.fragment_bytes + memory_.header_bytes());
}

wire::MemoryUse Store::memory_use() const {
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

}  // namespace shardkeep
