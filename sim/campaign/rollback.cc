#include "sim/campaign/rollback.h"

#include <algorithm>

#include "sim/cluster/script.h"
#include "sim/world/random.h"

namespace shardkeep::sim {
namespace {

class Rollback {
 public:
  Rollback(OracleContext& ctx, const SeedConfig& config, Workload& workload,
           ConvergenceCheck& convergence)
      : ctx_(ctx),
        cluster_(ctx.cluster),
        config_(config),
        workload_(workload),
        convergence_(convergence),
        random_(cluster_.world().random().next()) {}

  void run() {
    convergence_.forget_the_dead();  // The command would wait for them.
    workload_.start();
    wait(spread(random_, 10ms, config_.round_length));
    cluster_.world().trace().say("OPERATOR backs etcd up");
    const KeySpace backup = cluster_.etcd().keys();
    wait(spread(random_, 10ms, config_.round_length));
    workload_.stop();
    if (!convergence_.run_until([&] { return workload_.is_quiet(); }, 10min)) return;
    // Often long enough for what was deleted or overwritten to be freed.
    wait(chance(random_, 0.5) ? spread(random_, 1ms, 4min) : 4min);
    if (ctx_.verdict.failed() || convergence_.is_short_of_memory()) return;
    go_back_to(backup);
    if (!accept()) return;
    wait(5s);  // The ledger lets a node's silence excuse a loss for a few seconds.
    convergence_.after_round();
    workload_.start();
    wait(config_.round_length / 2);
    workload_.stop();
    convergence_.after_round();
  }

 private:
  void wait(Duration span) {
    convergence_.run_until([] { return false; }, span);
  }

  void go_back_to(const KeySpace& backup) {
    std::set<uint64_t> alive;
    for (Workload::Session& session : workload_.sessions()) {
      if (const auto manifest = cluster_.session(session.oracle.name()))
        alive.insert(manifest->id());
    }
    for (Client& client : cluster_.clients()) client.restart();
    std::vector<Node*> down;
    const bool nodes_fail = chance(random_, 0.4);
    for (Node& node : cluster_.nodes()) {
      if (!nodes_fail || !node.is_up()) continue;
      node.has_disk() ? node.power_off() : node.crash();
      down.push_back(&node);
    }
    cluster_.world().trace().say("FAULT etcd is rolled back");
    cluster_.world().counters().add("sim.rollbacks");
    ctx_.evictions.begin_a_rollback();
    cluster_.etcd().roll_back_to(backup);
    cluster_.etcd().renew_id();
    for (Node* node : down) node->has_disk() ? node->power_on() : node->start();
    for (Workload::Session& session : workload_.sessions()) {
      const auto manifest = cluster_.session(session.oracle.name());
      const bool is_kept = manifest && alive.contains(manifest->id());
      std::set<std::string> listed;
      const wire::Forkable forkable = is_kept ? manifest->forkable() : wire::Forkable();
      for (const wire::Snapshot& snapshot : forkable.snapshots()) {
        if (!snapshot.dropped()) listed.insert(snapshot.label());
      }
      session.oracle.note_rollback(is_kept, listed);
      if (manifest && !is_kept) deleted_since_.insert(session.oracle.name());
    }
  }

  std::optional<epoch::Acceptance> run_the_command(epoch::AcceptOptions options) {
    options.cluster = cluster_.id();
    for (Node& node : cluster_.nodes()) {
      if (node.is_up()) options.seeds.push_back(node.host().address);
    }
    const Future<epoch::Acceptance> accepted(cluster_.world());
    cluster_.client("auditor").accept_rollback(options, accepted.callback());
    if (accepted.ok()) return *accepted;
    ctx_.verdict.violation("accepting the rollback fails: " + accepted.wait().error().message);
    return std::nullopt;
  }

  // The operator gives up the sessions that the backup lacks, and deletes again those that have
  // come back.
  bool accept() {
    if (!run_the_command({.without_newer_nodes = true})) return false;
    for (const std::string& name : deleted_since_) {
      const Future<Ok> removed = ScriptedSession::remove(cluster_.client("auditor"), name);
      if (removed.ok() || removed.outcome() == "not_found") continue;
      ctx_.verdict.violation(name + " has come back, and its removal ends " + removed.outcome());
    }
    const auto outcome =
        run_the_command({.without_newer_nodes = true, .frees_later_sessions = true});
    if (!outcome) return false;
    for (const auto& [name, why] : outcome->left)
      ctx_.verdict.violation(fmt::format("after the rollback, {} is left: {}", name, why));
    for (const std::string& name : outcome->held_back)
      ctx_.verdict.violation(fmt::format("after the rollback, {} is held back", name));
    if (!outcome->later_error.empty()) ctx_.verdict.violation(outcome->later_error);
    ctx_.evictions.end_a_rollback();
    return !ctx_.verdict.failed();
  }

  OracleContext& ctx_;
  Cluster& cluster_;
  const SeedConfig& config_;
  Workload& workload_;
  ConvergenceCheck& convergence_;
  Random random_;
  std::set<std::string> deleted_since_;
};

}  // namespace

void roll_etcd_back(OracleContext& ctx, const SeedConfig& config, Workload& workload,
                    ConvergenceCheck& convergence) {
  if (!config.rolls_etcd_back || ctx.verdict.failed() || !ctx.lost_contents.empty()) return;
  Rollback(ctx, config, workload, convergence).run();
}

}  // namespace shardkeep::sim
