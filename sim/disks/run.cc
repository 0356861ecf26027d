#include "sim/disks/run.h"

#include <fmt/format.h>

#include <list>
#include <ranges>

#include "core/placement/code.h"
#include "core/store/storage.h"
#include "sim/cluster/mistaken_start.h"
#include "sim/disks/heirs.h"
#include "sim/disks/passers_by.h"
#include "sim/disks/user.h"
#include "sim/world/random.h"
#include "wire/quorum.h"

namespace shardkeep::sim::disks {
namespace {

using wire::Request;

// A busy cluster gains small disks while it works, forgets nodes, and has sessions expire and be
// evicted.
enum class Life : uint8_t { kPlain, kBusy };
constexpr size_t kBusyDiskBytes = kMiB;
constexpr uint64_t kBusyOneIn = 4;

Shape draw_shape(Random random, Life life) {
  Shape shape;
  const int tolerance = one_of(random, {1, 1, 2, 3});
  const int k = tolerance == 3 ? one_of(random, {3, 8}) : between(random, 1, 4);
  shape.server.founding.set_tolerance(tolerance);
  shape.server.founding.set_max_k(k);
  shape.racks = k + 2 * tolerance + one_of(random, {0, 1, 3});
  shape.limits.extent_records = one_of(random, {3, 8, 20, 4096});
  shape.limits.sparse_extents = one_of(random, {1, 8});
  shape.limits.dead_record_slack = one_of(random, {2, 1024});
  shape.arena_bytes = one_of(random, {64, 64, 512}) * kKiB;
  shape.disk_bytes = life == Life::kBusy ? 0 : 64 * kMiB;
  return shape;
}

class Run {
 public:
  Run(uint64_t seed, Life life, std::ostream* trace)
      : stage_{Random(~seed), Cluster(draw_shape(Random(seed), life), seed)} {
    world_.trace().write_to(trace);
    world_.defer_jobs();
    const wire::ClusterSettings settings = cluster_.settings();
    stage_.largest_block =
        one_of(random_, {100, 3000, 3000, 20'000, 80'000}) * static_cast<int>(settings.max_k());
    stage_.fragile_disks =
        chance(random_, 0.5) ? std::max(1, static_cast<int>(settings.tolerance()) - 1) : 0;
    stage_.has_room = life == Life::kPlain;
    stage_.is_all_critical = stage_.has_room && stage_.fragile_disks > 0 && seed % 4 == 0;
    if (stage_.is_all_critical) stage_.fragile_disks = static_cast<int>(settings.tolerance());
    for (Node& node : cluster_.nodes()) nodes_.push_back(&node);
    fragile_ = some_of(random_, nodes_, stage_.fragile_disks);
    stage_.is_mixed = life == Life::kBusy;
    if (life == Life::kPlain && chance(random_, 0.7)) let_drives_ignore_flushes();
    if (life == Life::kBusy) {
      stage_.largest_block =
          std::min<int>(stage_.largest_block, 3000 * static_cast<int>(settings.max_k()));
      passers_by_.emplace(stage_);
    } else {
      draw_latencies();
    }
  }

  RunResult run() {
    cluster_.tap_manifests([this](const wire::Manifest& manifest) {
      if (manifest.recoveries() > 0 && !is_beyond_tolerance_)
        stage_.fail("wrong: " + manifest.name() + " was recovered, which nobody has asked for");
    });
    cluster_.network().tap([this](const Packet& packet) { strike_at(packet); });
    for (int i = between(random_, 1, 4); i > 0; --i)
      users_.emplace_back(stage_, fmt::format("s{}", i)).work();
    if (passers_by_) passers_by_->work();
    if (stage_.is_mixed) gain_disks();
    for (int i = between(random_, 3, 25); i > 0 && is_sound(); --i) {
      world_.run_for(spread(random_, 100ms, 20s));
      if (passers_by_ && !fragile_.empty() && chance(random_, 0.2)) forget_a_node();
      inject();
    }
    trigger_ = Request::BODY_NOT_SET;
    world_.run_until([this] { return faults_ == 0; }, 1h);
    stage_.is_working = false;
    if (passers_by_ && is_sound()) {
      world_.run_for(1min);
      passers_by_->check_that_all_leave();
    }
    check_that_all_grow_warm();
    if (is_sound() && chance(random_, 0.3)) lose_disks();
    if (is_sound()) check_that_all_is_freed();
    if (world_.count("disk.false_entries") + world_.count("disk.false_maps") > 0)
      stage_.fail("wrong: an index contradicts itself");

    RunResult result{stage_.violation};
    for (const auto& [name, value] : world_.counters().values())
      result.counters[std::string(name)] = value;
    result.counters["sim.seconds"] = world_.now() / 1s;
    return result;
  }

 private:
  bool is_sound() const { return stage_.violation.empty(); }

  // As many as the slack allows, of those that may lose their fragments (R18).
  void let_drives_ignore_flushes() {
    const wire::ClusterSettings settings = cluster_.settings();
    const int slack =
        Quorum{fewest_racks(settings), static_cast<int>(settings.tolerance())}.slack();
    for (Node* node : fragile_ | std::views::take(slack)) {
      node->drive().ignore_flushes_for(spread(random_, 10ms, 5s), /*only_some=*/true);
      ignoring_flushes_.insert(node);
    }
  }

