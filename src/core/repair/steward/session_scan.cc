#include "core/repair/steward/session_scan.h"

#include <algorithm>

#include "core/paxos/mark.h"
#include "core/paxos/snapshots.h"
#include "core/repair/context/steps.h"
#include "core/repair/context/stewardship.h"
#include "core/repair/rebuild/manifest_changes.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {
namespace {

bool is_unchanged(const wire::Extent& extent, const wire::Extent* now) {
  return now && now->mark().closed() == extent.mark().closed() && have_same_slots(extent, *now);
}

// A later horizon does not count, since it takes only records whose loss nobody counts.
bool keeps_other_blocks(const wire::Manifest& now, const wire::Manifest& before) {
  return is_retired(now) != is_retired(before) ||
         now.forkable().spares() != before.forkable().spares();
}

bool has_dropped_a_snapshot(const wire::Manifest& now, const wire::Manifest& before) {
  const auto is_listed = [&](const wire::Snapshot& one) { return find_snapshot(now, one.id()); };
  return !std::ranges::all_of(before.forkable().snapshots(), is_listed);
}

// The block that a record may have made bulk, in a session that has lately had so many blocks.
std::optional<uint32_t> block_made_bulk(const wire::RecordHeader& header, uint32_t blocks,
                                        const wire::Manifest& manifest) {
  if (header.has_demotes()) return header.demotes();
  const uint32_t index = header.block().index();
  const uint32_t last = manifest.critical_last();
  if (!header.has_block() || last == 0 || index < std::max(blocks, last)) return std::nullopt;
  return index - last;
}

}  // namespace

bool has_lost_most_voters(const RepairContext& ctx, const wire::Extent& open) {
  if (!may_regain_a_majority(open, ctx.membership)) return true;
  const auto may_vote_soon = [&](const KnownMember& known) {
    return !known.replaced &&
           ctx.now() - ctx.health.down_since(known.id()).value_or(ctx.now()) < kGraceAfterCleanStop;
  };
  if (quorum_of(open).is_met_by(votes_to_come(open, ctx.membership, may_vote_soon))) return false;
  int more_up_than_down = 0;
  for (const auto& [name, known] : ctx.membership.member_list().by_name()) {
    if (!known.replaced) more_up_than_down += known.up ? 1 : -1;
  }
  return more_up_than_down > 0;
}

SessionScan::SessionScan(RepairContext& ctx, SessionRepairState& repair_state,
                         const ManifestRead& read, bool full, bool settle, Callback<Ok> done)
    : ctx_(ctx),
      repair_state_(repair_state),
      full_(full),
      done_(std::move(done)),
      stamp_(ctx.runtime.random.next() | 1),
      view_(view_of(ctx, read)),
      changes_(repair_state.condition.changes()),
      news_(repair_state.known.news()) {
  const ExtentId open{open_extent(view_.manifest()).id()};
  const bool may_trust_the_last = full && !settle && !repair_state.schedule.has_setback() &&
                                  !repair_state.schedule.is_routine_due(ctx.now());
  take_handover(may_trust_the_last && !repair_state.window.is_awaited());
  // A repair begins with a roll, so its further passes usually concern only sealed extents. To use
  // the last pass's mark is as safe as to have been slow since finding it.
  skips_open_ = may_trust_the_last && repair_state.known.is_still_empty(open);
  if (skips_open_ ||
      (handover_ && handover_->news == news_ && repair_state.known.extent() == open)) {
    on_end(repair_state.known.mark(), End::kKnown);
    return;
  }
  const auto action = settle ? log_end::Action(log_end::Settle{}) : log_end::Observe{};
  step_ = find_log_end(ctx.client, view_, action, [this](Result<LogEnd> found) {
    if (found.is(ErrorCode::kNotFound) && view_.manifest().has_forkable())
      ctx_.cache.refresh({view_.manifest().name()});  // It may be retired, and still need repair.
    if (found.is(ErrorCode::kNotFound)) return conclude(found.error());
    if (!found) {
      return on_no_end(found.is(ErrorCode::kLost) ? End::kLost : End::kUnreachable);
    }
    view_ = std::move(found->view);
    learn(ctx_, view_);
    on_end(std::move(found->mark), End::kKnown);
  });
  deadline_ = ctx.runtime.clock.after(kLogEndTimeout, [this] { on_no_end(End::kUnreachable); });
}

