#include "repair/look.h"

#include <algorithm>

#include "mark/mark.h"
#include "repair/extent_state.h"
#include "repair/swap.h"
#include "session/catch_up.h"

namespace shardkeep::repair {
namespace {

constexpr Duration kPatience = 4s;

Error outdated() { return {ErrorCode::kUnavailable, "the manifest has changed"}; }

}  // namespace

Look::Look(Workshop& shop, Dossier& dossier, const ManifestRead& read, bool full, bool settle,
           Callback<Ok> done)
    : shop_(shop),
      dossier_(dossier),
      full_(full),
      done_(std::move(done)),
      view_(view_of(shop, read)) {
  const Intent intent{settle ? Intent::Kind::kSettle : Intent::Kind::kObserve};
  // The mark with which the open extent started was chosen too, if long ago.
  const auto without = [this](End end) { on_end(open_extent(view_.manifest()).mark(), end); };
  step_ = find_log_end(shop.context, view_, intent, [this, without](Result<LogEnd> found) {
    if (found.is(ErrorCode::kNotFound)) return conclude(found.error());
    if (!found) {
      const bool for_good = found.is(ErrorCode::kLost) && !found.error().may_return;
      return without(for_good ? End::kLost : End::kUnreachable);
    }
    view_ = std::move(found->view);
    learn(shop_, view_);
    on_end(std::move(found->mark), End::kKnown);
  });
  limit([without] { without(End::kUnreachable); });
}

void Look::on_end(wire::Mark mark, End end) {
  deadline_ = nullptr;
  mark_ = std::move(mark);
  end_ = end;
  full_ |= end != End::kKnown || !dossier_.log || log().view().revision() != view_.revision();
  const ExtentId open{open_extent(view_.manifest()).id()};
  if (full_) {
    dossier_.log.emplace();
    dossier_.scope.clear();
    for (const auto& extent : view_.manifest().extents()) dossier_.scope[ExtentId{extent.id()}] = 0;
    if (end != End::kKnown) dossier_.scope.erase(open);
  }
  records_seen_before_ = length_of(log().mark());
  dossier_.log->advance(LogEnd{view_, mark_});
  step_ = take_census(shop_, view_.manifest(), dossier_.scope, shop_.runtime.random.next() | 1,
                      [this](Census census) {
                        census_ = std::move(census);
                        on_census();
                      });
}

void Look::on_census() {
  for (const auto& [extent, stock] : census_.extents) {
    for (const auto& [id, header] : stock.headers) dossier_.log->learn(extent, header, {});
  }
  dossier_.scope = {{ExtentId{open_extent(view_.manifest()).id()}, length_of(mark_)}};
  if (!full_) follow_demotions(records_seen_before_);
  if (!seems_short()) return conclude(Ok{});
  end_ == End::kKnown ? look_again() : check_manifest();
}

// The next visit goes back as far as the blocks that have become bulk, to trim them.
void Look::follow_demotions(uint32_t from) {
  const auto& headers = census_.extents.at(ExtentId{open_extent(view_.manifest()).id()}).headers;
  for (auto at = headers.lower_bound({from}); at != headers.end(); ++at) {
    const auto& [id, header] = *at;
    if (!header.has_demotes() || !includes(mark_, id)) continue;
    const Version* version = log().table().version(header.demotes());
    if (!version) continue;
    uint32_t& first = dossier_.scope.try_emplace(version->extent, UINT32_MAX).first->second;
    first = std::min(first, version->place.number);
    dossier_.short_visit_at = std::min(dossier_.short_visit_at, shop_.now() + 500ms);
  }
}

bool Look::seems_short() const {
  return log().last_gap() || std::ranges::any_of(census_.extents, [&](const auto& entry) {
           const ExtentState state(findings(), *find_extent(view_.manifest(), entry.first),
                                   entry.second);
           return std::ranges::any_of(state.live, [](const LiveRecord& record) {
             return static_cast<int>(record.held.count()) < record.wanted;
           });
         });
}

// A record that is still live at a mark chosen after the census cannot have been released during
// it.
void Look::look_again() {
  later_.emplace(log());
  survey_.emplace(shop_.context, *later_);
  step_ = catch_up(shop_.context, *later_, *survey_, view_, {Intent::Kind::kObserve},
                   [this](const Status& status) {
                     if (status.is(ErrorCode::kNotFound)) return conclude(status);
                     if (later_->view().revision() == view_.revision()) return check_manifest();
                     learn(shop_, later_->view());
                     conclude(outdated());
                   });
  limit([this] { conclude(outdated()); });
}

// An extent that has been dropped looks just like one that is lost.
void Look::check_manifest() {
  deadline_ = nullptr;
  if (!log().last_gap()) return conclude(Ok{});
  const std::string& name = view_.manifest().name();
  step_ = shop_.manifests.get(name, Consistency::kLinearizable, [this, &name](const auto& read) {
    if (!read || read->changed_at == view_.revision()) return conclude(Ok{});
    shop_.cache.learn(name, *read);
    conclude(outdated());
  });
}

void Look::limit(std::function<void()> on_timeout) {
  deadline_ = shop_.runtime.clock.after(kPatience, std::move(on_timeout));
}

void Look::conclude(Status status) {
  step_ = nullptr;
  deadline_ = nullptr;
  survey_.reset();
  finish(done_, std::move(status));
}

}  // namespace shardkeep::repair
