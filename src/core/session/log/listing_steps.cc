#include "core/session/log/listing_steps.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "core/paxos/mark.h"
#include "core/session/log/catch_up.h"
#include "core/session/tuning.h"

namespace shardkeep {
namespace {

size_t records_left_in(const Log& log, const wire::Extent& sealed) {
  const uint32_t length = length_of(sealed.mark());
  return length - std::min(length, log.first_unseen(ExtentId{sealed.id()}));
}

// Block 0 is in the last extent that changed it, and the last blocks are usually in the last one.
const wire::Extent* extent_of_first_critical_block(const wire::Manifest& manifest) {
  const wire::Extent* found = nullptr;
  for (const wire::Extent& extent : manifest.extents()) {
    if (!extent.mark().closed()) break;
    if (manifest.critical_first() > 0) {
      if (extent.mark().unchanged_below() == 0) found = &extent;
    } else if (manifest.critical_last() > 0 || (!found && extent.mark().pins())) {
      found = &extent;
    }
  }
  return found;
}

// The extents that change the lowest blocks come first.
std::vector<const wire::Extent*> extents_left(const Log& log, const HeaderLister& lister) {
  std::vector<const wire::Extent*> left;
  for (const wire::Extent& extent : log.manifest().extents()) {
    if (records_left_in(log, extent) > 0 && !lister.has_asked_about(ExtentId{extent.id()})) {
      left.push_back(&extent);
    }
  }
  std::ranges::stable_sort(left, {}, [](auto* extent) { return extent->mark().unchanged_below(); });
  return left;
}

class ListTheRest : public Operation {
 public:
  ListTheRest(Context& context, Log& log, HeaderLister& lister,
              std::function<Pending(Callback<Ok>)> confirm, Callback<Ok> done)
      : context_(context),
        log_(log),
        lister_(lister),
        confirm_(std::move(confirm)),
        step_records_(kSecondListingStepFactor * context.limits.records_listed_at_once),
        done_(std::move(done)),
        step_(context.runtime.clock.after({}, [this] { take_step(); })) {}

 private:
  // Each step is twice as long as the last. The early ones then hardly delay the first reads, with
  // which they share connections, and the number of round trips stays small.
  ListingScope next_scope() {
    std::set<ExtentId> scope;
    size_t records = 0;
    for (const wire::Extent* extent : extents_left(log_, lister_)) {
      scope.insert(ExtentId{extent->id()});
      records += records_left_in(log_, *extent);
      if (records >= step_records_) break;
    }
    step_records_ = 2 * records;
    return scope.empty() ? std::nullopt : ListingScope(std::move(scope));
  }

  void take_step() {
    context_.runtime.counters.add("table.later_steps");
    auto on_filled = [this](Result<GapsFilled> filled) {
      if (!filled) return finish(done_, filled.error());
      if (filled->newer_view) return discard_dropped(*std::move(filled->newer_view));
      if (filled->complete && log_.last_gap()) return take_step();
      if (!log_.has_unconfirmed_gaps()) return finish(done_, Ok{});
      step_ = confirm_([this](const Status&) { finish(done_, Ok{}); });
    };
    step_ = fill_gaps(context_, log_, lister_, next_scope(), std::nullopt, std::move(on_filled));
  }

  // The resume's manifest was stale, and may have extents that the last owner has dropped.
  void discard_dropped(wire::SessionView newer) {
    step_ = confirm_([this, newer = std::move(newer)](const Status& status) {
      if (!status && !status.is(ErrorCode::kLostForNow)) return finish(done_, status);
      if (status) log_.discard_dropped(newer);
      take_step();
    });
  }

  Context& context_;
  Log& log_;
  HeaderLister& lister_;
  std::function<Pending(Callback<Ok>)> confirm_;
  size_t step_records_;
  Callback<Ok> done_;
  Pending step_;
};

}  // namespace

ListingScope first_listing_step(const Log& log, const HeaderLister& lister,
                                const wire::Manifest& manifest, const Limits& limits) {
  size_t records = 0;
  for (const wire::Extent& extent : manifest.extents()) records += records_left_in(log, extent);
  if (records <= limits.records_listed_at_once) return std::nullopt;
  std::set scope{ExtentId{open_extent(manifest).id()}};
  if (const wire::Extent* sealed = extent_of_first_critical_block(manifest)) {
    scope.insert(ExtentId{sealed->id()});
  }
  // The resume may have begun with a stale manifest. No later step takes on what it asked for then.
  for (const wire::Extent& extent : manifest.extents()) {
    if (lister.has_asked_about(ExtentId{extent.id()})) scope.insert(ExtentId{extent.id()});
  }
  return scope;
}

bool has_listing_steps_left(const Log& log, const HeaderLister& lister) {
  return !extents_left(log, lister).empty();
}

Pending list_the_rest(Context& context, Log& log, HeaderLister& lister,
                      std::function<Pending(Callback<Ok>)> confirm, Callback<Ok> done) {
  return std::make_unique<ListTheRest>(context, log, lister, std::move(confirm), std::move(done));
}

}  // namespace shardkeep
