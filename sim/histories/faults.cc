// The faults of a history. They go on after a loss or a recovery, and some last until its end.
#include "core/store/format.h"
#include "sim/histories/history.h"

namespace shardkeep::sim::histories {

std::vector<Node*> History::victims(int most) {
  std::vector<Node*> nodes;
  if (Session& session = one_of(random_, sessions_); session.manifest && chance(random_, 0.8)) {
    for (const wire::Slot& slot : one_of(random_, session.manifest->extents()).slots()) {
      const bool incoming = slot.has_incoming() && chance(random_, 0.5);
      Node* node = cluster_.find_node(NodeId{(incoming ? slot.incoming() : slot.holder()).node()});
      if (std::ranges::count(nodes, node) == 0) nodes.push_back(node);  // It may be a guest too.
    }
    std::erase(nodes, nullptr);
  } else {
    for (Node& node : cluster_.nodes()) nodes.push_back(&node);
  }
  std::erase_if(nodes, [&](Node* node) { return health_[&node->host()].is_dead; });
  nodes = some_of(random_, nodes, between(random_, 1, most));
  if (chance(random_, 0.5)) return nodes;
  std::vector<Node*> racks;
  for (Node& node : cluster_.nodes()) {
    if (!health_[&node.host()].is_dead && std::ranges::count(nodes, node.rack(), &Node::rack))
      racks.push_back(&node);
  }
  return racks;
}

// In a session's oldest extent: some of its usual holders to die, or all its replacements to crash.
std::vector<Node*> History::victims_in_an_aftermath(bool to_die) {
  const Session& session = one_of(random_, sessions_);
  if (!session.manifest) return {};
  const wire::Extent& extent = session.manifest->extents(0);
  const int parity = static_cast<int>(extent.code().bulk_parity());
  std::vector<Node*> nodes;
  for (int slot = 0; slot < static_cast<int>(extent.code().k()) + parity + 1; ++slot) {
    const wire::Slot& named = extent.slots(slot);
    Node* node = cluster_.find_node(NodeId{named.holder().node()});
    if (node && !health_[&node->host()].is_dead && named.has_incoming() != to_die)
      nodes.push_back(node);
  }
  return to_die ? some_of(random_, nodes, between(random_, 1, parity + 1)) : nodes;
}

void History::inject() {
  const int kind = one_of(random_, faults_), tolerance = cluster_.settings().tolerance();
  const Duration length = chance(random_, lasting_share_) && kind != kEtcd && kind != kFilter &&
                                  kind != kLateCommits && kind != kCut
                              ? 10h
                              : spread(random_, longest_fault_ / 512, longest_fault_);
  const bool destroys = kind >= kReboot && kind <= kCorrupt;
  const bool is_aimed = theme_ == Theme::kAftermath && kind != kDrain && chance(random_, 0.6);
  const std::vector<Node*> nodes =
      is_aimed ? victims_in_an_aftermath(destroys)
               : victims(destroys ? tolerance + beyond_tolerance_
                                  : one_of(random_, {1, tolerance + 2, tolerance + 2, 24}));
  std::string victim_names;
  for (Node* node : nodes) victim_names += " " + node->name().substr(5);
  say("FAULT {} for {} ms:{}",
      std::array{"crash",
                 "stop",
                 "pause",
                 "isolate",
                 "cut",
                 "etcd",
                 "late commits",
                 "drain",
                 "pause repair",
                 "grow",
                 "flap",
                 "filter",
                 "reboot",
                 "death",
                 "no witness",
                 "old memory",
                 "corrupt",
                 "forget",
                 "",
                 "exchange addresses"}[kind],
      length / 1ms, victim_names);
  last_change_ = now();
  if (nodes.empty()) return;
  if (destroys) check_before_destroying();
  const bool hits_messages =
      (kind >= kPause && kind <= kLateCommits) || kind == kFlap || kind == kFilter;
  hits_messages ? disturb_messages(kind, nodes, length) : disturb_nodes(kind, nodes, length);
  if (!destroys) return;
  last_destruction_ = now();
  for (Session& session : sessions_) excuse(session);
  // Again, for what had been decided and was on its way.
  for (const Duration later : {20ms, 1000ms})
    cluster_.world().scheduler().post(later, [this] {
      for (Session& session : sessions_) excuse(session);
    });
}

void History::disturb_messages(int kind, const std::vector<Node*>& nodes, Duration length) {
  std::vector<Host*> hosts = hosts_of(nodes);
  const std::vector<Host*> etcd{&cluster_.etcd().host(0)};
  switch (kind) {
    case kPause:
      for (Node* node : nodes) {
        node->process().pause();
        disturb({&node->host()}, length, [process = &node->process()] { process->resume(); });
      }
      break;
    case kIsolate:
      if (chance(random_, 0.3)) hosts.push_back(&one_of(random_, sessions_).client->host());
      if (chance(random_, 0.2)) hosts.push_back(&cluster_.etcd().host(between(random_, 1, 2)));
      cut(hosts, cluster_.network().isolate(hosts), length);
      break;
    case kFlap:
      for (int i = between(random_, 2, 6); i-- > 0;) {
        cluster_.world().scheduler().post(i * std::min<Duration>(length, 1min), [=, this] {
          if (injecting_)
            cut(hosts, cluster_.network().isolate(hosts), std::min<Duration>(length, 1min) / 2);
        });
      }
      break;
    case kCut: {
      std::vector<Host*> others;
      for (Host& host : cluster_.network().hosts()) {
        if (chance(random_, 0.4)) others.push_back(&host);
      }
      ++partial_cuts_;
      disturb({}, length, [this] { --partial_cuts_; });
      cut(hosts,
          chance(random_, 0.5) ? cluster_.network().cut(hosts, others)
                               : cluster_.network().cut(others, hosts),
          length);
      break;
    }
    case kFilter: {  // Messages of one kind arrive very late.
      const auto held = one_of(
          random_, {Request::kRelease, Request::kAdopt, Request::kRebuild, Request::kSeal,
                    Request::kDrop, Request::kPrepare, Request::kManifestChanged, Request::kAlert,
                    Request::kAccept, Request::kPut, Request::kAgree, Request::kList});
      const Match match =
          one_of<Match>(random_, {requests(held), requests(held) & to(hosts),
                                  replies(held) & from(hosts), etcd_writes() & from(hosts)});
      say("holds {}", Request::descriptor()->FindFieldByNumber(held)->name());
      ++partial_cuts_;
      disturb(etcd, length,
              [this, gate = std::shared_ptr(cluster_.network().hold(match))] { --partial_cuts_; });
      break;
    }
    case kEtcd:
      if (chance(random_, 0.5)) {
        cluster_.etcd().fill();
        disturb(etcd, length, [this] { cluster_.etcd().make_room(); });
      } else {
        for (int member = 0; member < cluster_.etcd().size(); ++member)
          cluster_.etcd().freeze(member);
        disturb(etcd, length, [this] {
          for (int member = 0; member < cluster_.etcd().size(); ++member)
            cluster_.etcd().thaw(member);
        });
      }
      break;
    case kLateCommits:
      cluster_.etcd().behaviour() = {.lag_chance = 0.5, .late_chance = 0.5};
      disturb(etcd, length,
              [=, this] { cluster_.etcd().behaviour() = {}, disturb(etcd, 25s, [] {}); });
      break;
    default:
      break;
  }
}

void History::disturb_nodes(int kind, const std::vector<Node*>& nodes, Duration length) {
  switch (kind) {
    case kDrain: {
      const std::string name = one_of(random_, {nodes[0]->name(), nodes[0]->rack()});
      say("drains {}", name);
      ++drains_[name].faults;
      steer([&](auto& to) { to.set_drain(name); });
      disturb({}, length, [=, this] { undrain(name); });
      break;
    }
    case kPauseRepair:
      steer([](auto& to) { to.set_paused(true); });
      disturb({}, length, [this] { steer([](auto& to) { to.set_paused(false); }); });
      break;
    case kGrow:
      if (cluster_.nodes().size() < 30 && chance(random_, 0.5))
        add_node(fmt::format("new-{}", cluster_.nodes().size()), nodes[0]->zone());
      else if (cluster_.nodes().size() < 30)
        add_node(nodes[0]->rack(), nodes[0]->zone());
      break;
    case kForget:
      forget_nodes(forgets_the_living_);
      break;
    case kExchange:
      exchange_addresses(nodes, length);
      break;
    case kCorrupt:
      last_corruption_ = now();
      for (Node* node : nodes) corrupt(*node);
      break;
    default:
      for (Node* node : nodes)
        take_down(*node, kind, chance(random_, 0.7) ? length : random_.around(length));
  }
}

void History::take_down(Node& node, int kind, Duration length) {
  Health& state = health_[&node.host()];
  if (kind == kDeath && 2 * deaths_ >= cluster_.shape().racks * cluster_.shape().nodes_per_rack)
    kind = kReboot;
  kind == kStop ? node.stop_cleanly() : node.crash();
  if (kind >= kReboot) node.lose_witness();
  if (kind == kReboot || kind == kDeath) node.wipe();
  if (kind == kOldMemory && !state.old_memory.empty()) node.set_memory(state.old_memory);
  if (kind < kReboot) state.old_memory = node.copy_memory();
  if (kind == kDeath) {
    ++deaths_, ++state.faults, state.is_dead = true;
    if (chance(random_, 0.5)) node.power_off();
    if (chance(random_, 0.5))
      disturb({}, length, [this, &node] { add_node(node.rack(), node.zone()); });
  } else if (!std::exchange(state.is_taken_down, true)) {
    disturb({&node.host()}, length, [this, &state, &node] {
      state.is_taken_down = false;
      node.crash();
      if (state.is_dead || rolling_back_) return;
      say("{} starts", node.name());
      node.start();
    });
  }
}

// The news of it is late, so that requests go to the old addresses for a while.
void History::exchange_addresses(std::vector<Node*> nodes, Duration length) {
  std::erase_if(nodes, [&](Node* node) { return !is_calm(node->host(), now()) || !node->is_up(); });
  const std::vector<Host*> hosts = hosts_of(nodes);
  for (Host* host : hosts) health_[host].old_memory.clear();
  for (Node* node : nodes) node->crash();
  for (size_t i = 0; i < nodes.size(); ++i) {
    nodes[i]->change_host(hosts[(i + 1) % hosts.size()]->name, nodes[i]->rack());
    nodes[i]->start();
  }
  ++partial_cuts_;
  const std::shared_ptr<Gate> news = cluster_.network().hold(
      requests(Request::kGossip) | (requests(Request::kLookup) & to(hosts)));
  disturb(hosts, std::min<Duration>(length, 3s), [this, news] { --partial_cuts_; });
}

void History::corrupt(Node& node) {
  if (!check_label(node.memory())) return;
  const double share = one_of(random_, {0.2, 1.0});
  scan_entries(node.memory(), [&](auto, const wire::StoredEntry& entry) {
    if (entry.fragment().size() > 0 && chance(random_, share))
      node.memory()[entry.fragment().offset()] =
          std::byte(int(node.memory()[entry.fragment().offset()]) + 1);
  });
}

void History::add_node(const std::string& rack, const std::string& zone) {
  Node& node = cluster_.add_node(rack, zone);
  say("{} joins {}", node.name(), rack);
  disturb({&node.host()}, 5s, [] {});
}

void History::cut(const std::vector<Host*>& hosts, GatePtr gate, Duration length) {
  for (Host* host : hosts) ++health_[host].cuts;
  disturb(hosts, length, [this, hosts, gate = std::shared_ptr(std::move(gate))] {
    for (Host* host : hosts) --health_[host].cuts;
    if (chance(random_, 0.7)) gate->break_off();
  });
}

void History::disturb(std::vector<Host*> hosts, Duration length, std::function<void()> cure) {
  for (Host* host : hosts) ++health_[host].faults;
  last_change_ = now();
  const auto heal = [=, this] {
    for (Host* host : hosts) --health_[host].faults, health_[host].since = now();
    last_change_ = now();
    cure();
  };
  const int id = ++faults_made_;
  active_[id] = {heal, cluster_.world().scheduler().after(
                           length, [=, this] { active_.extract(id).mapped().first(); })};
}

void History::undrain(const std::string& name) {
  steer([&](auto& to) { to.set_undrain(name); });
  cluster_.world().scheduler().post(30s, [=, this] {
    const auto drained = cluster_.settings().repair().drained();
    if (std::ranges::count(drained, name)) return undrain(name);
    --drains_[name].faults, drains_[name].since = now();
  });
}

void History::heal_everything() {
  say("ALL FAULTS HEAL");
  injecting_ = false;
  while (!active_.empty()) active_.extract(active_.begin()).mapped().first();
  wait(30s);
  for (int i = 0; i < 5; ++i, wait(1s)) {
    const wire::ClusterSettings settings = cluster_.settings();
    const auto& repair = settings.repair();
    if (repair.paused() || repair.cap_bytes_per_s() > 0)
      steer([](auto& to) { to.set_paused(false), to.set_cap_bytes_per_s(0); });
    for (const std::string& name : repair.drained()) steer([&](auto& to) { to.set_undrain(name); });
  }
}

Node* History::a_calm_node() {
  std::vector<Node*> nodes;
  for (Node& node : cluster_.nodes()) {
    if (is_calm(node.host(), now()) && node.is_answering()) nodes.push_back(&node);
  }
  return nodes.empty() ? nullptr : one_of(random_, nodes);
}

void History::forget_nodes(bool even_if_they_return) {
  for (Node& node : cluster_.nodes()) {
    if (health_[&node.host()].is_dead || (even_if_they_return && !node.is_up())) forget(node);
  }
}

// The blocks that are gone afterwards are excused, so none may be gone before.
void History::forget(const Node& node) {
  check_before_destroying();
  steer([&](auto& to) { to.set_forget(node.name()); });
}

// Changes that were on their way at the last destructive fault have yet to be excused.
void History::check_before_destroying() {
  if (now() - last_destruction_ > 20ms) check_that_nothing_is_destroyed();
}

void History::steer(std::function<void(wire::Steer&)> fill) {
  Request request;
  fill(*request.mutable_steer());
  if (Node* node = a_calm_node())
    node->server().handle(request, {}, [](const auto&, const auto&) {});
}

}  // namespace shardkeep::sim::histories
