#include "sim/campaign/nemesis.h"

#include <fmt/format.h>

#include "core/catalog/tuning.h"
#include "core/manifests/manifest_keys.h"
#include "core/store/format.h"
#include "sim/cluster/mistaken_start.h"
#include "sim/cluster/script.h"
#include "sim/world/match.h"
#include "sim/world/random.h"

namespace shardkeep::sim {
namespace {

using wire::Request;

constexpr size_t kMaxRetirements = 2;
constexpr double kMistakeChance = 0.2;

constexpr std::array kFilteredKinds{Request::kAccept,  Request::kAccept,  Request::kAccept,
                                    Request::kPromise, Request::kPut,     Request::kPut,
                                    Request::kPeek,    Request::kGet,     Request::kList,
                                    Request::kRelease, Request::kAgree,   Request::kSeal,
                                    Request::kPrepare, Request::kLookup,  Request::kManifestChanged,
                                    Request::kAdopt,   Request::kRebuild, Request::kAlert};

// The steps of the protocol at which a fault is most likely to expose a bug.
bool is_critical_step(const Packet& packet) {
  if (packet.request == nullptr) return false;
  const Request& request = *packet.request;
  return request.has_promise() || request.has_prepare() || request.has_seal() ||
         request.has_drop() || request.has_remove() || request.has_create() ||
         request.has_rebuild() || (request.has_accept() && request.accept().mark().closed());
}

bool is_disruptive(Fault fault) {
  return (fault >= Fault::kSlowHost && fault <= Fault::kBadNetwork) ||
         fault == Fault::kClientPause || fault == Fault::kLateChange;
}

bool fits(Racks racks, const Node& node, size_t allowance) {
  racks.insert(node.rack());
  return racks.size() <= allowance;
}

std::string names_of(const std::vector<Host*>& hosts) {
  std::string names;
  for (const Host* host : hosts) names += " " + host->name;
  return names;
}

}  // namespace

Nemesis::Nemesis(Cluster& cluster, const SeedConfig& config, FaultLedger& ledger, Operator& op)
    : cluster_(cluster),
      config_(config),
      ledger_(ledger),
      operator_(op),
      trace_(cluster.world().trace()),
      random_(cluster.world().random().next()) {
  cluster.network().tap([this](const Packet& packet) { inject_at_critical_step(packet); });
}

void Nemesis::start() {
  cluster_.etcd().behaviour() = config_.etcd;
  draw_latencies_of_disks();
  if (config_.etcd.late_chance > 0)
    heal_later(config_.round_length, [disturbed = ledger_.disturb_etcd()] {});
  if (!config_.faults.empty()) inject_later();
  if (config_.etcd_is_busy) keep_etcd_busy();
}

void Nemesis::keep_etcd_busy() {
  Etcd& etcd = cluster_.etcd();
  if (etcd.has_a_majority()) etcd.commit({.writes = {{"/another program", "1"}}});
  next_foreign_write_ = cluster_.world().scheduler().after(kCrowdedEtcdWriteGap * 2 / 3,
                                                           [this] { keep_etcd_busy(); });
}

void Nemesis::stop() {
  next_foreign_write_.reset();
  next_fault_.reset();
  targeted_fault_.reset();
  while (!active_faults_.empty()) heal(active_faults_.begin()->first);
  cluster_.etcd().behaviour() = {.commit_time = config_.etcd.commit_time};
}

void Nemesis::inject_later() {
  // Faults come in bursts as well as alone.
  const Duration gap =
      chance(random_, 0.3) ? spread(random_, 100us, 100ms) : random_.around(config_.fault_gap);
  next_fault_ = cluster_.world().scheduler().after(gap, [this] {
    inject_later();
    inject(one_of(random_, config_.faults), nullptr);
  });
}

void Nemesis::inject_at_critical_step(const Packet& packet) {
  if (!next_fault_ || targeted_fault_ || !is_critical_step(packet)) return;
  if (!chance(random_, config_.targeted_fault_chance)) return;
  Host* target = one_of(random_, {packet.from, packet.to});
  Scheduler& scheduler = cluster_.world().scheduler();
  targeted_fault_ = scheduler.after(0s, [this, target, &scheduler] {
    targeted_fault_ = scheduler.after(config_.fault_gap / 2, [this] { targeted_fault_.reset(); });
    inject(one_of(random_, config_.faults), target);
  });
}

void Nemesis::inject(Fault fault, Host* target) {
  Node* node = &one_of(random_, cluster_.nodes());
  Client* client = &one_of(random_, cluster_.clients());
  for (Node& other : cluster_.nodes()) node = &other.host() == target ? &other : node;
  for (Client& other : cluster_.clients()) client = &other.host() == target ? &other : client;
  Host& host = target != nullptr ? *target : chance(random_, 0.3) ? client->host() : node->host();
  Etcd& etcd = cluster_.etcd();
  // No fault lasts longer.
  if (is_disruptive(fault))
    heal_later(config_.longest_fault + 3s, [disrupt = ledger_.disrupt()] {});
  if (fault == Fault::kEtcdOutage || fault == Fault::kEtcdElection)
    heal_later(config_.longest_fault + 3s, [disturbed = ledger_.disturb_etcd()] {});

  switch (fault) {
    case Fault::kDisaster:
      return cause_disaster();
    case Fault::kCrash:
    case Fault::kCrashToEmpty:
    case Fault::kCrashWithoutWitness:
      return crash(*node, fault);
    case Fault::kCrashToOld:
      return node->has_disk() ? put_back_an_old_disk(*node) : roll_back(*node);
    case Fault::kCleanRestart:
      return restart_cleanly(*node);
    case Fault::kRestartOfAll:
      return restart_all();
    case Fault::kPowerLoss:
      return cut_power(node->rack(), draw_length());
    case Fault::kBlackout:
      return black_out();
    case Fault::kRackFlap:
      return flap(node->rack(), between(random_, 2, 5));
    case Fault::kPause:
      return pause(node->process());
    case Fault::kSlowHost:
      return slow_down(host);
    case Fault::kIsolation:
      trace_.say("FAULT {} is isolated", host.name);
      return heal_later(cluster_.network().isolate({&host}));
    case Fault::kPartition:
      return partition();
    case Fault::kFilter:
      return filter(target != nullptr || chance(random_, 0.3) ? host : client->host());
    case Fault::kHiddenHeaders:
      return hide_headers();
    case Fault::kBadNetwork:
      return degrade_network();
    case Fault::kRetirement:
      return retire(*node);
    case Fault::kDrain:
      return drain(one_of(random_, {node->name(), node->rack()}));
    case Fault::kCorruption:
      return node->has_disk() ? rot_disk(*node) : corrupt(*node);
    case Fault::kEtcdOutage:
      return take_out_etcd_members();
    case Fault::kEtcdFull:
      trace_.say("FAULT etcd is full");
      etcd.fill();
      heal_later(config_.longest_fault + 3s, [full = ledger_.fill_etcd()] {});
      return heal_later(one_of(random_, {draw_length(), config_.longest_fault}),
                        [&etcd] { etcd.make_room(); });
    case Fault::kEtcdElection:
      trace_.say("FAULT etcd holds an election");
      return etcd.hold_election(spread(random_, 100ms, 3s));
    case Fault::kEtcdStaleCopy: {
      const int member = between(random_, 0, etcd.size() - 1);
      trace_.say("FAULT the copy of etcd-{} falls behind", member);
      return heal_later([hold = std::shared_ptr<Operation>(etcd.hold_back_copy(member))] {});
    }
    case Fault::kClientCrash:
      return client->restart(draw_skew());
    case Fault::kClientPause:
      return pause(client->process());
    case Fault::kPowerCut:
      return cut_power_widely();
    case Fault::kDiskStall:
      return stall_disk(*node);
    case Fault::kFailedFlush:
      return fail_a_flush(*node);
    case Fault::kLateChange:
      return delay_changes();
  }
}

void Nemesis::crash(Node& node, Fault how) {
  if (!is_free(node)) return;
  const auto old = old_memories_.find(node.host().index);
  if (how == Fault::kCrashToOld && old->second.first != node.id()) return;
  const bool allowed = how == Fault::kCrash                 ? may_restart_intact(node)
                       : how == Fault::kCrashWithoutWitness ? may_reboot(node)
                                                            : may_destroy(node);
  if (!allowed) return;
  trace_.say("FAULT {} crashes, and its memory is {}", node.name(),
             how == Fault::kCrash                 ? "intact"
             : how == Fault::kCrashWithoutWitness ? "intact, but has no witness"
             : how == Fault::kCrashToOld          ? "old"
                                                  : "empty");
  node.crash();
  if (how == Fault::kCrashWithoutWitness) node.lose_witness();
  if (how == Fault::kCrashToOld) node.set_memory(old->second.second);
  if (how == Fault::kCrashToEmpty) chance(random_, 0.2) ? node.replace_identity() : node.wipe();
  if (how == Fault::kCrashToEmpty && node.has_disk()) node.drive().set_image({});
  keep_down(node, draw_length(), [this, &node] { node.start(draw_skew()); });
}

// Like machines that are put back from snapshots: one, or as many as the allowance covers.
void Nemesis::roll_back(Node& one) {
  std::vector<Node*> nodes{&one};
  if (chance(random_, 0.4)) {
    for (Node& node : cluster_.nodes()) nodes.push_back(&node);
  }
  for (Node* node : nodes) {
    if (old_memories_.contains(node->host().index) && chance(random_, 0.5)) continue;
    old_memories_[node->host().index] = {node->id(), node->copy_memory()};
  }
  heal_later([this, nodes] {
    if (!next_fault_) return;
    for (Node* node : nodes) crash(*node, Fault::kCrashToOld);
    if (nodes.size() > 1 &&
        ledger_.destroyed().size() == static_cast<size_t>(config_.shape.racks)) {
      cluster_.world().counters().add("nemesis.rollbacks_of_all");
    }
  });
}

void Nemesis::restart_cleanly(Node& node) {
  if (!is_free(node) || !may_restart_intact(node)) return;
  node.stop_cleanly();
  keep_down(node, draw_length(), [this, &node] {
    node.crash();  // If it has not finished by now.
    old_memories_[node.host().index] = {node.id(), node.copy_memory()};
    node.start(draw_skew());
  });
}

// Restarts every node, as a bad release or an upgrade does, without waiting for repair in between.
void Nemesis::restart_all() {
  const bool cleanly = chance(random_, 0.3);
  const Duration gap = chance(random_, 0.5) ? 0s : draw_length() / cluster_.nodes().size();
  trace_.say("FAULT every node {}", cleanly ? "is restarted" : "crashes");
  cluster_.world().counters().add("nemesis.restarts_of_all");
  Duration turn{};
  for (Node& node : cluster_.nodes()) {
    heal_later(turn += gap, [=, this, &node] {
      if (next_fault_) cleanly ? restart_cleanly(node) : crash(node, Fault::kCrash);
    });
  }
  if (chance(random_, 0.7)) return;
  trace_.say("FAULT etcd is frozen while they start");
  Etcd& etcd = cluster_.etcd();
  heal_later(config_.longest_fault + 3s, [disturbed = ledger_.disturb_etcd()] {});
  for (int member = 0; member < etcd.size(); ++member) {
    etcd.freeze(member);
    heal_later(config_.longest_fault, [=, &etcd] { etcd.thaw(member); });
  }
}

void Nemesis::cut_power(const std::string& rack, Duration length) {
  for (Node& node : cluster_.nodes()) {
    if (node.rack() == rack) cut_power(node, length);
  }
}

void Nemesis::cut_power(Node& node, Duration length) {
  if (!is_free(node) || (!node.has_disk() && !may_destroy(node))) return;
  trace_.say("FAULT {} loses power", node.name());
  node.power_off();
  keep_down(node, length, [&node] { node.power_on(); });
}

void Nemesis::black_out() {
  if (std::cmp_less(config_.racks_to_destroy, config_.shape.racks)) return;
  for (Node& node : cluster_.nodes()) cut_power(node.rack(), draw_length());
}

// Fails as many of a session's own racks as the guarantee allows, at one instant.
void Nemesis::cause_disaster() {
  const std::optional<wire::Extent> extent = some_extent();
  if (!extent) return;
  std::vector<Node*> nodes = holders_of(cluster_, *extent);
  std::erase(nodes, nullptr);
  // The first slots are those that have fragments.
  nodes.resize(std::min(nodes.size(), nodes.size() / 2 + 1 + random_.below(3)));
  const bool for_good = chance(random_, 0.5);
  for (Node* node : some_of(random_, nodes, config_.shape.server.founding.tolerance())) {
    if (for_good) cut_power(node->rack(), config_.longest_fault);
    if (!for_good) cut_off(node->rack(), config_.longest_fault);
  }
}

void Nemesis::retire(Node& node) {
  if (!is_free(node) || ledger_.retired() >= kMaxRetirements || !may_destroy(node)) return;
  trace_.say("FAULT {} dies for good", node.name());
  node.power_off();
  taken_down_.insert(node.host().index);
  ledger_.note_retired(node);
  heal_later([this, &node] { cluster_.add_node(node.rack(), node.zone()); });
}

void Nemesis::drain(const std::string& name) {
  trace_.say("FAULT {} is drained", name);
  operator_.drain(name);
  heal_later(config_.longest_fault, [=, this] { operator_.undrain(name); });
}

void Nemesis::cut_off(const std::string& rack, Duration length) {
  trace_.say("FAULT {} is cut off", rack);
  heal_later(length, [gate = std::shared_ptr(cluster_.network().isolate(hosts_in(rack)))] {});
}

void Nemesis::flap(const std::string& rack, int times) {
  if (times == 0 || !next_fault_) return;
  const Duration length = draw_length();
  cut_off(rack, length);
  heal_later(2 * length, [=, this] { flap(rack, times - 1); });
}

void Nemesis::pause(Process& process) {
  trace_.say("FAULT {} is paused", process.host().name);
  process.pause();
  heal_later([this, &process] {
    trace_.say("{} goes on", process.host().name);
    process.resume();
  });
}

void Nemesis::slow_down(Host& host) {
  if (host.extra_delay > 0s) return;
  host.extra_delay = spread(random_, 2ms, 200ms);
  trace_.say("FAULT {} is slow", host.name);
  heal_later([&host] { host.extra_delay = 0s; });
}

void Nemesis::partition() {
  const std::vector<Host*> from = some_hosts();
  const std::vector<Host*> to = some_hosts();
  if (chance(random_, 0.3)) {
    trace_.say("FAULT{} are cut off from the rest", names_of(from));
    return heal_later(cluster_.network().isolate(from));
  }
  trace_.say("FAULT nothing goes from{} to{}", names_of(from), names_of(to));
  heal_later(cluster_.network().cut(from, to));
}

// This is what leaves a mark or a record on a minority of slots.
void Nemesis::filter(Host& host) {
  const bool of_relays = config_.has_crowds_of_readers && chance(random_, 0.4);
  const Request::BodyCase kind = of_relays ? Request::kLoad : one_of(random_, kFilteredKinds);
  const bool of_replies = chance(random_, 0.3);
  const std::vector<Host*> spared = some_hosts();
  trace_.say("FAULT the {} {} of {} are held, except with{}",
             Request::descriptor()->FindFieldByNumber(kind)->name(),
             of_replies ? "replies" : "requests", host.name, names_of(spared));
  heal_later(cluster_.network().hold(of_replies ? replies(kind) & to(host) & ~from(spared)
                                                : requests(kind) & from(host) & ~to(spared)));
}

// They all arrive in the end, although their senders may have given up, or sent them again.
void Nemesis::delay_changes() {
  const std::string keys = key_prefix(NodeIdentity().cluster, cluster_.id());
  const auto [what, kind] = one_of<std::pair<const char*, Match>>(
      random_, {{"requests for snapshots", requests(Request::kTakeSnapshot)},
                {"requests for snapshots", requests(Request::kTakeSnapshot)},
                {"drops of snapshots", requests(Request::kDropSnapshot)},
                {"drops of extents", requests(Request::kDrop)},
                {"creations", requests(Request::kCreate)},
                {"transactions of forks", etcd_writes(keys + std::string(kForkKeyPrefix))},
                {"transactions of forks", etcd_writes(keys + std::string(kForkKeyPrefix))},
                {"hints", requests(Request::kManifestChanged)}});
  const std::vector<Host*> spared = chance(random_, 0.5) ? some_hosts() : std::vector<Host*>();
  trace_.say("FAULT {} are late, except with{}", what, names_of(spared));
  GatePtr gate = cluster_.network().hold(kind & ~from(spared) & ~to(spared));
  heal_later(one_of(random_, {draw_length(), config_.longest_fault}),
             [gate = std::shared_ptr(std::move(gate))] {});
}

void Nemesis::hide_headers() {
  const std::optional<wire::Extent> extent = some_extent();
  if (!extent) return;
  trace_.say("FAULT nobody can list extent {}", extent->id());
  const Match of_that_extent = [id = extent->id()](const Packet& packet) {
    return packet.request->list().slot().extent() == id;
  };
  GatePtr gate = cluster_.network().hold(requests(Request::kList) & of_that_extent);
  heal_later(config_.longest_fault, [gate = std::shared_ptr(std::move(gate))] {});
}

void Nemesis::degrade_network() {
  trace_.say("FAULT the weather turns bad");
  NetworkConditions& conditions = cluster_.network().conditions();
  conditions.straggle_chance = one_of(random_, {0.0, 0.02, 0.3});
  conditions.longest_straggle = one_of<Duration>(random_, {50ms, 10s});
  conditions.break_chance = one_of(random_, {0.0, 0.02, 0.2});
  conditions.flip_chance = one_of(random_, {0.0, 0.0, 0.05});
  conditions.loss_chance = one_of(random_, {0.0, 0.0, 0.05});
  heal_later([this, &conditions] { conditions = config_.conditions; });
}

// In fragments, or in the entries that hold headers and votes.
void Nemesis::corrupt(Node& node) {
  if (!check_label(node.memory())) return;
  const bool in_entries = chance(random_, 0.25);
  std::vector<Place> places;
  scan_entries(node.memory(), [&](Place place, const wire::StoredEntry& entry) {
    if (in_entries) {
      places.push_back(place);
    } else if (entry.fragment().size() > 0) {
      places.emplace_back(entry.fragment().offset(), entry.fragment().size());
    }
  });
  if (places.empty() || !may_destroy(node)) return;
  if (in_entries) damaged_tables_.insert(node.host().index);
  for (const Place place : some_of(random_, places, one_of(random_, {1, in_entries ? 3 : 1000}))) {
    const size_t offset = place.offset() + random_.below(place.size());
    trace_.say("FAULT {} has a bit flipped at {}, in {}", node.name(), offset,
               in_entries ? "an entry" : "a fragment");
    node.memory()[offset] ^= std::byte(1 << random_.below(8));
  }
}

void Nemesis::take_out_etcd_members() {
  Etcd& etcd = cluster_.etcd();
  for (int member = 0; member < etcd.size(); ++member) {
    if (chance(random_, 0.4)) continue;
    const bool frozen = chance(random_, 0.5);
    trace_.say("FAULT etcd-{} is {}", member, frozen ? "frozen" : "stopped");
    frozen ? etcd.freeze(member) : etcd.stop(member);
    heal_later([=, &etcd] { frozen ? etcd.thaw(member) : etcd.start(member); });
  }
}

bool Nemesis::may_restart(const Node& node) {
  if (!fits(ledger_.restarted(), node, config_.racks_to_restart)) return false;
  ledger_.note_restarted(node);
  return true;
}

bool Nemesis::may_restart_intact(const Node& node) {
  if (!damaged_tables_.contains(node.host().index)) return true;
  if (!may_restart(node)) return false;
  damaged_tables_.erase(node.host().index);
  return true;
}

bool Nemesis::may_destroy(Node& node) {
  if (!fits(ledger_.destroyed(), node, config_.racks_to_destroy) || !may_restart(node))
    return false;
  ledger_.note_destroyed(node);
  return true;
}

void Nemesis::keep_down(Node& node, Duration length, std::function<void()> bring_back) {
  taken_down_.insert(node.host().index);
  auto mistake = chance(random_, kMistakeChance)
                     ? start_by_mistake_after(length / 2, cluster_, node)
                     : nullptr;
  heal_later(length, [this, &node, mistake = std::move(mistake),
                      bring_back = std::move(bring_back)]() mutable {
    mistake.reset();
    taken_down_.erase(node.host().index);
    ledger_.note_silent(node);
    bring_back();
  });
}

void Nemesis::heal_later(Duration length, std::function<void()> cure) {
  const uint64_t number = faults_made_++;
  active_faults_[number] = {
      std::move(cure), cluster_.world().scheduler().after(length, [=, this] { heal(number); })};
}

// Packets that a cut has held may arrive very late or never, with or without an error for the
// sender.
void Nemesis::heal_later(GatePtr gate) {
  heal_later([this, gate = std::shared_ptr(std::move(gate))] {
    trace_.say("a cut heals");
    const double share = one_of(random_, {0.0, 0.5, 1.0});
    const Match some = [&](const Packet&) { return chance(random_, share); };
    chance(random_, 0.7) ? gate->break_off(some) : gate->drop(some);
  });
}

void Nemesis::heal(uint64_t number) { active_faults_.extract(number).mapped().heal(); }

Duration Nemesis::draw_length() {
  return spread(random_, config_.longest_fault / 64, config_.longest_fault);
}

int64_t Nemesis::draw_skew() {
  return static_cast<int64_t>(random_.below(2 * config_.max_skew_ppm + 1)) - config_.max_skew_ppm;
}

std::optional<wire::Extent> Nemesis::some_extent() {
  const auto manifest = cluster_.session(fmt::format("s{}", random_.below(config_.sessions)));
  return manifest ? std::optional(one_of(random_, manifest->extents())) : std::nullopt;
}

std::vector<Host*> Nemesis::some_hosts() {
  const double share = one_of(random_, {0.15, 0.5});
  std::vector<Host*> hosts;
  for (Host& host : cluster_.network().hosts()) {
    if (chance(random_, share)) hosts.push_back(&host);
  }
  return hosts;
}

std::vector<Host*> Nemesis::hosts_in(const std::string& rack) {
  std::vector<Host*> hosts;
  for (Node& node : cluster_.nodes()) {
    if (node.rack() == rack) hosts.push_back(&node.host());
  }
  return hosts;
}

}  // namespace shardkeep::sim
