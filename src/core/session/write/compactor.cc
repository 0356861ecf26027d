#include "core/session/write/compactor.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "core/paxos/mark.h"
#include "core/paxos/snapshots.h"
#include "core/session/tuning.h"
#include "core/stripe/sources.h"

namespace shardkeep {
namespace {

Change move_of(const Block& block, LogPlace place, std::shared_ptr<void> announcement) {
  return {.kind = Change::Kind::kMove,
          .index = block.info.index,
          .data = block.data,
          .place = place,
          .keep_alive = block.owner,
          .announcement = std::move(announcement)};
}

Change repeated_demotion(uint32_t index, LogPlace place) {
  return {.kind = Change::Kind::kRepeatDemotion, .index = index, .place = place};
}

// The blocks whose last sealed record may be in the manifest's extent with this index.
RangeSet last_sealed_in(const Log& log, int index) {
  const auto& extents = log.manifest().extents();
  const uint32_t sealed_length = open_extent(log.manifest()).mark().blocks();
  RangeSet blocks = log.blocks_maybe_written_in(extents[index]).below(sealed_length);
  for (int later = index + 1; later < extents.size() - 1 && !blocks.empty(); ++later) {
    blocks = blocks.without(log.blocks_written_in(ExtentId{extents[later].id()}));
  }
  return blocks;
}

bool has_any_written(const Log& log, const std::vector<const wire::Extent*>& extents,
                     const RangeSet& blocks) {
  return !blocks.empty() && std::ranges::any_of(extents, [&](const wire::Extent* extent) {
    return blocks.without(log.blocks_maybe_written_in(*extent)) != blocks;
  });
}

// An ancestor's extent and one that a snapshot needs are not dropped (F2, F5).
bool is_shared(const Log& log, const wire::Extent& extent) {
  return is_inherited(extent) || !may_drop_extent(log.manifest(), extent.id());
}

// It goes by the table and not by the count of what each extent is used for, so that one mistake
// cannot drop a live record.
void check_nothing_needs(const Log& log, const std::set<uint64_t>& positions) {
  log.table().for_each_version([&](const Version& version) {
    check(!positions.contains(version.place.position), "the extent of a block's record stays");
    const std::optional<LogPlace> demotion = log.table().demotion(version.index);
    check(version.tier != wire::RecordHeader::PINNED || !demotion ||
              !positions.contains(demotion->position),
          "the extent of the record that has taken a block's pin away stays");
  });
}

}  // namespace

Compactor::Compactor(Context& context, Log& log, Reader& reader, Writer& writer)
    : context_(context), log_(log), reader_(reader), writer_(writer) {
  const auto& extents = log.manifest().extents();
  const bool has_a_sealed_one = extents.size() > 1 && !is_inherited(extents[extents.size() - 2]);
  if (has_a_sealed_one && !log.view().has_unsealed()) catch_up();
}

bool Compactor::has_met_a_loss() const {
  return std::ranges::any_of(was_readable_, [](const auto& entry) { return !entry.second; });
}

void Compactor::catch_up() {
  if (writer_.owner().fenced()) return;
  const UsageByPosition usage = usage_by_position();
  // An extent that an earlier handle emptied needs only one request, which takes effect even if
  // this handle closes first.
  if (const auto unused = unused_extents(usage); !unused.empty()) {
    busy_ = true;
    return drop(unused);
  }
  start_batch(usage);
}

// Moves one batch before the caller's writes, and returns whether any was overdue. The batch is as
// large as the pipeline, so that it takes a single round of writes.
bool Compactor::start_batch(const UsageByPosition& usage) {
  const std::optional<uint64_t> victim = choose(usage, kCompactionOverdueFactor).victim;
  if (!victim) return false;
  context_.runtime.counters.add("compaction.batches_before_writes");
  if (!std::exchange(busy_, true)) {
    writer_.hold_callers(true);
    step_ = context_.runtime.clock.after(kCompactionHoldTimeout, [this] { end_catching_up(); });
  }
  announcement_ = writer_.owner().announce_compaction(*victim);
  size_t records = 0;
  size_t bytes = 0;
  const Limits& limits = context_.limits;
  for (const uint32_t index : usage.at(*victim).demotions) {
    if (++records > limits.pipeline_records) break;
    writer_.submit(repeated_demotion(index, log_.table().version(index)->place), std::nullopt,
                   nullptr);
  }
  for (const uint32_t index : usage.at(*victim).blocks) {
    if (++records > limits.pipeline_records || bytes >= limits.pipeline_bytes) break;
    const Version& version = *log_.table().version(index);
    bytes += version.size;
    const auto on_read = [this, index, place = version.place](const Result<Block>& block) {
      if (block) writer_.submit(move_of(*block, place, announcement_), std::nullopt, nullptr);
      if (block.is_loss()) was_readable_[place.position] = false;
      const auto finished = batch_.extract(index);
      if (!batch_.empty()) return;
      // If the extent has to stay, another takes its turn. Every handle would choose it otherwise.
      const bool stays = was_readable_.contains(place.position);
      if (!stays || !start_batch(usage_by_position())) end_catching_up();
    };
    batch_[index] = reader_.read({.index = index, .is_for_a_move = true}, on_read);
  }
  if (batch_.empty()) end_catching_up();
  return true;
}

void Compactor::end_catching_up() {
  batch_.clear();
  writer_.hold_callers(false);
  rest(false);
}

void Compactor::on_progress() {
  const LogPlace end = log_.end();
  const bool truncated = log_.table().size() < last_size_;
  last_size_ = log_.table().size();
  // Appends leave the sealed extents as they are, and each round walks the whole table.
  const uint32_t records = end.number - last_round_.number;
  const bool has_only_grown = last_size_ == size_at_last_round_ + records && !failed_after_writes_;
  const bool due =
      truncated || stalled_ || end.position != last_round_.position ||
      (records > context_.limits.extent_records / kCompactionChecksPerExtent && !has_only_grown);
  if (busy_ || !due || (!truncated && !stalled_ && has_only_grown_a_little())) return;
  last_round_ = end;
  size_at_last_round_ = last_size_;
  stalled_ = false;
  rest(true);
}

// Appends leave no garbage. So a long session that only grows is walked ever more seldom, and an
// append costs the same however long it is.
bool Compactor::has_only_grown_a_little() const {
  const uint32_t size = log_.table().size();
  const uint32_t little = size / kCompactionCheckGrowthOneIn;
  if (failed_after_writes_ || little <= context_.limits.extent_records ||
      size < size_at_last_round_ || size - size_at_last_round_ >= little) {
    return false;
  }
  uint64_t records = log_.end().number;
  const auto& extents = log_.manifest().extents();
  for (int i = extents.size() - 2; i >= 0 && extents[i].position() >= last_round_.position; --i) {
    if (is_inherited(extents[i])) break;
    records += length_of(extents[i].mark());
  }
  return records - last_round_.number == size - size_at_last_round_;
}

void Compactor::rest(bool run_again) {
  announcement_ = nullptr;
  busy_ = run_again;
  step_ = run_again ? context_.runtime.clock.after({}, [this] { run_round(); }) : nullptr;
}

// A pass writes nothing while other writes to its blocks are in flight. The next pass then waits
// for the log to advance.
void Compactor::end_pass() {
  stalled_ = log_.end() == pass_began_at_;
  rest(!stalled_);
}

Compactor::UsageByPosition Compactor::usage_by_position() const {
  UsageByPosition usage;
  for (const wire::Extent& extent : log_.manifest().extents()) usage[extent.position()];
  const std::vector<Gap> gaps = log_.gaps();
  context_.runtime.counters.add("compaction.blocks_walked", log_.table().size());
  auto last = usage.end();
  for (uint32_t index = 0; index < log_.table().size(); ++index) {
    const Version* version = log_.table().version(index);
    const std::optional<LogPlace> demotion = log_.table().demotion(index);
    bool is_certain = version != nullptr;
    for (const Gap& gap : gaps) {
      if (!gap.may_hide(index, version)) continue;
      usage[gap.last.position].is_uncertain = true;
      is_certain = false;
    }
    if (!is_certain) {
      if (version) usage[version->place.position].is_uncertain = true;
      if (demotion) usage[demotion->position].is_uncertain = true;
      continue;
    }
    if (last == usage.end() || last->first != version->place.position) {
      last = usage.try_emplace(version->place.position).first;
    }
    last->second.blocks.push_back(index);
    last->second.bytes += version->size;
    if (demotion && version->tier == wire::RecordHeader::PINNED &&
        demotion->position != version->place.position) {
      usage[demotion->position].demotions.push_back(index);
    }
  }
  return usage;
}

// A recovery may lose the open extent's records. A block's last sealed record then counts again,
// and if its extent were gone, an earlier record would take its place (R9).
std::vector<ExtentId> Compactor::unused_extents(const UsageByPosition& usage) const {
  std::vector<ExtentId> unused;
  std::set<uint64_t> positions;
  std::vector<const wire::Extent*> staying;
  for (int i = 0; i < log_.manifest().extents_size() - 1; ++i) {
    const wire::Extent& extent = log_.manifest().extents(i);
    const Usage& own = usage.at(extent.position());
    const bool stays = own.records() > 0 || own.is_uncertain || is_shared(log_, extent) ||
                       has_any_written(log_, staying, last_sealed_in(log_, i));
    stays ? staying.push_back(&extent) : unused.push_back(ExtentId{extent.id()});
    if (!stays) positions.insert(extent.position());
  }
  if (!unused.empty()) check_nothing_needs(log_, positions);
  return unused;
}

void Compactor::run_round() {
  if (writer_.owner().fenced()) return rest(false);
  // etcd cannot drop an extent that it still records as open.
  stalled_ = log_.view().has_unsealed();
  if (stalled_) return rest(false);
  const UsageByPosition usage = usage_by_position();
  std::erase_if(was_readable_, [&](const auto& entry) { return !usage.contains(entry.first); });
  if (const auto unused = unused_extents(usage); !unused.empty()) return drop(unused);
  // After a failed move, wait for a caller's write. A move that finds no free memory may force a
  // roll, which leaves one more sparse extent to compact.
  if (failed_after_writes_ == writer_.callers_writes()) return rest(false);
  const auto [victim, passed_over] = choose(usage, 1);
  probe(usage, passed_over);
  if (!victim) return rest(false);
  context_.runtime.counters.add("compaction.extents_emptied");
  victim_ = *victim;
  announcement_ = writer_.owner().announce_compaction(victim_);
  to_move_ = usage.at(victim_);
  pass_began_at_ = log_.end();
  move_next();
}

// A lost block may come back (R11). So one of the extents that were passed over is tried again for
// each roll, beside the other work, because the read may have to wait for silent holders.
void Compactor::probe(const UsageByPosition& usage, const std::vector<uint64_t>& passed_over) {
  const uint64_t open = log_.end().position;
  if (passed_over.empty() || probe_ || std::exchange(probed_at_, open) == open) return;
  const uint64_t position = passed_over[context_.runtime.random.below(passed_over.size())];
  const ReadRequest request{.index = usage.at(position).blocks.back(),
                            .priority = wire::RESUME_BULK};
  probe_ = reader_.read(request, [this, position](const Result<Block>& block) {
    const Pending finished = std::move(probe_);
    if (block) was_readable_[position] = true;
  });
}

// The extents that are worth emptying. There are none until sparse ones have piled up, because most
// empty by themselves. Those that are not in `usage` do not count.
std::vector<const wire::Extent*> Compactor::due_extents(const UsageByPosition& usage,
                                                        size_t slack) const {
  const Limits& limits = context_.limits;
  // While memory is short, extents are smaller, and moving one would only fill another.
  const size_t full_bytes = writer_.owner().slots().bytes_that_fit(limits.extent_bytes);
  size_t sparse = 0;
  size_t sparse_in_snapshots = 0;
  size_t dead = 0;
  std::vector<const wire::Extent*> extents;
  for (const wire::Extent& extent : log_.manifest().extents()) {
    if (!extent.mark().closed() || !usage.contains(extent.position())) continue;
    const Usage& own = usage.at(extent.position());
    if (own.is_uncertain || is_inherited(extent)) continue;
    if (own.records() == 0) continue;  // It has nothing to move, and goes after the next roll.
    const size_t records = length_of(extent.mark());
    dead += records - std::min(records, own.records());
    const bool is_sparse = own.bytes * kSparseBelowOneIn < full_bytes &&
                           own.records() * kSparseBelowOneIn < limits.extent_records;
    if (is_sparse) ++(is_shared(log_, extent) ? sparse_in_snapshots : sparse);
    if (is_sparse || own.records() * 2 < records) extents.push_back(&extent);
  }
  sparse += sparse_in_snapshots / kSnapshotsExtentsCountOneIn;
  const bool due = sparse > slack * limits.sparse_extents ||
                   dead > slack * (2 * size_t{log_.table().size()} + limits.dead_record_slack);
  if (!due) extents.clear();
  return extents;
}

// Without a read to go by, this judges from the listings and from the nodes that are presumed dead.
// A handle that is open for one turn has no time to wait for a read to fail.
bool Compactor::seems_readable(const wire::Extent& extent, const Usage& usage) const {
  if (usage.blocks.empty()) return true;
  const auto known = was_readable_.find(extent.position());
  if (known != was_readable_.end()) return known->second;
  SlotMask alive;
  for (const Source& source : sources_of(log_.view(), extent)) {
    if (may_be_alive(log_.view(), source.node)) alive.set(source.slot);
  }
  return std::ranges::all_of(usage.blocks, [&](uint32_t index) {
    const Version& version = *log_.table().version(index);
    return version.size == 0 ||
           (log_.possible_holders(version) & alive).count() >= extent.code().k();
  });
}

// Extents that have to stay do not make the others due, or each would be emptied as it is sealed.
Compactor::Choice Compactor::choose(UsageByPosition usage, size_t slack) const {
  Choice choice;
  for (const wire::Extent* extent : due_extents(usage, slack)) {
    if (seems_readable(*extent, usage.at(extent->position()))) continue;
    choice.passed_over.push_back(extent->position());
    usage.erase(extent->position());
  }
  const auto extents = due_extents(usage, slack);
  const auto smallest = std::ranges::min_element(
      extents, {}, [&](const wire::Extent* extent) { return usage.at(extent->position()).bytes; });
  if (smallest != extents.end()) choice.victim = (*smallest)->position();
  return choice;
}

void Compactor::drop(const std::vector<ExtentId>& extents) {
  wire::Request request;
  request.mutable_drop()->set_session(log_.manifest().name());
  request.mutable_drop()->set_session_id(log_.manifest().id());
  request.mutable_drop()->set_recoveries(log_.manifest().recoveries());
  for (const ExtentId extent : extents) request.mutable_drop()->add_extents(raw(extent));
  if (log_.manifest().has_forkable())
    *request.mutable_drop()->mutable_at() = moment_of(log_.end().position, log_.mark());
  step_ =
      context_.catalog_client.ask(std::move(request), [this, extents](const wire::Reply& reply) {
        if (reply.status() == wire::Reply::CONFLICT) writer_.owner().fence(recovered_error());
        if (reply.status() != wire::Reply::OK) return rest(false);
        if (is_kept(extents, reply.view())) return;
        context_.runtime.counters.add("compaction.extents_dropped", extents.size());
        log_.discard_extents(extents);
        rest(true);
      });
}

// A snapshot that another handle has taken keeps all of them. The next round knows of it.
bool Compactor::is_kept(const std::vector<ExtentId>& extents, const wire::SessionView& now) {
  const auto is_there = [&](ExtentId id) { return find_extent(now.manifest(), id) != nullptr; };
  if (!log_.manifest().has_forkable() || std::ranges::none_of(extents, is_there)) return false;
  context_.runtime.counters.add("compaction.drops_refused");
  log_.update_holders(now);
  rest(std::ranges::any_of(
      extents, [this](ExtentId id) { return !may_drop_extent(log_.manifest(), raw(id)); }));
  return true;
}

void Compactor::move_next() {
  const bool is_block = !to_move_.blocks.empty();
  std::vector<uint32_t>& indexes = is_block ? to_move_.blocks : to_move_.demotions;
  while (!indexes.empty() && !log_.table().version(indexes.back())) indexes.pop_back();
  if (indexes.empty()) return end_pass();
  const uint32_t index = indexes.back();
  indexes.pop_back();
  const LogPlace place = log_.table().version(index)->place;
  if (!is_block) {
    if (!log_.table().demotion(index)) return end_pass();  // It has been written again since.
    return submit(repeated_demotion(index, place));
  }
  if (place.position != victim_) return end_pass();  // It has been written again since.
  const auto on_read = [this, place](Result<Block> block) {
    if (block) return submit(move_of(*block, place, announcement_));
    if (block.is(ErrorCode::kNotFound)) return end_pass();
    if (block.is_loss()) was_readable_[victim_] = false;
    rest(block.is_loss());
  };
  step_ =
      reader_.read({.index = index, .priority = wire::RESUME_BULK, .is_for_a_move = true}, on_read);
}

void Compactor::give_up() {
  failed_after_writes_ = writer_.callers_writes();
  rest(false);
}

void Compactor::submit(Change change) {
  writer_.submit(std::move(change), std::nullopt,
                 [weak = std::weak_ptr(self_)](const Result<uint32_t>& moved) {
                   if (const auto self = weak.lock()) {
                     moved ? (*self)->move_next() : (*self)->give_up();
                   }
                 });
}

}  // namespace shardkeep