// It goes by a mark that is old, but was chosen. That is the one with which the open extent
// started, unless forks may need records of that extent, and no roll can be expected to seal it
// (F6).
void SessionScan::on_no_end(End end) {
  const wire::Manifest& manifest = view_.manifest();
  const wire::Mark* shared = awaits_recovery(manifest) ? nullptr : shared_in_open_extent(manifest);
  ends_at_a_snapshot_ =
      shared && (end == End::kLost || has_lost_most_voters(ctx_, open_extent(manifest)));
  if (ends_at_a_snapshot_) ctx_.runtime.counters.add("repair.scans_up_to_a_snapshot");
  on_end(ends_at_a_snapshot_ ? *shared : open_extent(manifest).mark(), end);
}

void SessionScan::take_handover(bool may_use_it) {
  handover_ = std::move(repair_state_.handover);
  if (!handover_ || !may_use_it || !std::exchange(handover_->is_ready, false) ||
      handover_->expires <= ctx_.now() ||
      handover_->listings.basis().changes != repair_state_.condition.changes()) {
    handover_ = nullptr;
  }
}

// The cursor is moved out of the repair state, so that a scan that is cut short does not leave it
// half updated.
void SessionScan::on_end(wire::Mark mark, End end) {
  deadline_ = nullptr;
  mark_ = std::move(mark);
  end_ = end;
  const ExtentId open{open_extent(view_.manifest()).id()};
  const std::unique_ptr<ScanCursor> last = std::move(repair_state_.cursor);
  full_ |= end != End::kKnown || !last || last->summary.revision != view_.revision() ||
           last->summary.open != open || last->summary.is_cut_deeply_by(mark_) ||
           // A truncation may have brought blocks of any extent back into the window.
           (view_.manifest().critical_last() > 0 &&
            mark_.blocks() < std::max(last->blocks, last->summary.blocks.size()));
  if (full_) {
    summary_.set_end(view_, mark_);
    summary_.blocks.begin(view_.manifest(), mark_);
  } else {
    before_ = *std::move(last);
    summary_ = std::exchange(before_.summary, {});
  }
  const auto basis = KeptListings::basis_of(changes_, view_.manifest(), mark_);
  if (!full_ || end != End::kKnown) {
    handover_ = nullptr;
  } else if (handover_ && handover_->listings.basis() == basis) {
    silent_ = handover_->listings.silent;
  } else {
    handover_.reset(new Handover{{basis, ctx_.kept_listing_bytes}, ctx_.now() + kListingsKeptFor});
  }
  repair_state_.handover = handover_;
  summary_.blocks.resize(mark_.blocks());
  next_scope_ = {{open, length_of(mark_)}};
  rewind(std::exchange(done_, nullptr));
}

void SessionScan::rewind(Callback<Ok> done) {
  const bool lists_open = end_ == End::kKnown ? !skips_open_ : ends_at_a_snapshot_;
  unlisted_ = view_.manifest().extents_size() - (lists_open ? 0 : 1);
  next_batch(std::move(done));
}

// The owner may drop extents during a long scan. Those are skipped, once the records that replaced
// them have been learned.
void SessionScan::next_batch(Callback<Ok> done) {
  done_ = std::move(done);
  states_.clear();
  inventory_ = {};
  const ManifestRead* read = ctx_.cache.find(view_.manifest().name());
  if (end_ == End::kKnown && full_ && unlisted_ < view_.manifest().extents_size() && read &&
      read->manifest && read->manifest->id() == view_.manifest().id() &&
      read->changed_at > latest().revision()) {
    return catch_up(view_of(ctx_, *read), [this] { list_batch(); });
  }
  list_batch();
}

