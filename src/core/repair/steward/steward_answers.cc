// What a steward says of its sessions, to a survey of safety and to `status`.
#include "core/repair/context/stewardship.h"
#include "core/repair/steward/safety.h"
#include "core/repair/steward/steward.h"
#include "core/repair/tuning.h"
#include "wire/extent.h"

namespace shardkeep::repair {

void Steward::judge_one(const std::string& session, ManagedSession& managed,
                        const std::set<NodeId>& stopping, wire::Safety& safety) const {
  if (stopping.empty() && managed.votes)
    return judge_session(ctx_, session, *managed.votes, managed.repair_state, stopping, safety);
  const auto is_stopping = [&](NodeId node) { return stopping.empty() || stopping.contains(node); };
  const auto manifest = ctx_.cache.glance_at(session);
  if (!manifest || !names_any(*manifest, is_stopping)) return;
  const OpenVotes& votes = managed.votes.emplace(open_votes_of(*manifest, ctx_.membership));
  const uint64_t short_before = safety.short_sessions();
  judge_session(ctx_, session, votes, managed.repair_state, stopping, safety);
  if (safety.short_sessions() == short_before) judge_racks(*manifest, stopping, safety);
}

void Steward::judge(const std::set<NodeId>& stopping, wire::Safety& safety) {
  const auto is_stopping = [&](NodeId node) { return stopping.empty() || stopping.contains(node); };
  safety.set_epoch(epoch_);
  for (const std::string& session : to_reconsider_) {
    const ManifestRead* read = managed_.contains(session) ? nullptr : ctx_.cache.find(session);
    if (read && read->manifest && steward_of(*read->manifest, ctx_.membership) == ctx_.self())
      add_unchecked(session, safety);
  }
  const std::pair members(view_of(ctx_.membership),
                          ctx_.membership.member_list().members_version());
  const bool have_members_changed = std::exchange(votes_counted_in_, members) != members;
  for (auto& [session, managed] : managed_) {
    if (have_members_changed) managed.votes.reset();
    judge_one(session, managed, stopping, safety);
  }
  // This node knows more of these sessions than their stewards may.
  std::vector<std::string> untold = reporter_.unreported_damage();
  for (const auto& [session, timer] : handed_over_) {
    if (!managed_.contains(session)) untold.push_back(session);
  }
  for (const std::string& session : untold) {
    const ManifestRead* read = ctx_.cache.find(session);
    if (read && !(read->manifest && names_any(*read->manifest, is_stopping))) continue;
    // No steward objects to a session that has lost its majority for good. It may also have no next
    // steward, because a holder without a vote may hold nothing.
    if (read && !may_regain_a_majority(open_extent(*read->manifest), ctx_.membership)) continue;
    add_unchecked(session, safety);
  }
}

void Steward::for_each_session(const std::function<void(const std::string&)>& visit) const {
  for (const auto& [session, managed] : managed_) {
    if (!managed.released) visit(session);
  }
}

void Steward::report(wire::RepairReport& report) const {
  report.set_cold_sessions(cold_rolls_.size());
  std::map<int, uint64_t> by_margin;
  for (const auto& [session, managed] : managed_) {
    if (managed.released) continue;
    const SessionCondition& condition = managed.repair_state.condition;
    const uint32_t lost = condition.lost_blocks().value_or(0);
    add_loss(report, managed.repair_state.session, lost);
    for (int margin = 0; margin < kMaxSlots; ++margin) {
      if (const uint32_t blocks = condition.blocks().by_margin[margin]) by_margin[margin] += blocks;
    }
    report.set_degraded_blocks(report.degraded_blocks() + condition.blocks().degraded);
    report.set_sessions(report.sessions() + 1);
    report.set_forks(report.forks() + (managed.is_a_fork && !managed.is_retired ? 1 : 0));
    report.set_retired_sessions(report.retired_sessions() + (managed.is_retired ? 1 : 0));
    report.set_busy_sessions(report.busy_sessions() + (condition.is_busy() ? 1 : 0));
    report.set_waiting_sessions(report.waiting_sessions() + (condition.is_waiting() ? 1 : 0));
    report.set_crowded_sessions(report.crowded_sessions() + (condition.is_crowded() ? 1 : 0));
    report.set_lost_blocks(report.lost_blocks() + lost);
    report.set_bytes_left(report.bytes_left() + condition.bytes_left());
    if (lost == 0 && condition.obstacle().empty()) continue;
    report.set_troubled_sessions(report.troubled_sessions() + 1);
    if (report.troubles_size() == kMaxTroubles) continue;
    auto& trouble = *report.add_troubles();
    trouble.set_session(session);
    trouble.set_lost_blocks(lost);
    trouble.set_why(condition.obstacle());
    const ManifestRead* read = ctx_.cache.find(session);
    trouble.set_may_return(
        !condition.nodes_with_remains().empty() ||
        (read && read->manifest && has_a_holder_down(*read->manifest, ctx_.membership)));
  }
  for (const auto& [margin, blocks] : by_margin) {
    auto& entry = *report.add_margins();
    entry.set_margin(margin);
    entry.set_blocks(blocks);
  }
}

}  // namespace shardkeep::repair
