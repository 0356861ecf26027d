#include "core/store/store.h"

#include <algorithm>

#include "base/check.h"
#include "coding/checksum.h"
#include "wire/extent.h"
#include "wire/ownership.h"

namespace shardkeep {
namespace {

wire::StoredEntry entry_of(HoldingKey key) {
  wire::StoredEntry entry;
  entry.set_extent(raw(key.extent));
  entry.set_slot(key.slot);
  return entry;
}

// What resumes, touches, truncations and a deletion can make of a vote and its version, at most.
constexpr size_t kRoomForAVoteBytes = 120;
// What a slot has beyond the one before it: a lineage, two more cuts, and its notes.
constexpr size_t kGrowthOfASlotBytes = 160;

// In a few steps, so that labels of about one length share their holes. Without a label, a few
// winners fit beside a usual vote, and padding for more would use up the reserves.
size_t room_for_claims(const wire::Mark& mark, size_t label_bytes) {
  constexpr size_t kStepBytes = 64;
  constexpr size_t kWinnersBytes = 2 + sizeof(uint64_t) * kMaxWinners;
  label_bytes = std::max(label_bytes, mark.ownership().label().size());
  if (mark.closed() || label_bytes == 0) return 0;
  return round_up(label_bytes + kWinnersBytes, kStepBytes);
}

// A holding's entry has the size of its largest usual vote from the start. Each new version then
// fits the hole that another has left, so a full node can take any number of votes (R12).
// It grows only for a longer label, into the room that is held for rolls (R22).
wire::StoredEntry holding_entry(HoldingKey key, const wire::StoredHolding& state, uint64_t version,
                                size_t label_bytes = 0) {
  wire::StoredEntry entry = entry_of(key);
  wire::StoredHolding& holding = *entry.mutable_holding() = state;
  wire::Vote& lasting = *holding.mutable_vote();
  lasting.clear_promised();
  lasting.clear_mark();
  lasting.clear_touch();
  lasting.clear_recoveries();
  if (lasting.dropped_in() != 0) lasting.Clear();  // A stub must need no more than its slot had.
  const size_t vote_bytes = kRoomForAVoteBytes + room_for_claims(state.vote().mark(), label_bytes);
  const size_t room = round_up(bytes_for(entry) + vote_bytes, kEntryAlignment);
  holding = state;
  entry.set_version(version);
  constexpr size_t kMostFramingBytes = 4;  // What is then missing is lost in the alignment.
  const size_t least = bytes_for(entry) + kMostFramingBytes;
  if (least < room) entry.mutable_padding()->resize(room - least);
  return entry;
}

wire::StoredEntry fragment_entry(HoldingKey key, RecordId id, Place place, uint64_t checksum) {
  wire::StoredEntry entry = entry_of(key);
  auto& fragment = *entry.mutable_fragment();
  *fragment.mutable_record() = record_ref(id);
  fragment.set_offset(place.offset());
  fragment.set_size(place.size());
  fragment.set_checksum(checksum);
  return entry;
}

void abridge_successor(wire::Mark& mark) {
  const uint64_t id = mark.successor().extent().id();
  mark.clear_successor();
  mark.mutable_successor()->mutable_extent()->set_id(id);
}

// Whether this entry ends the table, and the table has come within its reserves of the fragments.
bool lies_in_a_reserve(const Arena& arena, Place entry) {
  return entry.offset() + round_up(entry.size(), kEntryAlignment) == arena.table_end() &&
         arena.lowest_fragment() - arena.table_end() < arena.capacity_bytes() / 128 + 8 * kKiB;
}

RecordInfo info_of(const std::pair<RecordId, HeldRecord>& entry) {
  return {entry.first, entry.second.has_fragment(), entry.second.fragment.size()};
}

}  // namespace

Holding::Records::const_iterator Holding::seek(RecordId id) const {
  auto at = records.nth(std::min<size_t>(last_sought, records.size()));
  if (at != records.end() && at->first < id) ++at;
  if ((at != records.end() && at->first < id) || (at != records.begin() && (at - 1)->first >= id)) {
    at = records.lower_bound(id);
  }
  last_sought = records.index_of(at);
  return at;
}

std::optional<RecordInfo> Holding::record_from(RecordId id) const {
  const auto found = seek(id);
  return found == records.end() ? std::nullopt : std::optional(info_of(*found));
}

std::optional<RecordInfo> Holding::record_after(RecordId id) const {
  auto found = seek(id);
  if (found != records.end() && found->first == id) ++found;
  return found == records.end() ? std::nullopt : std::optional(info_of(*found));
}

std::optional<RecordId> Holding::last_record() const {
  return records.empty() ? std::nullopt : std::optional(records.rbegin()->first);
}

Holding::Usage Holding::usage() const { return {records.size(), entry.size() + record_bytes}; }

Store::Store(Runtime runtime, ByteSpan memory, Witness& witness, double repair_reserve)
    : runtime_(runtime), arena_(memory, witness, repair_reserve) {}

const Holding* Store::find(HoldingKey key) const {
  if (last_found_ && last_found_->first == key) return &last_found_->second;
  const auto found = holdings_.find(key);
  if (found == holdings_.end()) return nullptr;
  last_found_ = &*found;
  return &found->second;
}

Holding& Store::holding_at(HoldingKey key) const {
  const Holding* holding = find(key);
  check(holding != nullptr, "only a holding that exists is used");
  return const_cast<Holding&>(*holding);
}

std::optional<HoldingKey> Store::holding_from(HoldingKey key) const {
  const auto found = holdings_.lower_bound(key);
  return found == holdings_.end() ? std::nullopt : std::optional(found->first);
}

bool Store::adopt(HoldingKey key, const wire::StoredHolding& state) {
  if (!holdings_.contains(key)) {
    const auto entry = add_entry(holding_entry(key, state, 0), Purpose::kRoll);
    if (!entry) return false;
    Holding& holding = holdings_[key];
    holding.state = HoldingState(state);
    holding.entry = *entry;
    holding.created_at = runtime_.clock.now();
    count_successor(holding, 1);
    count_in_index(holding, 1);
  }
  begin_generation(key, holding_at(key));
  return true;
}

void Store::erase(HoldingKey key) {
  Holding& holding = holding_at(key);
  const auto session = sessions_.find(holding.state.session());
  check(session != sessions_.end() && session->second.contains(key),
        "a holding is listed under its session");
  count_successor(holding, -1);
  count_in_index(holding, -1);
  // Remove the holding's entry first. After a crash, recovery removes records that have no holding.
  arena_.remove_entry(holding.entry);
  for (auto& [id, record] : holding.records) {
    release_fragment(holding, record);
    arena_.remove_entry(record.header_entry);
  }
  session->second.erase(key);
  if (session->second.empty()) sessions_.erase(session);
  last_found_ = nullptr;
  holdings_.erase(key);
}

bool Store::set_vote_with_room(HoldingKey key, const wire::Vote& vote, size_t label_bytes) {
  Holding& holding = holding_at(key);
  // Skip the write if nothing changes, because an owner repeats its mark with every read.
  if (holding.state.is_its_vote(vote)) return true;
  wire::StoredHolding state = holding.state.parse();
  *state.mutable_vote() = vote;
  const auto entry = [&] { return holding_entry(key, state, holding.version + 1, label_bytes); };
  const auto store = [&](Purpose purpose) {
    return replace_entry(entry(), holding.entry, holding.version, purpose);
  };
  count_successor(holding, -1);
  // A roll that some slots have accepted must be finished before the session can be used again. If
  // it needed room for that, such rolls could take all there is, and wait for each other for ever.
  bool is_stored = vote.mark().has_successor() && store(Purpose::kRoll);
  if (!is_stored) {
    if (vote.mark().has_successor()) abridge_successor(*state.mutable_vote()->mutable_mark());
    // A label must leave the reserves to truncations, deletions and resumes that have none.
    const bool has_a_label = label_bytes > 0 || !vote.mark().ownership().label().empty();
    const bool grows_for_a_label =
        !vote.mark().closed() && has_a_label &&
        bytes_for(entry()) > round_up(holding.entry.size(), kEntryAlignment);
    is_stored = store(grows_for_a_label ? Purpose::kRoll : Purpose::kVote);
  }
  count_in_index(holding, -1);
  if (is_stored) holding.state.set_vote(vote);
  count_in_index(holding, 1);
  count_successor(holding, 1);
  return is_stored;
}

// A reboot, or a rollback of etcd, gives every session a new slot here, and the old one stays if it
// has records (R12). A full node still takes a truncation, which makes the new one stay too. That
// is all, because the owner drops an extent that has nothing else.
void Store::count_successor(const Holding& holding, int sign) {
  const HoldingState& state = holding.state;
  if (!state.is_open()) return;
  const size_t slots = state.is_written() ? 2 : std::min<size_t>(state.position(), 1);
  const size_t bytes =
      std::max(slots * (holding.entry.size() + kGrowthOfASlotBytes), kGrowthOfASlotBytes);
  const size_t for_a_label = state.has_label() ? 0 : kMaxOwnershipBytes;
  arena_.owe_to_rolls(sign * static_cast<int64_t>(std::max(bytes, for_a_label)));
}

bool Store::put(HoldingKey key, const wire::RecordHeader& header, const Bytes& fragment,
                uint64_t checksum, Purpose purpose) {
  const RecordId id = id_of(header);
  if (has_fragment(key, id)) return true;
  const bool had_header = find_record(key, id) != nullptr;
  const auto place = arena_.add_fragment(fragment, purpose);
  if (!place) return false;

  const auto entry = put_header(key, header, purpose)
                         ? add_entry(fragment_entry(key, id, *place, checksum), purpose)
                         : std::nullopt;
  if (!entry) {
    arena_.remove_fragment(*place);
    if (!had_header) erase_record(key, id);
    return false;
  }
  Holding& holding = holding_at(key);
  holding.record_bytes += place->size();
  HeldRecord& record = holding.records.at(id);
  record.fragment_entry = *entry;
  record.fragment = *place;
  ++fragment_count_;
  return true;
}

bool Store::put_header(HoldingKey key, const wire::RecordHeader& header, Purpose purpose) {
  Holding& holding = holding_at(key);
  if (holding.records.contains(id_of(header))) return true;
  wire::StoredEntry entry = entry_of(key);
  *entry.mutable_header() = header;
  const auto place = add_entry(entry, purpose);
  if (!place) return false;
  count_in_index(holding, -1);
  holding.records[id_of(header)] = {.header_entry = *place};
  count_in_index(holding, 1);
  holding.record_bytes += place->size();
  return true;
}

std::optional<wire::RecordHeader> Store::header(HoldingKey key, RecordId id) {
  const HeldRecord* record = find_record(key, id);
  if (!record) return std::nullopt;
  if (auto entry = arena_.entry_at(record->header_entry)) {
    return std::move(*entry->mutable_header());
  }
  runtime_.counters.add("store.corrupt_headers");
  note_damage(holding_at(key));
  erase_record(key, id);
  return std::nullopt;
}

bool Store::join_header_to(std::string& joined, HoldingKey key, RecordId id) {
  const HeldRecord* record = find_record(key, id);
  const auto stored = record ? arena_.header_at(record->header_entry) : std::nullopt;
  if (stored) join_serialized_header(joined, *stored);
  return stored || Storage::join_header_to(joined, key, id);
}

ByteView Store::glance_at_fragment(HoldingKey key, RecordId id) const {
  const HeldRecord* record = find_record(key, id);
  return record ? arena_.bytes_at(record->fragment) : ByteView{};
}

bool Store::has_fragment(HoldingKey key, RecordId id) const {
  const HeldRecord* record = find_record(key, id);
  return record && record->has_fragment();
}

std::optional<Bytes> Store::fragment(HoldingKey key, RecordId id) {
  if (!has_fragment(key, id)) return std::nullopt;
  return arena_.lend(find_record(key, id)->fragment);
}

bool Store::verify(HoldingKey key, RecordId id) {
  const auto bytes = fragment(key, id);
  if (!bytes) return false;
  const auto entry = arena_.entry_at(find_record(key, id)->fragment_entry);
  const int slot = static_cast<int>(key.slot);
  if (entry &&
      entry->fragment().checksum() == fragment_checksum(key.extent, slot, id, bytes->span)) {
    return true;
  }
  runtime_.counters.add("store.corrupt_fragments");
  note_damage(holding_at(key));
  drop_fragment(key, id);
  return false;
}

void Store::note_damage(Holding& holding) {
  damaged_.insert(holding.state.session());
  ++holding.integrity;
}

void Store::drop_fragment(HoldingKey key, RecordId id) {
  Holding& holding = holding_at(key);
  if (has_fragment(key, id)) release_fragment(holding, holding.records.at(id));
}

void Store::erase_record(HoldingKey key, RecordId id) {
  Holding& holding = holding_at(key);
  auto& records = holding.records;
  const auto found = records.find(id);
  if (found == records.end()) return;
  release_record(holding, found->second);
  count_in_index(holding, -1);
  records.erase(found);
  count_in_index(holding, 1);
}

void Store::erase_records(HoldingKey key, const std::set<RecordId>& ids) {
  if (ids.empty()) return;
  Holding& holding = holding_at(key);
  auto& records = holding.records;
  for (const RecordId id : ids) {
    if (const auto found = records.find(id); found != records.end())
      release_record(holding, found->second);
  }
  const auto is_released = [](const auto& entry) { return entry.second.header_entry.empty(); };
  count_in_index(holding, -1);
  records.erase(std::remove_if(records.lower_bound(*ids.begin()), records.end(), is_released),
                records.end());
  count_in_index(holding, 1);
}

bool Store::set_anchor(const wire::CatalogAnchor& anchor) {
  anchor_ = anchor;
  wire::StoredEntry entry;
  *entry.mutable_anchor() = anchor;
  return replace_entry(std::move(entry), anchor_entry_, anchor_version_, Purpose::kVote);
}

void Store::count_in_index(const Holding& holding, int sign) {
  constexpr size_t kTreeNodesOfAHoldingBytes = 176;
  const size_t bytes = kTreeNodesOfAHoldingBytes + sizeof holding + holding.state.stored_bytes() +
                       holding.records.capacity() * sizeof *holding.records.begin();
  holdings_index_bytes_ += sign * static_cast<int64_t>(bytes);
  header_count_ += sign * std::ssize(holding.records);
}

wire::MemoryUse Store::memory_use() const {
  wire::MemoryUse use;
  use.set_capacity_bytes(arena_.capacity_bytes());
  use.set_free_bytes(free_bytes());
  use.set_fragment_bytes(arena_.fragment_bytes());
  use.set_header_bytes(arena_.entry_bytes());
  use.set_fragments(fragment_count_);
  use.set_holdings(holdings_.size());
  use.set_headers(header_count_);
  use.set_index_bytes(arena_.index_bytes() + holdings_index_bytes_);
  return use;
}

const HeldRecord* Store::find_record(HoldingKey key, RecordId id) const {
  const Holding& holding = holding_at(key);
  const auto found = holding.seek(id);
  return found == holding.records.end() || found->first != id ? nullptr : &found->second;
}

void Store::begin_generation(HoldingKey key, Holding& holding) {
  holding.generation = ++generations_;
  holding.adopted_at = runtime_.clock.now();
  // The time only serves as a value that no earlier process or holding has had.
  if (holding.integrity == 0) holding.integrity = runtime_.clock.wall_time().count();
  sessions_[holding.state.session()].insert(key);
}

bool Store::replace_entry(wire::StoredEntry entry, Place& place, uint64_t& version,
                          Purpose purpose) {
  entry.set_version(version + 1);
  const auto added = add_entry(entry, purpose);
  if (!added) return false;
  arena_.remove_entry(std::exchange(place, *added));
  // It goes back into the hole that the old version has left. Otherwise smaller entries would split
  // that hole, and in the end a large vote would find room neither in a hole nor in the reserve.
  if (lies_in_a_reserve(arena_, place)) arena_.move_entry(place);
  ++version;
  return true;
}

void Store::release_record(Holding& holding, HeldRecord& record) {
  release_fragment(holding, record);
  check(!record.header_entry.empty() && holding.record_bytes >= record.header_entry.size(),
        "a header is freed once, and by its own holding");
  holding.record_bytes -= record.header_entry.size();
  arena_.remove_entry(std::exchange(record.header_entry, {}));
}

void Store::release_fragment(Holding& holding, HeldRecord& record) {
  if (!record.has_fragment()) return;
  check(fragment_count_ > 0 && holding.record_bytes >= record.fragment.size(),
        "a fragment is freed once, and by its own holding");
  check(!record.header_entry.empty(), "a header outlives its fragment");
  holding.record_bytes -= record.fragment.size();
  arena_.remove_entry(std::exchange(record.fragment_entry, {}));
  const Place place = std::exchange(record.fragment, {});
  const bool lingers = arena_.is_lent(place);
  arena_.remove_fragment(place,
                         lingers ? unlisted().add(holding.state.session(), place.size()) : nullptr);
  --fragment_count_;
}

}  // namespace shardkeep
