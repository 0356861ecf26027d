// Group commit (R16), and what the label says of the votes (R17). One commit runs at a time, and
// the next takes all that has changed meanwhile.
#include "base/check.h"
#include "core/disk/disk_store.h"
#include "core/disk/tuning.h"
#include "wire/extent.h"

namespace shardkeep::disk {

// The timer lets all requests that have arrived together share the commit.
void DiskStore::note_change() {
  needed_ = begun_ + 1;
  if (next_commit_ || begun_ > ended_) return;
  next_commit_ = runtime_.clock.after({}, [this] { begin_commit(); });
}

void DiskStore::note_change_of_vote(HoldingKey key) {
  note_change();
  changed_holdings_[key] = {needed_, needed_};
  needed_by_votes_ = needed_;
}

void DiskStore::note_change_of(const FragmentName& name) {
  note_change();
  changed_holdings_[name.holding].of_all = needed_;
  changed_records_.insert(name);
}

DiskStore::Commits DiskStore::commits_of(HoldingKey key) const {
  const auto found = changed_holdings_.find(key);
  return found == changed_holdings_.end() ? Commits{} : found->second;
}

void DiskStore::begin_commit() {
  check(begun_ == ended_ && needed_ == begun_ + 1, "one commit runs at a time");
  next_commit_ = nullptr;
  ++begun_;
  commit_began_at_ = runtime_.clock.now();
  std::vector<DiskPiece> pieces = place_fragments();
  lend_to_index();
  // Only now, because the index on the disk names these ranges until this commit has ended.
  free_released_ranges();

  const uint64_t token = runtime_.random.next();
  if (witness_) witness_->prepare(label_.token() ^ token);
  label_.set_token(token);
  label_.set_token_of_cold_votes(token);
  write_entries();
  runtime_.counters.add("disk.commits");
  disk_->commit(std::move(pieces), std::exchange(changes_, {}), [this] { end_commit(); });
}

// A holding's small fragments lie together, since they are read and freed together.
std::vector<DiskPiece> DiskStore::place_fragments() {
  being_written_ = std::exchange(unplaced_, {});
  bytes_being_written_ = std::exchange(unplaced_bytes_, 0);
  reserved_bytes_ = 0;
  bytes_to_share_pages_.clear();
  label_.clear_written();
  std::vector<DiskPiece> pieces;
  std::map<HoldingKey, std::vector<FragmentName>> small;
  for (const auto& [name, bytes] : being_written_) {
    if (bytes.size() < kSharesPagesBelowBytes) {
      small[name.holding].push_back(name);
    } else {
      place_together({name}, pieces);
    }
  }
  for (const auto& [key, names] : small) place_together(names, pieces);
  return pieces;
}

void DiskStore::place_together(const std::vector<FragmentName>& names,
                               std::vector<DiskPiece>& pieces) {
  size_t size = 0;
  for (const FragmentName& name : names) size += being_written_.at(name).size();
  const bool is_for_index = size < kInIndexBelowBytes;
  const size_t padded = is_for_index ? 0 : round_up(size, kDiskPageBytes);
  const Bytes joined =
      names.size() == 1 ? being_written_.at(names[0]) : runtime_.buffers.take(size);

  std::vector<Range> ranges = free_map_.take(padded);
  size_t offset = 0;
  for (const auto [start, end] : ranges) {
    pieces.push_back({start, joined.slice(offset, std::min(end - start, size - offset))});
    offset += end - start;
  }

  auto range = ranges.begin();
  offset = 0;
  for (const FragmentName& name : names) {
    const ByteView bytes = being_written_.at(name).span;
    Record& record = *find_record(name);
    count(name.holding, record, -1);
    record.is_in_index = is_for_index;
    if (is_for_index) {
      changes_[bytes_key(name)].emplace(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    } else {
      if (names.size() > 1) copy_bytes(bytes, joined.span.subspan(offset));
      for (size_t left = name == names.back() ? padded - offset : bytes.size(); left > 0;) {
        const size_t part = std::min(left, range->end - range->start);
        record.ranges.push_back({range->start, range->start + part});
        left -= part;
        range->start += part;
        if (range->start == range->end) ++range;
      }
      wire::DiskLabel::Fragment& written = *label_.add_written();
      written.set_extent(raw(name.holding.extent));
      written.set_slot(name.holding.slot);
      *written.mutable_record() = record_ref(name.record);
    }
    offset += bytes.size();
    count(name.holding, record, +1);
  }
}

void DiskStore::write_entries() {
  for (const FragmentName& name : std::exchange(changed_records_, {})) {
    const Record* record = holdings_.contains(name.holding) ? find_record(name) : nullptr;
    changes_[record_key(name)] = record ? std::optional(record->serialize()) : std::nullopt;
  }
  for (const auto& [key, commits] : changed_holdings_) {
    std::optional<std::string>& value = changes_[holding_key(key)];
    const auto found = holdings_.find(key);
    if (found == holdings_.end()) continue;
    const Holding& holding = found->second;
    wire::DiskHolding stored;
    *stored.mutable_state() = holding.state.parse();
    stored.set_records(holding.sums.records);
    stored.set_fragments(holding.sums.fragments);
    stored.set_file_bytes(holding.sums.file_bytes);
    stored.set_index_bytes(holding.sums.index_bytes);
    stored.set_inline_bytes(holding.sums.inline_bytes);
    stored.set_stranded_bytes(holding.stranded_bytes);
    if (const auto last = holding.last_record()) *stored.mutable_last_record() = record_ref(*last);
    value = stored.SerializeAsString();
  }
  for (auto [prefix, map] : {std::pair(kHolePrefix, &free_map_), {kLentPrefix, &lent_}}) {
    for (const auto& [start, end] : map->take_changes())
      changes_[hole_key(prefix, start)] = end == 0 ? std::nullopt : std::optional(hole_value(end));
  }
  changes_[std::string(kLabelKey)] = label_.SerializeAsString();
}

void DiskStore::end_commit() {
  if (witness_) witness_->commit();
  ended_ = begun_;
  const Duration took = runtime_.clock.now() - commit_began_at_;
  runtime_.counters.add("disk.commit_microseconds", took / 1us);
  has_last_commit_stalled_ = took >= kStalledAfter;
  slow_commits_ = took < kSlowCommit ? 0 : slow_commits_ + 1;
  being_written_.clear();
  bytes_being_written_ = 0;
  std::erase_if(changed_holdings_, [&](const auto& one) { return has_ended(one.second.of_all); });
  take_back_from_index();
  if (needed_ > ended_) begin_commit();
  unload_records_soon();
  wake_waiters();
}

Pending DiskStore::after(uint64_t commit, std::function<void()> done) {
  const std::pair turn(commit, ++waits_);
  waiters_[turn] = std::move(done);
  if (has_ended(commit)) wake_waiters();
  return on_destruction([this, turn] { waiters_.erase(turn); });
}

// From a timer, because `flush` ends commits in the middle of other work.
void DiskStore::wake_waiters() {
  if (waking_) return;
  waking_ = runtime_.clock.after({}, [this] {
    waking_ = nullptr;
    while (!waiters_.empty() && has_ended(waiters_.begin()->first.first)) {
      waiters_.extract(waiters_.begin()).mapped()();
    }
  });
}

// A read that ends meanwhile may drop a damaged fragment, which takes another commit.
void DiskStore::flush() {
  do {
    if (begun_ == ended_ && needed_ > ended_) begin_commit();
    disk_->drain();
  } while (!has_ended(needed_));
}

// From a timer, so that no caller's records go while it uses them.
void DiskStore::unload_records_soon(Duration delay) {
  const uint64_t most_bytes =
      std::min<uint64_t>(kMaxLoadedIndexBytes, cache_.capacity_bytes() / 32);
  if (loaded_bytes_ <= most_bytes) return;
  unloading_ = runtime_.clock.after(delay, [this, most_bytes] {
    unloading_ = nullptr;
    for (auto next = loaded_.begin(); loaded_bytes_ > most_bytes && *next != loaded_.back();) {
      Holding& holding = **next++;
      const Duration in_use_for = holding.used_at + kHeadersInUseFor - runtime_.clock.now();
      if (in_use_for > Duration{} && loaded_bytes_ <= kMaxIndexBytesInUse) {
        return unload_records_soon(in_use_for);
      }
      if (!changed_holdings_.contains(holding.key)) unload_records(holding);
    }
  });
}

void DiskStore::unload_records(Holding& holding) {
  holding.last_in_index = holding.last_record().value_or(RecordId{});
  holding.records.reset();
  loaded_bytes_ -= std::exchange(holding.loaded_bytes, 0);
  loaded_.erase(holding.place_in_loaded);
}

bool DiskStore::is_backlogged() const {
  return unplaced_bytes_ + bytes_being_written_ >= kMaxUncommittedBytes;
}

Duration DiskStore::stalled_for() const {
  const Time now = runtime_.clock.now();
  const Time of_loads = loads_began_at_.empty() ? now : *loads_began_at_.begin();
  return now - std::min(begun_ > ended_ ? commit_began_at_ : now, of_loads);
}

bool DiskStore::is_unreliable() const {
  return has_last_commit_stalled_ || stalled_for() >= kStalledAfter;
}

void DiskStore::try_again() {
  if (has_last_commit_stalled_ && begun_ == ended_) note_change();
}

std::string_view DiskStore::alarm() const {
  const Time since = runtime_.clock.now() - kDiskAlarmDuration;
  if (read_failed_at_ > since) return "this node's disk has lately failed reads";
  const bool is_slow = slow_commits_ >= kSlowCommitsForAnAlarm && commit_began_at_ > since;
  return is_slow ? "this node's disk takes over a second for each write" : "";
}

// A stub has no vote, and release 0.2.0 left closed ones that a rollback of etcd has made void.
wire::Reply::VoteOnDisk DiskStore::vote_on_disk(const wire::SlotRef& slot) const {
  const HoldingView* holding = find({ExtentId{slot.extent()}, slot.slot()});
  if (!holding || holding->state.incarnation() != slot.incarnation() ||
      !has_votes_of(Incarnation{slot.incarnation()})) {
    return wire::Reply::NOT_ON_DISK;
  }
  const wire::Vote vote = holding->state.parse_vote();
  const bool is_void =
      vote.mark().closed() &&
      (vote.closed_before_rollback() || vote.rollbacks_when_closed() != anchor().rollbacks());
  if (is_void || (vote.ended() && !vote.testifies())) return wire::Reply::NOT_ON_DISK;
  // Such an extent has been opened, so only an etcd that went back could recover this one again.
  const auto has_recovered_it = [&](HoldingKey key) {
    const HoldingView& later = *find(key);
    const wire::Lineage lineage = later.state.parse_lineage();
    return lineage.by_recovery() && lineage.follows() == slot.extent() && later.last_record();
  };
  const bool is_overtaken =
      vote.ended() && std::ranges::any_of(sessions_.at(holding->state.session()), has_recovered_it);
  return is_overtaken ? wire::Reply::NOT_ON_DISK : wire::Reply::ON_DISK;
}

EarlierVotes DiskStore::earlier_votes(Incarnation voter) const {
  if (!is_vouched_for()) return EarlierVotes::kUnchecked;
  if (!has_votes_of(voter)) return EarlierVotes::kGone;
  const bool only_testify = std::ranges::count(label_.only_testifying(), raw(voter)) > 0;
  return only_testify ? EarlierVotes::kTestify : EarlierVotes::kCold;
}

std::vector<uint64_t> DiskStore::cold_incarnations() const {
  std::vector<uint64_t> cold;
  for (int i = label_.incarnations_size() - 2; i >= 0 && cold.size() < kMostColdIncarnations; --i) {
    const uint64_t voter = label_.incarnations(i);
    if (std::ranges::count(label_.only_testifying(), voter) == 0) cold.push_back(voter);
  }
  return cold;
}

bool DiskStore::has_votes_of(Incarnation voter) const {
  return std::ranges::count(label_.incarnations(), raw(voter)) > 0;
}

void DiskStore::erase_all_but(Incarnation present) {
  label_.clear_incarnations();
  label_.add_incarnations(raw(present));
  label_.clear_only_testifying();
  // So the doubt is committed, along with the next stamp, before any vote is called gone.
  label_.clear_vouched_for();
  has_drawn_next_stamp_ = false;
  note_change();
}

// A swap of the last one may still be on its way, so there is no other until etcd has that.
void DiskStore::draw_next_disk_stamp() {
  if (label_.next_stamp() != label_.stamp()) return;
  label_.set_next_stamp(runtime_.random.next() | 1);
  has_drawn_next_stamp_ = true;
  note_change();
}

void DiskStore::raise_disk_stamp_count(uint64_t least) {
  label_.set_stamp_count(std::max(label_.stamp_count(), least));
}

void DiskStore::overtake_disk_stamp(uint64_t count) {
  raise_disk_stamp_count(count + 1);
  note_change();
  flush();
}

void DiskStore::renounce_disk_stamp(uint64_t count_in_etcd) {
  label_.set_stamp(runtime_.random.next() | 1);
  label_.set_next_stamp(label_.stamp());
  has_drawn_next_stamp_ = false;
  overtake_disk_stamp(std::max(count_in_etcd, label_.stamp_count()));
}

bool DiskStore::compare_disk_stamp(uint64_t in_etcd) {
  const bool is_ours = in_etcd == label_.next_stamp();
  if (!is_ours && label_.incarnations_size() > 1) runtime_.counters.add("disk.doubted");
  if (!is_ours) erase_all_but(witness_->incarnation());
  label_.set_stamp(in_etcd);
  label_.set_next_stamp(in_etcd);
  // A stamp that merely matches may be on another copy too, which could later vote in its turn.
  if (std::exchange(has_drawn_next_stamp_, false) && !is_vouched_for()) {
    label_.set_vouched_for(raw(witness_->incarnation()));
    note_change();
  }
  return is_ours;
}

}  // namespace shardkeep::disk