void SessionScan::list_batch() {
  InventoryScope scope;
  uint64_t records = 0;
  for (; unlisted_ > 0; --unlisted_) {
    const wire::Extent& extent = view_.manifest().extents(unlisted_ - 1);
    const ExtentId id{extent.id()};
    if (!full_ && !before_.scope.contains(id)) continue;
    if (later_ && !find_extent(later_->manifest(), id)) continue;
    const uint32_t from = full_ ? 0 : before_.scope.at(id);
    const uint32_t length = length_of(mark_of(extent, mark_));
    records += length - std::min(from, length);
    if (scope.size() == kExtentsPerBatch || (!scope.empty() && records > ctx_.batch_records)) break;
    scope[id] = from;
  }
  const ListingOptions options{.stamp = stamp_, .kept = handover_ ? &handover_->listings : nullptr};
  step_ =
      take_inventory(ctx_, view_.manifest(), scope, options, silent_, [this](Inventory inventory) {
        has_kept_listings_ |= inventory.has_kept_listings;
        inventory_ = std::move(inventory);
        learn_batch();
      });
}

void SessionScan::learn_batch() {
  const bool had_gap = summary_.blocks.has_gap();
  const auto judge = [this, had_gap] {
    is_learned_ |= !has_more();
    examine([this, had_gap] {
      const bool has_new_gap = summary_.blocks.has_gap() && !had_gap;
      if (!has_new_gap && std::ranges::none_of(states_, &ExtentState::may_have_met_a_release)) {
        return conclude(Ok{});
      }
      rescan(has_new_gap);
    });
  };
  if (is_learned_) return judge();
  if (full_) {
    step_ = learn_older(ctx_, summary_, inventory_, mark_, judge);
    return;
  }
  // The batch is empty if the owner has dropped its extents since the scan began.
  if (inventory_.extents.empty() || inventory_.extents.back().extent.mark().closed())
    return judge();
  const ExtentInventory& newest = inventory_.extents.back();
  step_ = learn_newer(ctx_, summary_, newest, mark_, summary_.length, [this, judge](bool whole) {
    if (!whole) return conclude(outdated());
    summary_.set_end(view_, mark_);
    follow_demotions(judge);
  });
}

// Extends the next pass back to the blocks that have become bulk, so that it trims them.
void SessionScan::follow_demotions(std::function<void()> then) {
  const auto work = [this](const Step& step) {
    for (size_t i = step.begin; i < step.end; ++i) {
      const ListedRecord record = inventory_.extents.back().at(i);
      if (record.id.number < before_.listed_up_to) continue;
      const auto block = block_made_bulk(*record.header, before_.blocks, view_.manifest());
      if (!block || summary_.blocks.is_critical(*block)) continue;
      const auto place = summary_.blocks.place_of(*block);
      if (!place || !inventory_.extents.back().runs.includes(mark_, record.id)) continue;
      uint32_t& first = next_scope_.try_emplace(place->extent, UINT32_MAX).first->second;
      first = std::min(first, place->number);
      repair_state_.schedule.pass_by(ctx_.now() + kScanAfterDemotion);
    }
  };
  step_ = in_steps(ctx_.runtime.clock, {inventory_.extents.back().size()}, work, std::move(then));
}

void SessionScan::examine(std::function<void()> then) {
  states_.clear();
  const auto work = [this](const Step& step) {
    const ExtentInventory& contents = inventory_.extents[step.list];
    if (step.begin == 0) {
      states_.emplace_back(ctx_.health, contents, mark_of(contents.extent, mark_), summary_.blocks);
    }
    for (size_t i = step.begin; i < step.end; ++i) states_.back().add(contents.at(i));
  };
  step_ = in_steps(ctx_.runtime.clock, inventory_.sizes(), work, std::move(then));
}