  void power_off(Node& node) {
    node.power_off();
    if (ignoring_flushes_.contains(&node)) stage_.note_fault(node.host(), 24h);  // As for harm.
  }

  void draw_latencies() {
    const Duration slowest = one_of<Duration>(random_, {1ms, 10ms, 200ms});
    for (Node* node : nodes_) node->drive().set_latency(spread(random_, slowest / 10, slowest));
  }

  // Until the last has one, the cluster promises only what memory does.
  void gain_disks() {
    for (Node* node : some_of(random_, nodes_, nodes_.size())) {
      world_.run_for(spread(random_, 10ms, 10s));
      if (chance(random_, 0.1)) isolate(spread(random_, 10ms, 20s));
      node->crash();
      world_.run_for(spread(random_, 1ms, 5s));
      node->add_disk(kBusyDiskBytes);
      node->start();
    }
    stage_.is_mixed = false;
    draw_latencies();
  }

  // It returns, and must then erase its disk. The power may fail while it does.
  void forget_a_node() {
    Node& node = *one_of(random_, fragile_);
    if (!down_.insert(&node).second) return;
    world_.trace().say("FAULT {} is to be forgotten", node.name());
    chance(random_, 0.5) ? node.crash() : node.power_off();
    if (forget(cluster_, {&node})) world_.counters().add("sim.forgotten_with_disks");
    down_.erase(&node);
    take_down(node, spread(random_, 10ms, 20s), [] {});
  }

  void inject() {
    Node& node = *one_of(random_, nodes_);
    const Duration length = spread(random_, 10ms, chance(random_, 0.05) ? 20min : 20s);
    switch (random_.below(10)) {
      case 0:
        return cut_power(nodes_, length);
      case 1:
        return cut_power(some_nodes(), length);
      case 2:  // At the next step of one kind.
      case 3:
        trigger_ =
            one_of(random_, {Request::kPut, Request::kAccept, Request::kRelease, Request::kAgree,
                             Request::kSeal, Request::kEnd, Request::kPrepare, Request::kDrop,
                             Request::kRebuild, Request::kRemove});
        return;
      case 4:
        for (Node* one : some_nodes()) take_down(*one, length, [=] { one->crash(); });
        return;
      case 5:
        world_.trace().say("FAULT the disk of {} stalls", node.name());
        node.drive().stall_for(length);
        stage_.note_fault(node.host(), length);
        return end_after(length, [] {});
      case 6:
        return take_down(node, length, [&] { node.drive().fail_next_commit(); });
      case 7:
        return isolate(length);
      default:
        return harm_a_disk(length);
    }
  }

  std::vector<Node*> some_nodes() {
    return some_of(random_, nodes_, 1 + random_.below(nodes_.size()));
  }

  void end_after(Duration length, std::function<void()> cure) {
    ++faults_;
    world_.scheduler().post(length, [this, cure = std::move(cure)] {
      --faults_;
      cure();
    });
  }

  void take_down(Node& node, Duration length, const std::function<void()>& fault) {
    if (!down_.insert(&node).second) return;
    world_.trace().say("FAULT {} is taken down", node.name());
    fault();
    stage_.note_fault(node.host(), length);
    if (chance(random_, 0.2)) mistakes_[&node] = start_by_mistake_after(length / 2, cluster_, node);
    end_after(length, [this, &node] {
      mistakes_.erase(&node);
      down_.erase(&node);
      if (!node.is_up()) node.power_on();
      node.drive().fail_next_commit(false);  // It may have had none.
    });
  }

  void cut_power(const std::vector<Node*>& nodes, Duration length) {
    world_.counters().add("sim.power_cuts");
    const Duration stagger = one_of<Duration>(random_, {2ms, 1s, 20s});
    for (Node* node : nodes) {
      take_down(*node, length + spread(random_, 1ms, stagger), [=, this] { power_off(*node); });
    }
    Etcd& etcd = cluster_.etcd();
    for (int member = 0; member < etcd.size() && nodes.size() == nodes_.size(); ++member) {
      etcd.stop(member);
      stage_.note_fault(etcd.host(0), length + stagger);
      end_after(length + spread(random_, 1ms, stagger), [&etcd, member] { etcd.start(member); });
    }
  }

  void strike_at(const Packet& packet) {
    if (!packet.request || trigger_ == Request::BODY_NOT_SET ||
        !is_of_kind(*packet.request, trigger_) || !chance(random_, 0.3)) {
      return;
    }
    trigger_ = Request::BODY_NOT_SET;
    end_after(spread(random_, 10us, 20ms), [this] {
      cut_power(chance(random_, 0.7) ? nodes_ : some_nodes(), spread(random_, 10ms, 5s));
    });
  }

