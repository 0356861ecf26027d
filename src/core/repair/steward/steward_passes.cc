// Which of a steward's sessions get a pass next.
#include <algorithm>

#include "base/check.h"
#include "core/catalog/fleet_pace.h"
#include "core/repair/steward/steward.h"
#include "core/repair/tuning.h"

namespace shardkeep::repair {
namespace {

bool is_paced(const SessionRepairState& state, Time now) {
  return state.schedule.is_full_pass_due(now) && !state.window.is_awaited();
}

}  // namespace

// Memory that was added is put to use at the pace of balance.h instead.
void Steward::space_routine_pass(ManagedSession& managed) {
  const Time now = ctx_.now();
  PassSchedule& schedule = managed.repair_state.schedule;
  if (!schedule.is_routine_due(now) || schedule.is_more_than_routine_due(now) || is_balancing() ||
      std::exchange(managed.has_waited_for_routine, true)) {
    return;
  }
  next_routine_pass_ =
      std::max(next_routine_pass_, now - kRoutinePassBurst * kRoutinePassGap) + kRoutinePassGap;
  schedule.set_routine_pass(std::max(next_routine_pass_, now));
}

void Steward::find_due_sessions() {
  const Time now = ctx_.now();
  while (queue_.first_wait_ends() <= now) {
    ctx_.runtime.counters.add("repair.schedules_examined");
    ManagedSession& managed = managed_.find(queue_.first_waiting())->second;
    managed.repair_state.schedule.put_off_turn_if_busy(ctx_.runtime);
    space_routine_pass(managed);
    const Time at = managed.repair_state.schedule.next_pass_at();
    if (at > now) {
      queue_.wait_until(managed.name, at);
      continue;
    }
    queue_.remove(managed.name);
    (is_paced(managed.repair_state, now) ? queue_ : prompt_)
        .make_due(managed.name, at, rank_of(managed));
  }
  wake_by(queue_.first_wait_ends());
}

// The two queues take turns, so that neither starves the other.
std::optional<std::string_view> Steward::take_due() {
  const Time paid_at = ctx_.pace.next_pass_at();
  if (queue_.due() > 0 && paid_at > ctx_.now()) wake_by(paid_at);
  is_prompt_next_ = !is_prompt_next_;
  const bool is_prompt =
      queue_.due() == 0 || paid_at > ctx_.now() || (is_prompt_next_ && prompt_.due() > 0);
  return (is_prompt ? prompt_ : queue_).take_due();
}

void Steward::pay_for_pass(const ManagedSession& managed, const wire::Manifest& manifest) {
  const SessionRepairState& state = managed.repair_state;
  if (!is_paced(state, ctx_.now())) return;
  const int rounds = 1 + std::min(manifest.extents_size(), kMostExtentsPaidFor);
  const bool plans_again = state.handover && state.condition.is_scanned();
  ctx_.pace.pay_for(manifest, plans_again ? kRoundsToPlanAgain : rounds,
                    /*is_urgent=*/rank_of(managed) <= 0);
}

void Steward::start_passes() {
  // The manifests are those of a snapshot that the operator may yet exchange. Until then, whatever
  // a pass closed or freed could cost a session (R13). Only a restart ends this.
  if (ctx_.membership.has_etcd_gone_back()) return;
  find_due_sessions();
  const size_t at_work = passes_.size() + queue_.due() + prompt_.due();
  has_a_backlog_ = ctx_.backlog.is_large() || at_work >= (has_a_backlog_ ? 1 : kSessionsForGroups);
  const auto may_scan = [](const auto& entry) { return !entry.second->runs_tasks(); };
  for (size_t scanning = std::ranges::count_if(passes_, may_scan); scanning < kPassesAtOnce;) {
    const std::optional<std::string_view> next = take_due();
    if (!next) return;
    const std::string session(*next);
    // It may have been deleted, or have another steward.
    if (to_reconsider_.erase(session) > 0) {
      reconsider(session);
      find_due_sessions();
      continue;
    }
    ManagedSession& managed = managed_.at(session);
    check(!managed.pass, "a session has one pass at a time");
    const auto on_step = [this, &managed, session] {
      tell_of_loss(session, managed);
      wake_by(ctx_.now());
    };
    const auto on_done = [this, &managed, on_step] {
      end_pass(managed);
      on_step();
    };
    managed.has_waited_for_routine = false;
    pay_for_pass(managed, *ctx_.cache.find(session)->manifest);
    managed.pass = std::make_unique<RepairPass>(ctx_, managed.repair_state,
                                                *ctx_.cache.find(session), on_step, on_done);
    passes_[managed.name] = managed.pass.get();
    ++scanning;
  }
}

}  // namespace shardkeep::repair