// A record that is still live at a mark chosen after the inventory cannot have been released during
// it. In a forkable session, only the manifest can show that (F2).
void SessionScan::rescan(bool has_new_gap) {
  const auto go_on = [this, has_new_gap] {
    has_new_gap || view_.manifest().has_forkable() ? check_manifest() : conclude(Ok{});
  };
  if (end_ != End::kKnown) return go_on();
  catch_up(latest(), [this, go_on] { examine(go_on); });
}

void SessionScan::catch_up(wire::SessionView view, std::function<void()> then) {
  step_ = learn_up_to_now(ctx_, summary_, std::move(view), silent_,
                          [this, then = std::move(then)](Result<wire::SessionView> reached) {
                            if (!reached) return conclude(reached.error());
                            if (reached->revision() != view_.revision() ||
                                raw(summary_.open) != open_extent(view_.manifest()).id()) {
                              later_ = *std::move(reached);
                            }
                            then();
                          });
}

// Reloads the manifest, because a dropped extent cannot otherwise be told from a lost one. Nor can
// the version of a dropped snapshot. But an owner may drop one at every step, so that ends the scan
// only if such a version seems lost. One that seems short is at worst rebuilt in vain.
void SessionScan::check_manifest() {
  const std::string& name = view_.manifest().name();
  step_ = ctx_.manifests.get(name, Consistency::kLinearizable, [this, &name](const auto& read) {
    if (!read || read->changed_at == view_.revision()) return conclude(Ok{});
    ctx_.cache.learn(name, *read);
    const bool may_miss_a_version =
        end_ != End::kKnown || summary_.blocks.has_gap() ||
        std::ranges::any_of(states_, &ExtentState::has_lost_an_old_version);
    const bool still_holds =
        read->manifest && is_batch_as_in(*read->manifest) &&
        !keeps_other_blocks(*read->manifest, view_.manifest()) &&
        !(may_miss_a_version && has_dropped_a_snapshot(*read->manifest, view_.manifest()));
    conclude(still_holds ? Status(Ok{}) : outdated());
  });
}

bool SessionScan::is_batch_as_in(const wire::Manifest& manifest) const {
  return std::ranges::all_of(inventory_.extents, [&](const ExtentInventory& contents) {
    return is_unchanged(contents.extent, find_extent(manifest, ExtentId{contents.extent.id()}));
  });
}

void SessionScan::conclude(Status status) {
  step_ = nullptr;
  deadline_ = nullptr;
  if (status && later_ && !is_batch_as_in(later_->manifest())) status = outdated();
  failed_ = !status;
  finish(done_, std::move(status));
}

std::set<NodeId> SessionScan::missed_live_holders() const {
  std::set<NodeId> missed;
  names_any(view_.manifest(), [&](NodeId node) {
    if (!ctx_.membership.is_up(node)) return false;
    if (silent_.contains(node) || ctx_.peer(node).is_silent_for(flow::kPingPeriod, ctx_.now()))
      missed.insert(node);
    return false;
  });
  return missed;
}

void SessionScan::hand_over(const std::set<std::pair<ExtentId, int>>& changed) {
  if (!handover_ || failed_ || later_) return;
  for (const auto& [extent, slot] : changed) handover_->listings.forget(extent, slot);
  for (const NodeId node : silent_) {
    if (!ctx_.membership.is_up(node)) handover_->listings.silent.insert(node);
  }
  handover_->news = news_;
  handover_->is_ready = true;
}

void SessionScan::save_cursor() {
  if (!is_learned_ || failed_ || later_ || end_ != End::kKnown) return;
  repair_state_.cursor = std::make_unique<ScanCursor>(
      ScanCursor{std::move(summary_), std::move(next_scope_), length_of(mark_), mark_.blocks()});
}

}  // namespace shardkeep::repair
