#include "core/repair/repair_pass.h"

#include <algorithm>

#include "base/backoff.h"
#include "core/paxos/mark.h"
#include "core/repair/balance.h"
#include "core/repair/manifest_changes.h"
#include "core/repair/time_to_live.h"
#include "core/repair/trim.h"

namespace shardkeep::repair {
namespace {

constexpr Duration kPatienceWithCatalog = 15s;
constexpr Duration kPatienceWithReserved = 1s;
constexpr Duration kGiveWayToResume = 1s;
constexpr Duration kRetryTrimAfter = 10s;
constexpr Backoff kBackoff{.first = 5ms, .longest = 30s};
constexpr int kFruitlessAfterSetback = 7;

constexpr const char* kEndLost =
    "most nodes of its open extent lost their memory or their votes, so the end of its log is "
    "unknown: open it with `salvage`, `shardkeep recover` it, or delete it with `force`";
constexpr const char* kEndUnreachable =
    "most nodes of its open extent do not answer: bring them back";
constexpr const char* kNoRoom = "nodes are too full to take its fragments: free or add memory";
constexpr const char* kNoProgress =
    "nodes keep failing to rebuild its fragments: check the network between them";

}  // namespace

bool Dossier::knows(ExtentId extent, const wire::Mark& other) const {
  return extent == open && other.owner() == mark.owner() && length_of(other) == length_of(mark);
}

Visit::Visit(Workshop& shop, Dossier& dossier, const ManifestRead& read,
             std::function<void()> on_errands, std::function<void()> done)
    : shop_(shop),
      dossier_(dossier),
      began_(shop.now()),
      on_errands_(std::move(on_errands)),
      done_(std::move(done)) {
  const Time now = began_;
  const bool full = dossier.next_full_visit_at() <= now;
  const bool settle = dossier.strays_since && now - *dossier.strays_since >= kPatienceWithStrays;
  if (settle) shop.runtime.counters.add("repair.settles");
  if (full) dossier.full_visit_at = Time::max();
  if (dossier.quiet_at <= now) dossier.quiet_at = Time::max();
  dossier.short_visit_at = Time::max();
  look_.emplace(shop, dossier, read, full, settle,
                [this](const Status& status) { on_batch(status); });
}

void Visit::on_batch(const Status& status) {
  if (!status) return come_back_soon();
  Findings findings = look_->findings();
  findings.may_swap = !without_catalog_;
  findings.may_free = look_->end() == Look::End::kKnown;  // R8.
  step_ = plan_batch(shop_, findings, agenda_, orders_, [this] { on_planned(); });
}

// A batch's orders go with it, so they are carried out now or left to the next visit. They are left
// if the manifest is to be changed first, since one swap serves all batches.
void Visit::on_planned() {
  if (shop_.settings().paused()) {
    std::erase_if(agenda_.changes, [](auto& c) { return c.kind == SlotChange::Kind::kBegin; });
    orders_.restores.clear();
  }
  had_errands_ |= orders_.has_errands();
  if (without_catalog_) agenda_.obstacle = dossier_.obstacle;
  if (!look_->has_more()) return without_catalog_ ? send_errands() : on_looked();

  shop_.runtime.counters.add("repair.further_batches");
  const auto go_on = [this] {
    orders_ = {};
    look_->next_batch([this](const Status& status) { on_batch(status); });
  };
  const bool must_wait = agenda_.roll || !agenda_.changes.empty() || !look_->is_full() ||
                         dossier_.turn_at > shop_.now();
  if (!orders_.has_errands()) return trim_batch(go_on);
  must_wait ? go_on() : run_batch(go_on);
}

void Visit::trim_batch(std::function<void()> then) {
  if (orders_.surpluses.empty() || agenda_.has_work || without_catalog_ ||
      look_->end() != Look::End::kKnown) {
    return then();
  }
  step_ = trim(shop_, look_->view(), look_->stamp(), std::move(orders_.surpluses),
               [this, then = std::move(then)](const Status& status) {
                 // Not worth an alarm, but worth coming back for.
                 if (!status) dossier_.visit_fully_by(shop_.now() + kRetryTrimAfter);
                 then();
               });
}

void Visit::run_batch(std::function<void()> then) {
  runs_errands_ = dossier_.busy = true;
  on_errands_();
  const auto after_restores = [this, then = std::move(then)](ErrandResults results) {
    results_.done += results.done;
    results_.failed += results.failed;
    results_.met_full_node |= results.met_full_node;
    if (look_->has_more()) runs_errands_ = false;
    then();
  };
  step_ = run_errands(shop_, adoptions_of(orders_, look_->view().manifest()),
                      [this, after_restores](ErrandResults) {
                        step_ = run_errands(shop_, restores_of(orders_), after_restores);
                      });
}

void Visit::on_looked() {
  shop_.runtime.counters.add(look_->is_full() ? "repair.full_visits" : "repair.short_visits");
  note_mark();
  note_agenda();
  if (expiry() && *expiry() <= shop_.now()) {
    return change_manifest(expire(shop_, look_->view(), look_->mark(),
                                  [this](const Status& status) { on_changed(status); }));
  }
  trim_batch([this] { act(); });
}

void Visit::note_mark() {
  const Time now = shop_.now();
  const auto since = [now](bool holds, std::optional<Time> before) {
    return holds ? std::optional(before.value_or(now)) : std::nullopt;
  };
  const ExtentId open{open_extent(look_->view().manifest()).id()};
  if (look_->end() == Look::End::kKnown && !dossier_.knows(open, look_->mark())) {
    if (std::exchange(dossier_.open, open) != open) dossier_.reserved_since.reset();
    dossier_.mark = look_->mark();
    dossier_.used_at = now;
    dossier_.strays_since.reset();
  }
  dossier_.strays_since = since(agenda_.has_strays, dossier_.strays_since);
  const bool is_reserved = !look_->view().manifest().successors().empty();
  dossier_.reserved_since = since(is_reserved, dossier_.reserved_since);
  // Whoever reserved a successor gets a moment to finish the roll.
  if (dossier_.reserved_since && now - *dossier_.reserved_since >= kPatienceWithReserved &&
      look_->end() == Look::End::kKnown) {
    agenda_.roll = agenda_.has_work = true;
  }
}

void Visit::note_agenda() {
  const BlockTable& table = look_->summary().blocks;
  if (look_->is_full()) {
    dossier_.blocks = {};
    dossier_.untraced_blocks = 0;
    dossier_.bytes_left = agenda_.bytes_left;
    dossier_.busy = agenda_.has_work || agenda_.unsure;
    if (!dossier_.busy && dossier_.turn_at <= began_) dossier_.turn_at.reset();
    dossier_.waiting = agenda_.grace_ends.has_value();
    if (!agenda_.has_work || !agenda_.obstacle.empty()) dossier_.obstacle = agenda_.obstacle;
  }
  if (look_->end() != Look::End::kKnown) {
    const bool lost = look_->end() == Look::End::kLost;
    dossier_.obstacle = lost ? kEndLost : kEndUnreachable;
    // Its length may never have been known here, and somebody must be paged all the same.
    const uint32_t blocks = std::max({table.size(), dossier_.mark.blocks(), 1U});
    if (lost) dossier_.untraced_blocks = blocks;
    return;
  }
  dossier_.blocks = table.counts();
  dossier_.untraced_blocks = table.untraced_blocks();
}

std::optional<Time> Visit::expiry() const {
  const std::optional<Duration> ttl = time_to_live(look_->view().manifest());
  if (!ttl || look_->end() != Look::End::kKnown) return std::nullopt;
  return dossier_.used_at + *ttl;
}

void Visit::act() {
  if (agenda_.has_work && dossier_.turn_at > shop_.now()) {
    dossier_.visit_fully_by(*dossier_.turn_at);
    return end();
  }
  if (!look_->is_full()) {
    if (agenda_.has_work && dossier_.fruitless_visits == 0) dossier_.visit_fully_by(shop_.now());
    return end();
  }
  const auto on_changed = [this](const Status& status) { this->on_changed(status); };
  if (agenda_.roll) {
    const Time calm_at = dossier_.contested_at + kGiveWayToResume;
    if (calm_at > shop_.now() && !std::exchange(dossier_.gave_way, true)) {
      dossier_.visit_fully_by(calm_at);
      return end();
    }
    dossier_.gave_way = false;
    return change_manifest(roll(shop_, look_->view(), {}, on_changed));
  }
  if (agenda_.changes.empty()) return send_errands();
  change_manifest(change_slots(shop_, look_->view().manifest(), agenda_.changes, on_changed));
}

void Visit::change_manifest(Pending change) {
  step_ = std::move(change);
  limit([this] { on_changed(Error{ErrorCode::kUnavailable, "etcd does not answer"}); });
}

void Visit::limit(std::function<void()> on_timeout) {
  deadline_ = shop_.runtime.clock.after(kPatienceWithCatalog, std::move(on_timeout));
}

void Visit::on_changed(const Status& status) {
  step_ = nullptr;
  deadline_ = nullptr;
  if (status || status.is(ErrorCode::kNotFound) || !look_->is_full()) return come_back_soon();
  shop_.runtime.counters.add("repair.failed_changes");
  dossier_.obstacle = "its manifest cannot be changed: " + status.error().message;
  dossier_.fruitless_visits = std::max(dossier_.fruitless_visits, kFruitlessAfterSetback);
  without_catalog_ = true;
  had_errands_ = false;
  agenda_ = {};
  orders_ = {};
  look_->rewind([this](const Status& status) { on_batch(status); });
}

void Visit::send_errands() {
  if (!had_errands_) return end_at_rest();
  run_batch([this] { end_after_errands(); });
}

void Visit::end_after_errands() {
  if (results_.done > 0) {
    dossier_.fruitless_visits = 0;
    dossier_.obstacle = agenda_.obstacle;
  } else if (results_.failed > 0 && dossier_.fruitless_visits >= kFruitlessAfterSetback) {
    dossier_.obstacle = results_.met_full_node ? kNoRoom : kNoProgress;
    if (results_.met_full_node && look_->end() == Look::End::kKnown) return look_for_room();
  }
  come_back_soon();
}

void Visit::look_for_room() {
  limit([this] { come_back_soon(); });
  step_ = leave_full_nodes(shop_, look_->view(), agenda_.loads,
                           [this](const Result<bool>&) { come_back_soon(); });
}

void Visit::end_at_rest() {
  if (agenda_.grace_ends) dossier_.visit_fully_by(*agenda_.grace_ends);
  if (agenda_.unsure || !agenda_.obstacle.empty() || look_->end() == Look::End::kUnreachable) {
    dossier_.fruitless_visits = std::max(dossier_.fruitless_visits, kFruitlessAfterSetback);
    return come_back_soon();
  }
  dossier_.fruitless_visits = 0;
  const bool is_well = !dossier_.busy && !dossier_.waiting && dossier_.obstacle.empty();
  is_well&& dossier_.routine_at <= began_ && !shop_.settings().paused() ? even_out() : end();
}

void Visit::even_out() {
  limit([this] { end(); });
  step_ = balance(shop_, look_->view(), agenda_.loads, [this](const Result<bool>& moved) {
    if (moved && *moved) dossier_.routine_at = shop_.now() + balancing_pause(shop_);
    end();
  });
}

void Visit::come_back_soon() {
  const Duration backoff = kBackoff.delay(dossier_.fruitless_visits++);
  dossier_.visit_fully_by(shop_.now() + shop_.runtime.random.around(backoff));
  end();
}

void Visit::end() {
  if (dossier_.routine_at <= began_)
    dossier_.routine_at = shop_.now() + shop_.runtime.random.around(kRoutineInterval);
  // What was due when this visit began has been tried, and waits for the backoff.
  const auto remind = [&](std::optional<Time> since, Duration after) {
    if (!since || *since + after <= began_) return;
    dossier_.short_visit_at = std::min(dossier_.short_visit_at, *since + after);
  };
  remind(dossier_.strays_since, kPatienceWithStrays);
  remind(dossier_.reserved_since, kPatienceWithReserved);
  remind(expiry(), {});
  if (dossier_.quiet_at != Time::max()) look_->leave_bookmark();
  finish(done_);
}

}  // namespace shardkeep::repair
