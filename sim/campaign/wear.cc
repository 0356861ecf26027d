#include "sim/campaign/wear.h"

#include <fmt/format.h>

#include "core/manifests/announcer.h"
#include "sim/campaign/operator.h"
#include "sim/campaign/redundancy.h"
#include "sim/cluster/arena_snapshot.h"
#include "sim/cluster/script.h"
#include "sim/world/match.h"
#include "sim/world/random.h"

namespace shardkeep::sim {
namespace {

using wire::Request;

const std::string kName = "worn";
constexpr int kEpisodes = 6;
// Longer than any grace, and shorter than a sweep of the manifests.
constexpr Duration kTimeToRepair = 10min;

Shape draw_shape(Random& random) {
  const int tolerance = one_of(random, {2, 2, 3});
  const int k = between(random, tolerance, 4);
  Shape shape{.racks = 2 * (k + 2 * tolerance), .nodes_per_rack = between(random, 1, 2)};
  shape.server.founding.set_tolerance(tolerance);
  shape.server.founding.set_max_k(k);
  shape.server.least_manifest_sweep_period = 14min;
  shape.limits.extent_records = 4;
  return shape;
}

class Wear {
 public:
  Wear(uint64_t seed, std::ostream* trace) : random_(seed), cluster_(draw_shape(random_), seed) {
    world().trace().write_to(trace);
  }

  RunResult run() {
    const CreateOptions options{.critical_last = one_of(random_, {0U, 0U, 1U, 2U})};
    (*ScriptedSession::create(cluster_.client("worker"), kName, options)).close();
    append(between(random_, 5, 10));
    // These sessions start with lost blocks.
    for (int i = options.critical_last == 0 ? between(random_, 1, 3) : 0; i > 0; --i) {
      power_cycle(some_of(random_, bulk_holders(manifest().extents(0)), tolerance()));
      await_repair();
    }
    for (int episode = 0; episode < kEpisodes && !failed(); ++episode) {
      for (int steps = between(random_, 1, 3); steps > 0; --steps) {
        (this->*one_of(random_, {&Wear::freeze_the_steward, &Wear::kill_holders,
                                 &Wear::kill_holders, &Wear::reboot_holders, &Wear::take_turns}))();
      }
      heal();
      await_repair();
      // It is safe to stop any node now, and the newest holder is the least known.
      if (Node* newest = newest_holder(); newest && chance(random_, 0.7)) {
        world().trace().say("FAULT {} reboots", newest->name());
        power_cycle({newest});
        await_repair();
      }
    }
    for (const auto& [name, count] : world().counters().values()) {
      if (name.starts_with("wear.")) result_.counters[std::string(name)] = count;
    }
    result_.counters["sim.seconds"] = world().now() / 1s;
    return result_;
  }

 private:
  World& world() { return cluster_.world(); }
  bool failed() const { return !result_.violation.empty(); }
  wire::Manifest manifest() { return *cluster_.manifest(kName); }
  size_t tolerance() const { return cluster_.shape().server.founding.tolerance(); }

  bool require(bool holds, const std::string& otherwise) {
    if (!holds && !failed()) result_.violation = "in a large cluster, " + otherwise;
    return !failed();
  }

  // An episode stays within the tolerance, which bulk blocks need not survive.
  bool may_harm(const Node& node) {
    if (!node.is_answering() || harmed_racks_.size() == tolerance()) return false;
    harmed_racks_.insert(node.rack());
    return true;
  }

  std::vector<Node*> bulk_holders(const wire::Extent& extent) {
    std::vector<Node*> nodes = holders_of(cluster_, extent);
    nodes.resize(extent.code().k() + extent.code().bulk_parity());
    return nodes;
  }

  std::vector<Node*> some_holders() {
    const wire::Manifest now = manifest();
    const wire::Extent& extent =
        chance(random_, 0.7) ? now.extents(0) : one_of(random_, now.extents());
    std::vector<Node*> nodes = bulk_holders(extent);
    if (chance(random_, 0.5)) {
      for (Node* voter : holders_of(cluster_, kName)) std::erase(nodes, voter);
    }
    return some_of(random_, nodes, std::min(nodes.size(), tolerance() - random_.below(2)));
  }

  void freeze_the_steward() {
    for (Node* node : holders_of(cluster_, kName)) {
      if (!node->is_answering() || node->server().report().repair().sessions() == 0) continue;
      if (!may_harm(*node)) return;
      world().trace().say("FAULT {} is paused", node->name());
      frozen_.push_back(node);
      node->process().pause();
    }
    world().run_for(spread(random_, 4s, 15s));
    if (chance(random_, 0.8)) drain_a_holder();
  }

  void drain_a_holder() {
    const std::vector<Node*> nodes = some_holders();
    if (nodes.empty()) return;
    world().trace().say("FAULT {} is drained", nodes[0]->name());
    operator_.drain(nodes[0]->name());
    world().run_for(10s);
    operator_.undrain(nodes[0]->name());
  }

  void reboot_holders() {
    for (Node* node : some_holders()) {
      if (!may_harm(*node)) continue;
      world().trace().say("FAULT {} reboots", node->name());
      power_cycle({node});
    }
    world().run_for(spread(random_, 1ms, 10s));
  }

  void kill(Node& node) {
    if (!may_harm(node)) return;
    world().trace().say("FAULT {} loses power", node.name());
    node.power_off();
  }

