#include <fmt/format.h>

#include "app/cli/ask.h"
#include "app/cli/commands.h"
#include "app/client/settings.h"
#include "app/daemon/fatal_error.h"
#include "base/printable.h"
#include "core/epoch/procedure.h"

namespace shardkeep::cli {
namespace {

constexpr size_t kSessionsExplained = 10;

void print_outcome(const epoch::Acceptance& outcome) {
  if (outcome.has_begun_it) fmt::print("The cluster has begun a new epoch.\n");
  for (const std::string& name : outcome.cut_short) {
    if (outcome.left.contains(name)) continue;
    fmt::print("{}: recovered, but its last writes could not be found\n", printable(name));
  }
  for (const std::string& name : outcome.lost) {
    fmt::print("{}: lost, as nothing is left of it; `shardkeep rm` removes it\n", printable(name));
  }
  for (const auto& [name, why] : outcome.unreadable) fmt::print("{}: {}\n", printable(name), why);
  size_t explained = 0;
  for (const auto& [name, why] : outcome.left) {
    if (++explained > kSessionsExplained) break;
    fmt::print("{}: not recovered yet: {}\n", printable(name), why);
  }
  fmt::print("Sessions recovered: {}. Lost: {}. Still to recover: {}.\n", outcome.recovered,
             outcome.lost.size(), outcome.left.size());
  std::fflush(stdout);
}

std::string advice_for(const epoch::Acceptance& outcome) {
  std::string advice = "some sessions are not recovered yet, and nothing of theirs is freed. ";
  if (!outcome.silent_members.empty()) {
    advice += fmt::format("Start these nodes, or `shardkeep forget` them: {}. ",
                          fmt::join(outcome.silent_members, ", "));
  }
  if (outcome.awaits_newer_nodes) {
    advice +=
        "Start the nodes that joined after the snapshot. If none is left to start, run this "
        "command with --without-newer-nodes, which gives up what no member has. ";
  }
  return advice;
}

// Says so whenever it waits for something else than before.
auto telling_of_waits() {
  return [told = std::string()](const epoch::Acceptance& so_far) mutable {
    const std::string advice = advice_for(so_far);
    if (std::exchange(told, advice) != advice) fmt::print(stderr, "Waiting: {}\n", advice);
  };
}

}  // namespace

void run_accept_restore(const ClientOptions& cluster, AcceptFlags flags) {
  EventLoop loop(or_throw(find_credentials(cluster)));
  const Seeds seeds = or_throw(find_seeds(cluster));
  // Nodes that have started against an empty etcd list no members, so only the id finds those.
  const ClusterId id = seeds.cluster.id != ClusterId{}
                           ? seeds.cluster.id
                           : ClusterId{list_members(loop, cluster).cluster()};
  const epoch::AcceptOptions options{.seeds = seeds.addresses,
                                     .cluster = id,
                                     .patience = cluster.timeout,
                                     .even_if_unnoticed = flags.even_if_unnoticed,
                                     .without_newer_nodes = flags.without_newer_nodes,
                                     .waits_for_nodes = flags.waits_for_nodes,
                                     .on_waiting = telling_of_waits()};
  Context context(loop.runtime(), loop.transport(), options.seeds);
  std::optional<Result<epoch::Acceptance>> result;
  const Pending accepting = epoch::accept_rollback(context, options, [&](auto ended) {
    result = std::move(ended);
    loop.stop();
  });
  loop.run();
  const epoch::Acceptance outcome = or_throw(*std::move(result));
  if (outcome.epoch == 0) {
    throw FatalError(ErrorCode::kInvalid,
                     "no seed has noticed a rollback of etcd, so nothing was changed. If it has "
                     "kept its old --initial-cluster-token, add --even-if-unnoticed");
  }
  if (!outcome.has_begun_it) fmt::print("No seed has noticed a rollback since the last one.\n");
  print_outcome(outcome);
  if (!outcome.left.empty())
    throw FatalError(ErrorCode::kUnavailable, advice_for(outcome) + "Running it again is harmless");
}

}  // namespace shardkeep::cli
