#include "sim/campaign/maintenance.h"

#include <algorithm>

#include "base/check.h"
#include "core/store/format.h"
#include "core/store/storage.h"
#include "sim/world/random.h"

namespace shardkeep::sim {
namespace {

// Longer than repair's grace for a node that has stopped cleanly.
constexpr Duration kPatience = 5min;
constexpr Duration kTimeToRepair = 30min;
constexpr Duration kTimeToStop = 1min;
// The ledger lets a node's silence excuse a loss for a few seconds.
constexpr Duration kTimeForSilenceToExpire = 5s;

Node& started(Node& node) {
  node.start();
  return node;
}

}  // namespace

Maintenance::Maintenance(OracleContext& ctx, const SeedConfig& config, Operator& op,
                         Workload& workload, Mortals& mortals, ConvergenceCheck& convergence)
    : ctx_(ctx),
      cluster_(ctx.cluster),
      config_(config),
      operator_(op),
      workload_(workload),
      mortals_(mortals),
      convergence_(convergence),
      trace_(cluster_.world().trace()),
      random_(cluster_.world().random().next()) {}

void Maintenance::run() {
  if (!config_.procedure || ctx_.verdict.failed()) return;
  // A full cluster may not have been repaired, and `/readyz` says nothing before the first step.
  if (!config_.asks_ok_to_stop && convergence_.is_short_of_memory()) return;
  cluster_.world().counters().add(name_of(*config_.procedure));
  choose_batches();
  carry_out(*config_.procedure);
  workload_.stop();
  trace_.say("OPERATOR has finished");
  wait(kTimeForSilenceToExpire);
  convergence_.after_round();
}

// Any other procedure than a reboot spares one of the first nodes, as the documents tell an
// operator to keep one of the clients' seeds. A machine that was added later may be nobody's seed.
void Maintenance::choose_batches() {
  const bool by_rack = chance(random_, 0.5);
  std::map<std::string, std::vector<Node*>> named;
  for (Node& node : cluster_.nodes()) {
    if (node.is_up()) named[by_rack ? node.rack() : node.name()].push_back(&node);
  }
  for (auto& [name, nodes] : named) batches_.push_back({std::move(nodes), by_rack});
  batches_ = some_of(random_, batches_, batches_.size());
  if (config_.procedure == Procedure::kReboot) return;
  const auto has_a_seed = [&](const Batch& batch) {
    const int first_nodes = config_.shape.racks * config_.shape.nodes_per_rack;
    return std::any_of(cluster_.nodes().begin(), cluster_.nodes().begin() + first_nodes,
                       [&](const Node& seed) { return std::ranges::count(batch.nodes, &seed); });
  };
  const auto spared = std::ranges::find_if(batches_, has_a_seed);
  check(spared != batches_.end(), "the faults leave one of the first nodes");
  batches_.erase(spared);
  const size_t enough_to_lose_data = 2 * config_.shape.server.founding.tolerance() + 2;
  batches_.resize(std::min(enough_to_lose_data, batches_.size()));
}

void Maintenance::carry_out(Procedure procedure) {
  const size_t usual_bytes = config_.shape.arena_bytes;
  switch (procedure) {
    case Procedure::kReboot:
      in_turn([&](Node& node) -> Node& {
        if (chance(random_, 0.7)) return reboot(node, node.memory().size());
        node.lose_witness();
        return started(node);
      });
      return;
    case Procedure::kReplace:
      if (chance(random_, 0.5)) return void(replace_after_starting_successors());
      in_turn([&](Node& node) -> Node& {
        switch_off(node);
        if (chance(random_, 0.3)) forget(node);
        return cluster_.add_node(node.rack(), node.zone());
      });
      return;
    case Procedure::kDrain:
      std::ignore = std::ranges::all_of(
          batches_, [&](const Batch& batch) { return replace_after_draining(batch); });
      return;
    case Procedure::kChangeArena: {
      const Change change = [&](Node& node) -> Node& {
        node.change_arena();
        return started(node);
      };
      if (!in_turn(change)) return;
      workload_.start();
      wait(config_.round_length / 2);
      in_turn(change);  // Each node's old arena still matches its witness.
      return;
    }
    case Procedure::kResize: {
      const size_t bytes = one_of(random_, {kMinArenaBytes, kMinArenaBytes, 2 * usual_bytes});
      in_turn([&](Node& node) -> Node& { return reboot(node, bytes); },
              [&](Node& node) -> Node& { return reboot(node, usual_bytes); });
      return;
    }
    case Procedure::kRename:
      // Nodes that start later find the old names in etcd as well as the new ones.
      if (in_turn([&](Node& node) -> Node& { return rename(node); })) in_turn(started);
      for (const std::string& name : std::exchange(former_names_, {})) forget(name);
      return;
    case Procedure::kMove:
      in_turn([&](Node& node) -> Node& { return move(node); });
      return;
    case Procedure::kChangeAddress:
      in_turn([&](Node& node) -> Node& {
        node.change_host(node.name() + "-moved", node.rack());
        return chance(random_, 0.5) ? started(node) : reboot(node, node.memory().size());
      });
      return;
    case Procedure::kMisconfigure:
      in_turn([&](Node& node) -> Node& { return misconfigure(node); });
      return;
  }
}

bool Maintenance::in_turn(const Change& change, const Change& undo) {
  for (Batch& batch : batches_) {
    work_a_little();
    if (!await_ok_to_stop(batch)) return false;
    stop(batch.nodes);
    for (Node*& node : batch.nodes) node = &change(*node);
    if (await_ready(batch.nodes)) continue;
    if (!undo) return false;
    trace_.say("OPERATOR undoes the change to {}", batch.name());
    stop(batch.nodes);
    for (Node* node : batch.nodes) undo(*node);
    return false;
  }
  return true;
}

// As a cloud's group of machines is renewed: each old one goes once its successor is ready.
bool Maintenance::replace_after_starting_successors() {
  for (const Batch& batch : batches_) {
    work_a_little();
    std::vector<Node*> successors;
    for (const Node* node : batch.nodes) {
      successors.push_back(&cluster_.add_node(node->rack(), node->zone()));
    }
    if (!await_ready(successors) || !await_ok_to_stop(batch)) return false;
    stop(batch.nodes);
    for (Node* node : batch.nodes) switch_off(*node);
  }
  return true;
}

bool Maintenance::replace_after_draining(const Batch& batch) {
  const Node& first = *batch.nodes.front();
  const std::string new_rack = batch.name() == first.rack() ? first.rack() + "-new" : first.rack();
  const auto start_successors = [&] {
    for (size_t i = 0; i < batch.nodes.size(); ++i) cluster_.add_node(new_rack, first.zone());
  };
  const bool starts_first = chance(random_, 0.5);
  if (starts_first) start_successors();
  for (const Node& node : cluster_.nodes()) {
    if (!node.is_up() && node.rack() == batch.name()) forget(node);
  }
  work_a_little();
  trace_.say("OPERATOR drains {}", batch.name());
  operator_.drain(batch.name());
  Pending thaw;
  if (chance(random_, 0.5)) {
    Process& process = one_of(random_, batch.nodes)->process();
    trace_.say("FAULT {} is paused", process.host().name);
    process.pause();
    thaw = cluster_.world().scheduler().after(spread(random_, 1s, 10s), [&] { process.resume(); });
  }
  if (!starts_first) start_successors();
  const bool is_empty = await_signal(batch.name() + " is not drained", [&](Duration limit) {
    return convergence_.holds_within(limit, [&] {
      // A lost session keeps its slots until somebody deletes it, as `status` advises.
      mortals_.remove_the_lost();
      return is_called_empty(batch);
    });
  });
  convergence_.run_until([&] { return std::ranges::all_of(batch.nodes, &Node::is_answering); },
                         kTimeToStop);
  const bool may_stop = is_empty && await_ok_to_stop(batch);
  if (may_stop) {
    stop(batch.nodes);
    for (Node* node : batch.nodes) switch_off(*node);
    for (const Node* node : batch.nodes) forget(*node);
  }
  operator_.undrain(batch.name());
  return may_stop;
}

// Switching off one rack too early loses nothing yet, so the answer is compared with the arenas.
bool Maintenance::is_called_empty(const Batch& batch) {
  std::map<Node*, HoldingKey> held;
  for (Node* node : batch.nodes) {
    if (const auto key = node->server().store().holding_from({})) held[node] = *key;
  }
  if (!operator_.is_called_empty(batch.name())) return false;
  for (const auto& [node, key] : held) {
    if (node->server().store().find(key) == nullptr) continue;
    ctx_.verdict.violation(
        fmt::format("status calls {} empty, and {} has a slot", batch.name(), node->name()));
  }
  return true;
}

bool Maintenance::await_ok_to_stop(const Batch& batch) {
  if (!config_.asks_ok_to_stop) return true;
  return await_signal("it is not safe to stop " + batch.name(), [&](Duration limit) {
    return convergence_.holds_within(
        limit, [&] { return operator_.is_ok_to_stop(batch.name(), /*holds_place=*/true); });
  });
}

bool Maintenance::await_ready(const std::vector<Node*>& nodes) {
  if (config_.asks_ok_to_stop) return true;
  return await_signal(nodes.front()->name() + " does not get ready", [&](Duration limit) {
    return convergence_.run_until([&] { return std::ranges::all_of(nodes, &Node::is_caught_up); },
                                  limit);
  });
}

// Only a lack of memory may hold the operator up for good. A session that earlier faults have left
// without a majority does so until its dead nodes are forgotten and it is deleted, which is the
// documented way out.
bool Maintenance::await_signal(const std::string& what, const std::function<bool(Duration)>& wait) {
  for (Duration waited{}; waited < kTimeToRepair; waited += kPatience) {
    if (wait(kPatience)) return !ctx_.verdict.failed();
    if (!convergence_.is_short_of_memory()) {
      for (const Node& node : cluster_.nodes()) {
        if (!node.is_up()) forget(node);
      }
      for (const std::string& name : std::exchange(former_names_, {})) forget(name);
      mortals_.remove_those_whose_end_is_lost();
      continue;
    }
    trace_.say("OPERATOR gives up, because {}", what);
    cluster_.world().counters().add("operator.gave_up");
    return false;
  }
  ctx_.verdict.violation("the operator waits for ever, because " + what);
  return false;
}

Node& Maintenance::reboot(Node& node, size_t arena_bytes) {
  trace_.say("OPERATOR reboots {}, with {} KiB", node.name(), arena_bytes / kKiB);
  node.set_memory(Memory(arena_bytes));
  node.lose_witness();
  return started(node);
}

Node& Maintenance::rename(Node& node) {
  const std::string old_name = node.name();
  node.flags().name = fmt::format("host-{}", random_.next());
  trace_.say("OPERATOR renames {} to {}", old_name, node.name());
  if (chance(random_, 0.5)) {
    former_names_.push_back(old_name);
    return start_as_new_if_refused(node);
  }
  if (node.try_start()) return node;
  node.flags().name = old_name;
  return started(node);
}

// A new machine takes its place, so that the cluster keeps its number of racks.
Node& Maintenance::move(Node& node) {
  cluster_.add_node(node.rack(), node.zone());
  const Node& neighbour = one_of(random_, cluster_.nodes());
  trace_.say("OPERATOR moves {} from {} to {}", node.name(), node.rack(), neighbour.rack());
  node.flags().zone = neighbour.zone();
  node.change_host(node.host().name, neighbour.rack());
  if (chance(random_, 0.5)) node.wipe();
  return start_as_new_if_refused(node);
}

// A node that has its arena knows its cluster from that, so this is a reboot.
Node& Maintenance::misconfigure(Node& node) {
  trace_.say("OPERATOR reboots {} with wrong settings", node.name());
  const std::string cluster = node.flags().cluster;
  if (chance(random_, 0.8)) node.flags().cluster = "typo";
  node.wipe();
  node.lose_witness();
  if (node.try_start()) return node;
  node.flags().cluster = cluster;
  return started(node);
}

// This is what the refusal advises.
Node& Maintenance::start_as_new_if_refused(Node& node) {
  if (node.try_start()) return node;
  node.replace_identity();
  return started(node);
}

void Maintenance::stop(const std::vector<Node*>& nodes) {
  const bool cleanly = chance(random_, 0.5);
  for (Node* node : nodes) {
    trace_.say("OPERATOR stops {}", node->name());
    if (cleanly) node->stop_cleanly();
  }
  if (cleanly) {
    convergence_.run_until([&] { return std::ranges::none_of(nodes, &Node::is_up); }, kTimeToStop);
  }
  for (Node* node : nodes) node->crash();
}

// Callers are either refused from now on, or get no answer.
void Maintenance::switch_off(Node& node) {
  trace_.say("OPERATOR switches {} off for good", node.name());
  chance(random_, 0.5) ? node.power_off() : node.wipe();
  ctx_.ledger.note_retired(node);
}

// The command is refused until the node counts as down.
void Maintenance::forget(const std::string& name) {
  if (!cluster_.member(name)) return;  // It died before it had registered.
  trace_.say("OPERATOR forgets {}", name);
  if (convergence_.holds_within(kPatience, [&] { return operator_.forget(name); })) return;
  ctx_.verdict.violation(name + " is down, and cannot be forgotten");
}

// All batches together get about as many calls as a round of faults.
void Maintenance::work_a_little() {
  if (!config_.maintains_under_load) return;
  workload_.start();
  end_of_work_ = cluster_.world().scheduler().after(config_.round_length / batches_.size(),
                                                    [this] { workload_.stop(); });
  if (chance(random_, 0.5)) wait(spread(random_, 1ms, 100ms));
}

void Maintenance::wait(Duration span) {
  convergence_.run_until([] { return false; }, span);
}

}  // namespace shardkeep::sim
