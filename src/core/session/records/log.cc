#include "core/session/records/log.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "core/paxos/mark.h"
#include "core/paxos/snapshots.h"
#include "core/stripe/scatter.h"
#include "wire/joined_headers.h"
#include "wire/packed.h"

namespace shardkeep {
namespace {

std::set<uint64_t> named_without_contact(const wire::SessionView& view) {
  std::set<uint64_t> nodes;
  for (const wire::Extent& extent : view.manifest().extents()) {
    for (const wire::Slot& slot : extent.slots()) {
      for (const wire::Holder* named : named_in(slot)) nodes.insert(named->node());
    }
  }
  for (const wire::Contact& contact : view.contacts()) nodes.erase(contact.node());
  return nodes;
}

bool has_the_voters_of(const wire::Extent& newer, const wire::Extent& open) {
  const auto voter = [](const wire::Slot& slot) {
    return std::tuple(slot.holder().node(), slot.holder().incarnation(), slot.absent_voter());
  };
  return !newer.mark().closed() &&
         std::ranges::equal(newer.slots(), open.slots(), {}, voter, voter);
}

}  // namespace

bool Log::is_continued_by(const LogEnd& end) const {
  if (manifest().extents().empty() || length_of(mark_) == 0) return true;
  const wire::Extent& ours = open_extent(manifest());
  const wire::Extent& open = open_extent(end.view.manifest());
  if (open.id() == ours.id()) return !falls_short_of(end.mark, mark_);
  if (const wire::Extent* sealed = find_extent(end.view.manifest(), ExtentId{ours.id()}))
    return !falls_short_of(sealed->mark(), mark_);
  // It has been compacted since, unless the extent after it says that it has ended empty.
  return open.position() != ours.position() + 1 || open.mark().has_entrance();
}

std::vector<Version> Log::advance(const LogEnd& end) {
  // A view that was read before this handle dropped an extent must not bring it back, because it
  // would appear as a gap.
  std::vector<ExtentId> dropped;
  for (const wire::Extent& extent : end.view.manifest().extents()) {
    const ExtentId id{extent.id()};
    const bool passed =
        !manifest().extents().empty() && extent.position() < open_extent(manifest()).position();
    if (passed && extent.mark().closed() && !find_extent(manifest(), id)) dropped.push_back(id);
  }
  const wire::SessionView earlier = std::exchange(view_, end.view);
  if (!manifest().bases().empty()) keep_inheritance(view_, earlier);
  loss_of_its_end_ = end.loss;
  forget_routes();
  table_.set_window(window_of(manifest()));
  if (newest_view_.revision() > view_.revision()) take_holders(wire::SessionView(newest_view_));
  discard_extents(dropped);
  std::erase_if(seen_, [&](const auto& entry) { return !find_extent(manifest(), entry.first); });
  return advance(end.mark);
}

std::vector<Version> Log::advance(const wire::Mark& mark) {
  check(!is_frozen_, "a salvaged log does not advance");
  mark_ = mark;
  return table_.resize(mark.blocks());
}

LogPlace Log::end() const { return {open_extent(manifest()).position(), length_of(mark_)}; }

void Log::hold_shown() {
  if (!shown_) shown_ = Shown{last_gap(), hidden_blocks()};
  table_.hold_shown();
}

void Log::show_latest() {
  shown_.reset();
  table_.show_latest();
}

bool Log::shown_hides(uint32_t index) const {
  return shown_ ? std::ranges::binary_search(shown_->hidden, index) : !certain_version(index);
}

std::optional<uint32_t> Log::find_shown(const std::string& name) const {
  for (const uint32_t index : table_.shown_named(name)) {
    if (!shown_hides(index)) return index;
  }
  return std::nullopt;
}

Log Log::reopened(const wire::SessionView& view) const {
  Log copy = *this;
  copy.view_ = view;
  copy.newest_view_.Clear();
  copy.forget_routes();
  copy.shuffle_ = 0;
  return copy;
}

void Log::begin_at_snapshot(const wire::SessionView& view, uint64_t snapshot) {
  const wire::SessionView fork = view_of_snapshot(view, snapshot);
  advance(LogEnd{fork, open_extent(fork.manifest()).mark()});
  freeze();
  snapshot_ = snapshot;
}

void Log::begin_at_base(const wire::SessionView& view) {
  LogEnd base{outline_of_base(view)};
  base.mark = open_extent(base.view.manifest()).mark();
  advance(base);
}

// A fork's log continues its base's, so the base's table is incomplete but never wrong.
void Log::copy_headers_of(const Log& base) {
  check(seen_.empty(), "a log takes its base's headers before any others");
  table_ = base.table_;
  table_.set_window(window_of(manifest()));
  table_.resize(mark_.blocks());
  seen_ = base.seen_;
}

void Log::forget_routes() {
  sources_.clear();
  passes_.clear();
}

void Log::update_holders(const wire::SessionView& newer) {
  if (!is_of_a_snapshot()) return take_holders(newer);
  if (newer.revision() < newest_revision()) return;
  has_outlived_its_snapshot_ = !find_snapshot(newer.manifest(), snapshot_);
  take_holders(view_of_snapshot(newer, snapshot_));
}

void Log::take_holders(const wire::SessionView& newer) {
  if (!newer.ancestors().empty()) {
    update_inheritance(view_, newer);
    forget_routes();
  }
  if (newer.revision() < newest_revision()) return;
  newest_view_ = newer;
  forget_routes();
  if (manifest().has_forkable())
    *view_.mutable_manifest()->mutable_forkable() = newer.manifest().forkable();
  for (wire::Extent& extent : *view_.mutable_manifest()->mutable_extents()) {
    if (is_inherited(extent)) continue;
    const wire::Extent* same = find_extent(newer.manifest(), ExtentId{extent.id()});
    // The holders of the extent that this log takes as open are its voters, so they must not
    // change. It may still gain copies (F6).
    if (!same || (!extent.mark().closed() && !is_frozen_ && !has_the_voters_of(*same, extent)))
      continue;
    *extent.mutable_slots() = same->slots();
    *extent.mutable_code() = same->code();  // It counts the guests too.
  }
  // A view has no contact for a holder that is no longer a member.
  const std::set<uint64_t> gone = named_without_contact(newer);
  for (wire::Contact& contact : *view_.mutable_contacts()) {
    if (!gone.contains(contact.node())) continue;
    contact.set_presumed_dead(true);
    contact.clear_still_sends();
    contact.clear_departed();  // It may have returned, and got a slot since.
  }
  for (const wire::Contact& contact : newer.contacts()) {
    auto& contacts = *view_.mutable_contacts();
    const auto known = std::ranges::find(contacts, contact.node(), &wire::Contact::node);
    (known == contacts.end() ? *contacts.Add() : *known) = contact;
  }
}

void Log::note_sealed(const wire::SessionView& newer) {
  check(!is_frozen_, "a salvaged log has no owner to seal it");
  view_.clear_unsealed();
  update_holders(newer);
}

void Log::discard_extents(const std::vector<ExtentId>& dropped) {
  auto& extents = *view_.mutable_manifest()->mutable_extents();
  const auto is_dropped = [&](const wire::Extent& extent) {
    return std::ranges::count(dropped, ExtentId{extent.id()}) > 0;
  };
  extents.erase(std::remove_if(extents.begin(), extents.end(), is_dropped), extents.end());
  for (const ExtentId extent : dropped) seen_.erase(extent);
  forget_routes();
  const bool is_plain = manifest().bases().empty() && !manifest().has_forkable();
  manifest_bytes_ =
      is_plain ? nominal_bytes(manifest()) : nominal_bytes(own_extents_of(manifest()));
}

void Log::discard_dropped(const wire::SessionView& newer) {
  std::vector<ExtentId> dropped;
  for (const wire::Extent& extent : manifest().extents()) {
    const bool passed = extent.position() < open_extent(newer.manifest()).position();
    const ExtentId id{extent.id()};
    if (extent.mark().closed() && passed && !find_extent(newer.manifest(), id))
      dropped.push_back(id);
  }
  discard_extents(dropped);
}

const wire::Mark& Log::mark_of(const wire::Extent& extent) const {
  return extent.mark().closed() ? extent.mark() : mark_;
}

bool Log::excludes(ExtentId extent, RecordId record) const {
  const wire::Extent* named = find_extent(manifest(), extent);
  const auto seen = seen_.find(extent);
  return named && seen != seen_.end() && seen->second.runs.covers(mark_of(*named), record.number) &&
         !includes(extent, record);
}

bool Log::includes(ExtentId extent, RecordId record) const {
  const wire::Extent* found = find_extent(manifest(), extent);
  if (!found) return false;
  const auto seen = seen_.find(extent);
  return shardkeep::includes(mark_of(*found).last_run(), record) ||
         (seen != seen_.end() && seen->second.runs.includes(mark_of(*found), record));
}

std::optional<Version> Log::learn(ExtentId extent, const wire::RecordHeader& header,
                                  SlotMask held) {
  const wire::Extent* found = find_extent(manifest(), extent);
  return found ? learn(*found, header, held) : std::nullopt;
}

void Log::learn(ExtentId extent, int slot, const wire::Listing& listing) {
  const wire::Extent* found = find_extent(manifest(), extent);
  if (!found) return;
  if (const auto base = is_inherited(*found) ? pupil_.lock() : nullptr)
    base->learn(extent, slot, listing);
  Seen& seen = seen_[extent];
  seen.listed.set(slot);
  if (listing.has_outline()) seen.fragments[slot].add(numbers_in(listing.outline().fragments()));
  for_each_header(listing.headers(), listing.held_size(), [&](int i, const auto& header) {
    if (is_well_formed(header)) learn(*found, header, SlotMask().set(slot, listing.held(i)));
    return true;
  });
}

std::optional<Version> Log::learn(const wire::Extent& extent, const wire::RecordHeader& header,
                                  SlotMask held) {
  const wire::Mark& mark = mark_of(extent);
  if (header.number() >= length_of(mark)) return std::nullopt;
  Seen& seen = seen_[ExtentId{extent.id()}];
  seen.runs.learn(header);
  const wire::Run& linked = header.previous_run();
  auto next = seen.unplaced.lower_bound({linked.start()});
  while (next != seen.unplaced.end() && next->first.number < linked.end()) {
    const auto placed = seen.unplaced.extract(next++);
    take(extent, seen, placed.mapped().first, placed.mapped().second);
  }
  if (seen.runs.covers(mark, header.number())) return take(extent, seen, header, held);
  seen.unplaced.try_emplace(id_of(header), header, held).first->second.second |= held;
  return std::nullopt;
}

std::optional<Version> Log::take(const wire::Extent& extent, Seen& seen,
                                 const wire::RecordHeader& header, SlotMask held) {
  if (!seen.runs.includes(mark_of(extent), id_of(header))) return std::nullopt;
  seen.numbers.add(header.number(), header.number() + 1);
  if (header.has_block()) seen.blocks.add(header.block().index(), header.block().index() + 1);
  return table_.learn(extent, header, held);
}

RangeSet Log::unseen(ExtentId extent) const {
  const wire::Extent* found = find_extent(manifest(), extent);
  const RangeSet all(0, found ? length_of(mark_of(*found)) : 0);
  const auto seen = seen_.find(extent);
  return seen == seen_.end() ? all : all.without(seen->second.numbers);
}

uint32_t Log::first_unseen(ExtentId extent) const {
  const auto seen = seen_.find(extent);
  const bool has_first = seen != seen_.end() && seen->second.numbers.contains(0);
  return has_first ? seen->second.numbers.ranges().front().end : 0;
}

std::optional<LogPlace> Log::last_gap_in(const wire::Extent& extent) const {
  const ExtentId id{extent.id()};
  if (first_unseen(id) >= length_of(mark_of(extent))) return std::nullopt;
  const RangeSet missing = unseen(id);
  if (missing.empty()) return std::nullopt;  // A forged manifest may have two extents with one id.
  return LogPlace{extent.position(), missing.ranges().back().end - 1};
}

std::optional<LogPlace> Log::last_gap() const {
  for (int i = manifest().extents_size() - 1; i >= 0; --i) {
    if (const auto gap = last_gap_in(manifest().extents(i))) return gap;
  }
  return std::nullopt;
}

std::vector<Gap> Log::gaps() const {
  std::vector<Gap> gaps;
  for (const wire::Extent& extent : manifest().extents()) {
    if (const auto last = last_gap_in(extent)) {
      gaps.push_back({*last, mark_of(extent).unchanged_below()});
    }
  }
  return gaps;
}

std::vector<uint32_t> Log::hidden_blocks() const {
  const std::vector<Gap> all = gaps();
  std::vector<uint32_t> hidden;
  for (uint32_t index = certain_below(); index < table_.size(); ++index) {
    const Version* version = table_.version(index);
    if (std::ranges::any_of(all, [&](const Gap& gap) { return gap.may_hide(index, version); })) {
      hidden.push_back(index);
    }
  }
  return hidden;
}

const Version* Log::certain_version(uint32_t index) const {
  const Version* version = table_.version(index);
  for (int i = manifest().extents_size() - 1; version && i >= 0; --i) {
    const wire::Extent& extent = manifest().extents(i);
    if (rank_of_position(extent.position()) < rank_of_position(version->place.position)) break;
    if (index < mark_of(extent).unchanged_below()) continue;
    if (last_gap_in(extent) >= version->place) return nullptr;
  }
  return version;
}

void Log::note_gaps_proven() {
  if (std::ranges::none_of(manifest().extents(), is_unknown_ancestor)) proven_gap_ = last_gap();
}

bool Log::is_being_compacted(uint64_t position) const {
  return mark_.compacting().from() <= position && position < mark_.compacting().end();
}

ErrorCode Log::loss_of(const std::vector<uint32_t>& blocks) const {
  for (const wire::Extent& extent : manifest().extents()) {
    const bool may_return = is_being_compacted(extent.position()) || has_unlisted_holders(extent);
    if (may_return && last_gap_in(extent)) return ErrorCode::kLostForNow;
  }
  std::set<uint32_t> unplaced;
  for (const auto& [extent, seen] : seen_) {
    for (const auto& [id, found] : seen.unplaced) {
      if (found.first.has_block()) unplaced.insert(found.first.block().index());
    }
  }
  const bool has_a_record = std::ranges::any_of(
      blocks, [&](uint32_t index) { return table_.version(index) || unplaced.contains(index); });
  return are_gaps_final() && !has_a_record ? ErrorCode::kLost : ErrorCode::kLostForNow;
}

uint32_t Log::certain_below() const {
  uint32_t lowest = table_.size();
  for (const Gap& gap : gaps()) lowest = std::min(lowest, gap.lowest_block);
  return lowest;
}

const RangeSet& Log::blocks_written_in(ExtentId extent) const {
  static const RangeSet kNone;
  const auto seen = seen_.find(extent);
  return seen == seen_.end() ? kNone : seen->second.blocks;
}

RangeSet Log::blocks_maybe_written_in(const wire::Extent& extent) const {
  if (last_gap_in(extent)) return {mark_of(extent).unchanged_below(), UINT32_MAX};
  return blocks_written_in(ExtentId{extent.id()});
}

const SharedSources& Log::sources(ExtentId extent, WhomToAsk asking) const {
  SharedSources& sources = sources_[{extent, asking}];
  if (sources) return sources;
  const wire::Extent* found = find_extent(manifest(), extent);
  return sources = std::make_shared<std::vector<Source>>(
             found ? sources_to_ask(view_, *found, asking) : std::vector<Source>{});
}

const std::shared_ptr<const wire::Pass>& Log::pass(ExtentId extent) const {
  static const std::shared_ptr<const wire::Pass> kNone;
  if (manifest().bases().empty()) return kNone;
  const auto [entry, is_new] = passes_.try_emplace(extent);
  const wire::Extent* found = is_new ? find_extent(manifest(), extent) : nullptr;
  if (found) entry->second = pass_for(manifest(), *found);
  return entry->second;
}

SlotMask Log::known_holders(const Version& version) const {
  SlotMask held = version.held;
  const auto seen = seen_.find(version.extent);
  if (seen == seen_.end()) return held;
  for (const auto& [slot, numbers] : seen->second.fragments) {
    if (numbers.contains(version.place.number)) held.set(slot);
  }
  return held;
}

SlotMask Log::likely_holders(const Version& version) const {
  const wire::Extent* extent = find_extent(manifest(), version.extent);
  const auto seen = seen_.find(version.extent);
  if (!extent || seen == seen_.end()) return version.held;
  // A block that a truncation has brought back into the window may not have its parity yet.
  const bool keeps_parity = manifest().has_forkable() || is_inherited(*extent) ||
                            version.index < manifest().copied_blocks();
  const bool bulk = version.tier == wire::RecordHeader::BULK ||
                    (!keeps_parity && !table_.is_critical(version.index));
  const int usual = (bulk ? bulk_spread(extent->code()) : critical_spread(extent->code())).target;
  if (static_cast<int>(version.held.count()) >= usual) return version.held;
  const SlotMask held = known_holders(version);
  if (static_cast<int>(held.count()) >= usual) return held;
  const SlotMask first_slots((uint64_t{1} << usual) - 1);
  return held | (first_slots & ~seen->second.listed);
}

RangeSet::Range Log::outlined_alike(const Version& version) const {
  RangeSet::Range alike{0, UINT32_MAX};
  const auto seen = seen_.find(version.extent);
  if (seen == seen_.end()) return alike;
  const uint32_t number = version.place.number;
  const auto stop_at = [&](uint32_t border) {
    border <= number ? alike.start = std::max(alike.start, border)
                     : alike.end = std::min(alike.end, border);
  };
  for (const auto& [slot, numbers] : seen->second.fragments) {
    const auto& ranges = numbers.ranges();
    const auto next = std::ranges::upper_bound(ranges, number, {}, &RangeSet::Range::end);
    if (next != ranges.begin()) stop_at(std::prev(next)->end);
    if (next == ranges.end()) continue;
    stop_at(next->start);
    stop_at(next->end);
  }
  return alike;
}

SlotMask Log::possible_holders(const Version& version) const {
  const auto seen = seen_.find(version.extent);
  return known_holders(version) | ~(seen == seen_.end() ? SlotMask() : seen->second.listed);
}

}  // namespace shardkeep
