#include "lab/fleet/node.h"

#include "base/hash.h"
#include "io/net/limits.h"
#include "lab/fleet/costs.h"

namespace shardkeep::fleet {

Node::Node(Network& network, Host& host, Etcd& etcd, NodeIdentity identity, ServerSettings settings,
           uint64_t capacity_bytes)
    : network_(network),
      host_(host),
      etcd_(etcd),
      identity_(std::move(identity)),
      settings_(std::move(settings)),
      memory_{.capacity_bytes = capacity_bytes} {}

void Node::start() {
  if (server_) return;
  Process& process = processes_.emplace_back(
      network_, host_, mix(raw(identity_.node), processes_.size()),
      Process::Limits{net::kMaxConnectionsOfNode, costs.threads, costs.node_weight});
  connections_ = etcd_.connect(process);
  const bool kept = witness_.begin(0, process.runtime().random.id<Incarnation>());
  process.runtime().counters.add(kept ? "server.kept_incarnations" : "server.new_incarnations");
  server_ = *Server::open(
      process.runtime(), process, pointers_to(connections_), settings_, identity_, disk_,
      std::make_unique<FakeStorage>(process.runtime(), memory_, settings_.repair_reserve),
      witness_);
  process.serve(*server_);
}

void Node::kill() {
  if (!server_) return;
  server_ = nullptr;
  processes_.back().kill();
}

void Node::set_paused(bool paused) {
  if (server_) processes_.back().set_paused(paused);
}

void Node::wipe() {
  kill();
  memory_ = {.capacity_bytes = memory_.capacity_bytes};
  witness_ = {};
}

// The fake storage has no digest, so the witness is voided here.
void Node::roll_back() {
  memory_ = copy_.value();
  witness_ = {};
}

bool Node::has_failed_with(HoldingKey key, RecordId id) const {
  return std::ranges::any_of(at_failures_, [&](const Memory& memory) {
    const auto holding = memory.holdings.find(key);
    return holding != memory.holdings.end() &&
           holding->second.records.find(id).value_or(FakeRecord{}).has_fragment();
  });
}

std::vector<size_t> Node::connected_hosts() const { return processes_.back().connected_hosts(); }

std::map<std::string_view, uint64_t> Node::counters() const {
  std::map<std::string_view, uint64_t> sums;
  for (const Process& process : processes_) {
    for (const auto& [name, value] : process.counters()) sums[name] += value;
  }
  return sums;
}

}  // namespace shardkeep::fleet