  // Some nodes, perhaps with an owner, which may then have a majority to itself.
  void isolate(Duration length) {
    std::vector<Host*> hosts = hosts_of(some_nodes());
    if (chance(random_, 0.7)) hosts.push_back(&one_of(random_, users_).client().host());
    world_.trace().say("FAULT {} hosts are cut off", hosts.size());
    for (const Host* host : hosts) stage_.note_fault(*host, length);
    const auto gate = gates_.insert(gates_.end(), cluster_.network().isolate(hosts));
    end_after(length, [this, gate] { gates_.erase(gate); });
  }

  void harm_a_disk(Duration length) {
    Node& node = *one_of(random_, fragile_.empty() || chance(random_, 0.3) ? nodes_ : fragile_);
    Drive& drive = node.drive();
    if (std::ranges::count(fragile_, &node) == 0 || images_.empty()) return take_images();
    world_.trace().say("FAULT the disk of {} is harmed", node.name());
    stage_.note_fault(node.host(), 24h);  // The run cannot tell when repair has made up for it.
    if (chance(random_, 0.3)) {
      for (int i = 0; i < 200; ++i) drive.rot(random_.below(64 * stage_.largest_block));
      return;
    }
    take_down(node, length, [&] {
      chance(random_, 0.5) ? node.crash() : node.power_off();
      DiskImage other = chance(random_, 0.3) ? DiskImage() : images_[node.name()];
      images_[node.name()] = drive.image();
      drive.set_image(std::move(other));
    });
  }

  void take_images() {
    for (Node* node : nodes_) images_[node->name()] = node->drive().image();
  }

  bool has_a_majority(const std::string& session) {
    const std::optional<wire::Manifest> manifest = cluster_.manifest(session);
    return !manifest ||
           std::ranges::count_if(open_extent(*manifest).slots(), [&](auto& slot) {
             return raw(cluster_.find_node(NodeId{slot.holder().node()})->incarnation()) ==
                    slot.holder().incarnation();
           }) >= majority_of(open_extent(*manifest));
  }

  // With no call and no operator.
  void check_that_all_grow_warm() {
    world_.run_for(1min);
    for (const User& user : users_) {
      if (!has_a_majority(user.name())) stage_.fail("hang: " + user.name() + " stays cold");
    }
    for (Node* node : nodes_) {
      if (!world_.run_until([node] { return node->is_caught_up(); })) {
        return stage_.fail("hang: " + node->name() +
                           " is not ready: " + node->server().waiting_for());
      }
    }
    world_.run_until([this] { return std::ranges::all_of(users_, &User::is_idle); });
    for (User& user : users_) {
      if (is_sound()) user.check_that_all_is_there();
    }
  }

  // Any number are blank, or from before their last stamp.
  void lose_disks() {
    world_.run_for(15s);
    world_.trace().say("FAULT disks are lost beyond the tolerance");
    is_beyond_tolerance_ = true;
    for (Node* node : nodes_) node->power_off();
    for (Node* node : chance(random_, 0.5) ? nodes_ : some_nodes())
      node->drive().set_image(images_[node->name()]);
    for (Node* node : nodes_) node->power_on();
    world_.run_for(one_of<Duration>(random_, {0s, 20s}));
    for (User& user : users_) user.check_that_no_loss_is_silent();
  }

  void check_that_all_is_freed() {
    for (const User& user : users_)
      ScriptedSession::remove(cluster_.client("last"), user.name()).ok();
    const auto is_empty = [this](Node* node) {
      const wire::MemoryUse use = node->server().store().memory_use();
      const double share =
          static_cast<double>(use.free_bytes() + kDiskPageBytes) /
          static_cast<double>(passers_by_ ? kBusyDiskBytes : cluster_.shape().disk_bytes);
      return use.headers() + use.fragment_bytes() == 0 &&
             share >= 1 - cluster_.shape().server.repair_reserve;
    };
    for (int i = 0; i < 600 && !std::ranges::all_of(nodes_, is_empty); ++i) world_.run_for(2s);
    if (!std::ranges::all_of(nodes_, is_empty)) stage_.fail("leak: a disk keeps what was deleted");
  }

  Stage stage_;
  Random& random_ = stage_.random;
  Cluster& cluster_ = stage_.cluster;
  World& world_ = cluster_.world();
  std::deque<User> users_;
  std::optional<PassersBy> passers_by_;
  std::vector<Node*> nodes_;
  std::vector<Node*> fragile_;
  std::set<Node*> ignoring_flushes_;
  std::set<Node*> down_;
  std::map<Node*, std::shared_ptr<void>> mistakes_;
  std::map<std::string, DiskImage> images_;
  std::list<GatePtr> gates_;
  Request::BodyCase trigger_ = Request::BODY_NOT_SET;
  int faults_ = 0;
  bool is_beyond_tolerance_ = false;
};

}  // namespace

RunResult run_seed(uint64_t seed, std::ostream* trace) {
  RunResult all = run_heir(seed, trace);
  for (const Life life : {Life::kPlain, Life::kBusy}) {
    if (!all.violation.empty() || (life == Life::kBusy && seed % kBusyOneIn != 0)) break;
    const RunResult part = Run(seed, life, trace).run();
    all.violation = part.violation;
    for (const auto& [name, value] : part.counters) all.counters[name] += value;
  }
  return all;
}

}  // namespace shardkeep::sim::disks
