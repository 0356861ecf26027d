#include "lab/fleet/controller.h"

#include <boost/json/value.hpp>
#include <mutex>

#include "lab/fleet/costs.h"
#include "lab/fleet/fragment_check.h"

namespace shardkeep::fleet {
namespace {

using Json = Controller::Json;

constexpr Duration kOpenPreloadedOver = 3s;
// For the stewards to make their first repair passes.
constexpr Duration kSettleTime = 2s;

std::set<size_t> indexes(const boost::json::value& list) {
  std::set<size_t> set;
  for (const auto& index : list.as_array()) set.insert(index.to_number<size_t>());
  return set;
}

uint64_t bytes_of(const PreloadedSession& session) {
  uint64_t bytes = 0;
  for (const PreloadedExtent& extent : session.extents) {
    for (const PreloadedExtent::Block block : extent.blocks) bytes += block.bytes;
  }
  return bytes;
}

void add_to(Json& sums, std::string_view key, uint64_t amount) {
  auto& sum = sums[key];
  sum = amount + (sum.is_null() ? 0 : sum.to_number<uint64_t>());
}

}  // namespace

Json Controller::execute(const Json& command) {
  const std::string what = text(command, "do");
  if (what == "start_nodes") return start_nodes();
  if (what == "add_sessions") return add_sessions(command);
  if (what == "preload") return preload();
  if (what == "start") return start(command);
  if (what == "advance") return advance(command);
  if (what == "measure_damage") return measure_damage(command);
  if (what == "corrupt") return corrupt(command);
  if (what == "set_faults") return set_faults(command);
  if (what == "move") return move(command);
  if (what == "footprints") return footprints();
  if (what == "check_fragments") return check_fragments();
  if (what == "finish") return finish(command);
  throw std::runtime_error("unknown command: " + what);
}

Json Controller::start_nodes() {
  for (Node& node : cluster_.nodes) node.start();
  cluster_.await("the nodes to start", [this] {
    return std::ranges::all_of(cluster_.nodes, [](auto& node) { return node.server()->ready(); });
  });
  cluster_.engine.run_until(cluster_.engine.now() + kSettleTime);
  return {};
}

Json Controller::add_sessions(const Json& command) {
  for (const auto& json : command.at("sessions").as_array()) {
    const Json& plan = json.as_object();
    sessions_.push_back(
        {load::parse_plan(plan), number<size_t>(plan, "host"), text(plan, "parent")});
  }
  return {};
}

Json Controller::preload() {
  std::map<size_t, std::vector<PreloadedSession*>> by_host;
  for (PreloadedSession& session : sessions_) by_host[session.host].push_back(&session);
  fleet::preload(cluster_, sessions_);
  for (const auto& [host, sessions] : by_host) {
    Client& client = clients_.emplace_back(cluster_, host, "host-" + std::to_string(host));
    client.open_preloaded(sessions, kOpenPreloadedOver);
    for (const PreloadedSession* one : sessions) {
      owners_[one->plan.name] = {one, one->is_parked() ? nullptr : &client};
      if (one->is_parked()) parked_bytes_ += bytes_of(*one);
    }
  }
  cluster_.await("the preload",
                 [this] { return std::ranges::none_of(clients_, &Client::is_opening); });
  cluster_.engine.run_until(cluster_.engine.now() + kSettleTime);
  cluster_.engine.set_latency(costs.latency);
  cluster_.engine.run_until(cluster_.engine.now() + 1s);
  return {};
}

Json Controller::start(const Json& command) {
  cluster_.start = cluster_.engine.now();
  cluster_.end = cluster_.start + from_seconds(number<double>(command, "duration_s"));
  cluster_.etcd->start_charging();
  for (const size_t host : indexes(command.at("copies"))) cluster_.nodes.at(host).keep_copy();
  for (Client& client : clients_) client.start_traffic();
  return {{"start_ns", to_ns(cluster_.start)}};
}

Json Controller::advance(const Json& command) {
  cluster_.engine.run_until(cluster_.start + from_seconds(number<double>(command, "to_s")));
  Json sample{{"t", to_ns(cluster_.engine.now())}, {"leader", cluster_.etcd->leader()}};
  std::map<std::string_view, uint64_t> sums = cluster_.etcd->counters().values();
  sums["links.queue_overflows"] = cluster_.network.overflows();
  boost::json::array fragment_bytes;
  for (const Node& node : cluster_.nodes) {
    for (const auto& [name, value] : node.counters()) sums[name] += value;
    const Memory& memory = node.memory();
    fragment_bytes.push_back(memory.fragment_bytes);
    add_to(sample, "memory_bytes",
           memory.fragment_bytes + memory.header_bytes() + memory.index_bytes());
  }
  uint64_t live_bytes = parked_bytes_;
  bool idle = true;
  for (const Client& client : clients_) {
    idle &= client.is_idle();
    live_bytes += client.live_bytes();
  }
  sample["live_bytes"] = live_bytes;
  sample["idle"] = idle;
  sample["fragment_bytes"] = std::move(fragment_bytes);
  sample["counters"] = Json(sums.begin(), sums.end());
  return sample;
}

// A block counts once, however many of its holders fail.
void Controller::add_damage(HoldingKey key, RecordId id, const FakeRecord& record, Json& damage) {
  add_to(damage, "fragment_bytes", record.fragment.size());
  std::vector<bool>& seen = damaged_[key.extent];
  seen.resize(std::max<size_t>(seen.size(), id.number + 1));
  if (!seen[id.number]) add_to(damage, "new_block_bytes", record.block_bytes);
  seen[id.number] = true;
}

Json Controller::measure_damage(const Json& command) {
  Json damage{{"fragment_bytes", 0}, {"new_block_bytes", 0}};
  const Node& node = cluster_.nodes.at(number<size_t>(command, "host"));
  for (const auto& [key, holding] : node.memory().holdings) {
    for (auto at = holding.records.begin(); at; at = holding.records.upper_bound(at->first)) {
      if (at->second.has_fragment()) add_damage(key, at->first, at->second, damage);
    }
  }
  return damage;
}

Json Controller::corrupt(const Json& command) {
  Node& node = cluster_.nodes.at(number<size_t>(command, "host"));
  std::vector<std::pair<HoldingKey, RecordId>> held;
  for (const auto& [key, holding] : node.memory().holdings) {
    for (auto at = holding.records.begin(); at; at = holding.records.upper_bound(at->first)) {
      if (at->second.fragment.size() > 0) held.emplace_back(key, at->first);
    }
  }
  std::ranges::shuffle(held, Random(cluster_.seed + to_ns(cluster_.engine.now())).engine());
  held.resize(std::min(held.size(), number<size_t>(command, "count")));
  Json damage{{"fragment_bytes", 0}, {"new_block_bytes", 0}};
  for (const auto& [key, id] : held) {
    Records& records = node.memory().holdings.at(key).records;
    FakeRecord record = records.at(id);
    record.state = FakeRecord::State::kCorrupt;
    records.set(id, record);
    add_damage(key, id, record, damage);
  }
  node.note_failure();
  return damage;
}

Json Controller::set_faults(const Json& command) {
  for (const auto& state : command.at("hosts").as_array()) set_host(state.as_object());
  std::vector<Network::Cut> cuts;
  for (const auto& cut : command.at("cuts").as_array()) {
    cuts.push_back({indexes(cut.at(0)), indexes(cut.at(1))});
  }
  cluster_.network.set_cuts(std::move(cuts));
  cluster_.network.set_delay(from_seconds(number<double>(command, "delay_s")),
                             cluster_.engine.now());
  for (const Node& node : cluster_.nodes) {
    node.host().spinning_threads_per_core = number<uint32_t>(command, "spinning_threads_per_core");
  }
  for (size_t member = 0; const auto& state : command.at("members").as_array()) {
    cluster_.etcd->set_state(member++, state == "frozen"    ? Etcd::State::kFrozen
                                       : state == "stopped" ? Etcd::State::kStopped
                                                            : Etcd::State::kRunning);
  }
  cluster_.etcd->hold_election_if_needed();
  return {};
}

void Controller::set_host(const Json& state) {
  Node& node = cluster_.nodes.at(number<size_t>(state, "host"));
  Host& host = node.host();
  host.powered = state.at("powered").as_bool();
  host.loss = number<double>(state, "loss");
  Network::set_rate(host, number<double>(state, "link"));
  node.is_failed = state.at("failed").as_bool();
  if (node.is_failed) node.note_failure();
  if (!host.powered) {
    for (Client& client : clients_) {
      if (&client.process.host() == &host) client.kill();
    }
    return node.wipe();
  }
  if (state.at("node") == "stopped") return node.kill();
  if (state.at("roll_back").as_bool()) node.roll_back();
  node.start();
  node.set_paused(state.at("node") == "frozen");
}

Json Controller::move(const Json& command) {
  for (const auto& json : command.at("moves").as_array()) {
    const Json& move = json.as_object();
    auto& [session, owner] = owners_.at(text(move, "session"));
    if (owner) owner->depose(session->plan.name, move.at("zombie").as_bool());
    if (!owner) parked_bytes_ -= bytes_of(*session);
    owner = &clients_.emplace_back(cluster_, number<size_t>(move, "host"), text(move, "process"));
    owner->take_over(session->plan, move.at("read_all").as_bool());
  }
  return {};
}

// What each host has done so far, and the connections that it has now.
Json Controller::footprints() {
  std::vector<Json> hosts(cluster_.nodes.size());
  const auto add = [&](const Host& host, const std::string& part, auto counters) {
    for (const char* name : {"net.messages_sent", "cpu.microseconds"}) {
      add_to(hosts[host.index], part + name, counters[name]);
    }
  };
  std::vector<size_t> of_nodes(hosts.size());
  std::vector<size_t> of_largest_clients(hosts.size());
  const auto count_accepted = [&](const std::vector<size_t>& peers) {
    for (const size_t peer : peers) ++of_nodes[peer];
    return peers.size();
  };
  for (const Node& node : cluster_.nodes) {
    add(node.host(), "node.", node.counters());
    of_nodes[node.host().index] += count_accepted(node.connected_hosts());
  }
  for (const Client& one : clients_) {
    add(one.process.host(), "clients.", one.process.counters());
    size_t& most = of_largest_clients[one.process.host().index];
    most = std::max(most, count_accepted(one.process.connected_hosts()));
  }
  cluster_.engine.for_each(hosts.size(), [&](size_t i) {
    const Server* server = cluster_.nodes[i].server();
    const wire::NodeReport report = server ? server->report() : wire::NodeReport();
    hosts[i]["connections"] = of_nodes[i];
    hosts[i]["client_connections"] = of_largest_clients[i];
    hosts[i]["index_bytes"] = report.memory().index_bytes();
    hosts[i]["alarms"] = boost::json::array(report.alarms().begin(), report.alarms().end());
  });
  return {{"hosts", boost::json::array(hosts.begin(), hosts.end())}};
}

// Only sessions with something wrong are in the answer.
Json Controller::check_fragments() {
  const std::vector owners(owners_.begin(), owners_.end());
  Json findings;
  std::mutex mutex;
  cluster_.engine.for_each(owners.size(), [&](size_t i) {
    const auto& [preloaded, client] = owners[i].second;
    const std::string& name = preloaded->plan.name;
    const SimulatedSession* session = client ? client->session(name) : nullptr;
    Json line{{"unopened", true}};
    const auto manifest = stored_manifest(cluster_, session ? session->name() : name);
    if (manifest && (session || !client)) {
      const Finding found = session ? fleet::check_fragments(cluster_, session->log(), *manifest)
                                    : fleet::check_fragments(cluster_, *preloaded, *manifest);
      if (found.degraded + found.lost_critical + found.lost_bulk == 0) return;
      const auto& within = found.lost_within_tolerance;
      line = {{"degraded", found.degraded},
              {"critical", found.lost_critical},
              {"bulk", found.lost_bulk},
              {"within_tolerance", boost::json::array(within.begin(), within.end())}};
    }
    const std::lock_guard lock(mutex);
    findings[name] = std::move(line);
  });
  return findings;
}

Json Controller::finish(const Json& command) {
  Json moved{{"read", 0}, {"append", 0}};
  boost::json::array lost;
  for (Client& client : clients_) {
    auto counters = client.process.counters();
    counters["load.bytes_read"] = client.bytes_read;
    client.history.counters(client.now(), counters);
    client.history.write_into(text(command, "histories"));
    add_to(moved, "read", client.bytes_read_in_time);
    add_to(moved, "append", client.bytes_appended_in_time);
    for (const auto& [session, blocks] : client.lost_within_tolerance) {
      for (const uint32_t index : blocks) lost.push_back(boost::json::array{session, index});
    }
  }
  return {{"bytes_moved", moved}, {"told_lost_within_tolerance", lost}};
}

}  // namespace shardkeep::fleet