  // Blocks are tiny here, so a move takes long only if its tasks are held up.
  void kill_holders() {
    const auto copies = [](const Packet& packet) {
      return !packet.request->adopt().headers().empty();
    };
    GatePtr tasks =
        cluster_.network().hold(requests(Request::kRebuild) | (requests(Request::kAdopt) & copies));
    for (Node* node : some_holders()) kill(*node);
    if (chance(random_, 0.7) && within(2min, [&] { return target_of_a_move() != nullptr; })) {
      world().counters().add("wear.moves_disturbed");
      kill(*target_of_a_move());
    }
    tasks->break_off();
    tasks = nullptr;
    world().run_for(spread(random_, 1s, 30s));
  }

  Node* target_of_a_move() {
    const wire::Manifest now = manifest();
    for (const wire::Extent& extent : now.extents()) {
      const auto moving = std::ranges::find_if(extent.slots(), &wire::Slot::has_incoming);
      if (moving != extent.slots().end())
        return cluster_.find_node(NodeId{moving->incoming().node()});
    }
    return nullptr;
  }

  Node* newest_holder() {
    Node* newest = nullptr;
    for (const NodeId node : nodes_of(manifest())) {
      if (!known_holders_.contains(node)) newest = cluster_.find_node(node);
    }
    known_holders_ = nodes_of(manifest());
    return newest != nullptr && newest->is_up() ? newest : nullptr;
  }

  // Each owner dies after its turn.
  std::optional<ScriptedSession> resume() {
    cluster_.client("worker").restart();
    const auto resumed = ScriptedSession::resume(cluster_.client("worker"), kName);
    if (!require(resumed.ok(), "a resume ends " + resumed.outcome())) return std::nullopt;
    return *resumed;
  }

  void append(int blocks) {
    std::optional<ScriptedSession> owner = resume();
    for (; blocks > 0 && !failed(); --blocks) {
      const auto appended = owner->append(
          "block", {.critical = chance(random_, 0.2) ? std::optional(true) : std::nullopt});
      require(appended.ok(), "an append ends " + appended.outcome());
    }
    if (known_holders_.empty()) known_holders_ = nodes_of(manifest());
  }

  // An owner that cannot know whether the last one's truncation took effect repeats it.
  void take_turns() {
    append(between(random_, 2, 5));
    world().run_for(spread(random_, 5s, 2min));  // Blocks that left the window lose their parity.
    std::optional<uint32_t> length;
    GatePtr tasks = cluster_.network().hold(requests(Request::kRebuild));
    for (int turns = between(random_, 1, 3); turns > 0; --turns) {
      std::optional<ScriptedSession> owner = resume();
      if (!owner) return;
      length = length.value_or(owner->handle().log().table().size() - between(random_, 1, 2));
      if (chance(random_, 0.3)) tasks = nullptr;
      const Future<uint32_t> truncated = owner->truncate(*length);
      world().run_until([&] { return truncated.is_ready(); }, spread(random_, 1ms, 20s));
      if (truncated.is_ready() && truncated.ok() && owner->handle().is_window_protected())
        check_the_window(owner->handle().log());
    }
    // No verdict need know of a truncation that is still in progress.
    cluster_.client("worker").crash();
    world().run_for(5s);
  }

  void check_the_window(const Log& log) {
    world().counters().add("wear.windows_checked");
    const wire::Manifest now = manifest();
    const ArenaSnapshot arenas(cluster_);
    for (uint32_t index = 0; index < log.table().size(); ++index) {
      const Version* version = log.certain_version(index);
      const wire::Extent* extent = version ? find_extent(now, version->extent) : nullptr;
      if (!extent || !log.table().info(index).critical) continue;
      const size_t racks = arenas.racks_with(*extent, version->record());
      require(
          racks + harmed_racks_.size() >= extent->code().k() + tolerance(),
          fmt::format("a truncation says protected, and block {} is on {} racks", index, racks));
    }
  }

  void heal() {
    for (Node* node : std::exchange(frozen_, {})) node->process().resume();
    harmed_racks_.clear();
  }

  // The dead return only afterwards, and empty, so repair must do without them.
  void await_repair() {
    if (failed()) return;
    cluster_.client("auditor").restart();
    const auto opened = ScriptedSession::open(cluster_.client("auditor"), kName);
    if (!require(opened.ok(), "an open ends " + opened.outcome())) return;
    std::string shortfall;
    within(kTimeToRepair, [&] {
      const bool is_called_safe = operator_.is_ok_to_stop(holders_of(cluster_, kName)[0]->name());
      shortfall = find_shortfall(cluster_, manifest(), (*opened).handle().log());
      return shortfall.empty() ||
             !require(!is_called_safe, "ok-to-stop says yes, and " + shortfall);
    });
    require(shortfall.empty(), "long after a fault, " + shortfall);
    for (Node& node : cluster_.nodes()) {
      if (!node.is_up()) node.power_on();
    }
    world().run_for(10s);
  }

  bool within(Duration limit, const std::function<bool()>& holds) {
    for (const Duration began = world().now(); world().now() - began < limit;) {
      if (holds()) return true;
      world().run_for(200ms + (world().now() - began) / 8);
    }
    return false;
  }

  Random random_;
  Cluster cluster_;
  FaultLedger ledger_{cluster_};
  Operator operator_{cluster_};
  std::set<std::string> harmed_racks_;  // In this episode.
  std::vector<Node*> frozen_;
  std::set<NodeId> known_holders_;
  RunResult result_;
};

}  // namespace

RunResult run_wear(uint64_t seed, std::ostream* trace) { return Wear(seed, trace).run(); }

}  // namespace shardkeep::sim
