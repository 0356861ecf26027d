// Counters that a campaign of 2,000 seeds must raise. If one stays at zero, the code behind it has
// gone untested, and the mix needs a way to get there.
#pragma once

#include <array>

namespace shardkeep::sim {

inline constexpr std::array kRareBranches{
    "audit.salvages",
    "catalog.own_write_recognised",
    "catalog.resent_to_new_leader",
    "catalog.swap_lost",
    "collector.holdings_freed",
    "collector.outdated_proofs",
    "compaction.extents_dropped",
    "compaction.extents_emptied",
    "directory.hedges",
    "gateway.agreement_failed",
    "holder.corrupt_puts",
    "holder.full",
    "holder.trims_refused",
    "holder.wrong_incarnation",
    "mark.found_closed",
    "mark.no_majority",
    "mark.reader_write_backs",
    "mark.refusals",
    "mark.rolls_finished_for_others",
    "membership.refuted",
    "nemesis.restarts_of_all",
    "nemesis.rollbacks_of_all",
    "owner.fenced",
    "owner.retakes",
    "owner.rolls",
    "owner.rolls_followed",
    "owner.rolls_overtaken",
    "owner.stuck",
    "read.checksum_mismatches",
    "read.hedges",
    "read.lost",
    "read.searches",
    "read.versions_moved",
    "repair.alerts",
    "repair.bytes_rebuilt",
    "repair.failed_changes",
    "repair.releases",
    "repair.rolls",
    "repair.settles",
    "repair.swaps",
    "server.kept_incarnations",
    "server.unannounced_stops",
    "store.corrupt_fragments",
    "store.corrupt_headers",
    "table.gaps_left",
    "table.stale_manifests",
    "write.behind_a_failure",
    "write.hedges",
    "write.housekeeping_given_up",
    "write.promotions",
    "write.sent_again",
    "write.short_of_target",
};

}  // namespace shardkeep::sim
