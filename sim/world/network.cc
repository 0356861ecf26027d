#include "sim/world/network.h"

#include <algorithm>
#include <array>

#include "sim/world/random.h"

namespace shardkeep::sim {
namespace {

Address address_of(const std::string& host_name) { return host_name + ":7000"; }

// Hosts that are added later belong to no set.
class HostSet {
 public:
  explicit HostSet(const std::vector<Host*>& hosts) {
    for (const Host* host : hosts) {
      members_.resize(std::max(members_.size(), host->index + 1));
      members_[host->index] = true;
    }
  }
  bool has(const Host* host) const {
    return host->index < members_.size() && members_[host->index];
  }

 private:
  std::vector<bool> members_;
};

struct Blank final : Packet {
  void arrive() override {}
  void break_off() override {}
  size_t size_bytes() const override { return 0; }
  std::string describe() const override { return ""; }
};

// Null where the packet needs no such link.
std::array<Link*, 6> route_of(const Packet& packet) {
  Host& from = *packet.from;
  Host& to = *packet.to;
  if (&from == &to) return {};
  if (from.rack == to.rack)
    return {&from.out, &from.processor, nullptr, nullptr, &to.in, &to.processor};
  return {&from.out, &from.processor, &from.rack->up, &to.rack->down, &to.in, &to.processor};
}

}  // namespace

Gate::Gate(Network& network, Match match) : network_(network), match_(std::move(match)) {
  network_.gates_.push_back(this);
}

Gate::~Gate() {
  std::erase(network_.gates_, this);
  for (PacketPtr& packet : held_) network_.fly(std::move(packet));
}

void Gate::release(const Match& which) {
  for (PacketPtr& packet : take(which)) {
    network_.scheduler_.post(network_.draw_delay(),
                             [network = &network_, gate = this, packet = std::move(packet)] {
                               network->land(packet, gate);
                             });
  }
}

void Gate::drop(const Match& which) {
  for (const PacketPtr& packet : take(which)) network_.packet_fault(*packet, "LOST ");
}

void Gate::break_off(const Match& which) {
  for (const PacketPtr& packet : take(which)) {
    network_.packet_fault(*packet, "BROKEN ");
    packet->break_off();
  }
}

std::vector<PacketPtr> Gate::take(const Match& which) {
  std::vector<PacketPtr> taken;
  for (PacketPtr& packet : std::exchange(held_, {})) {
    (!which || which(*packet) ? taken : held_).push_back(std::move(packet));
  }
  return taken;
}

Network::Network(Scheduler& scheduler, Trace& trace, uint64_t seed)
    : scheduler_(scheduler), trace_(trace), random_(seed) {}

Host& Network::host(const std::string& name, const std::string& rack) {
  if (Host* known = find(address_of(name))) return *known;
  Host& host = hosts_.emplace_back();
  host.index = hosts_.size() - 1;
  host.name = name;
  host.address = address_of(name);
  move(host, rack.empty() ? name : rack);
  by_address_[host.address] = &host;
  return host;
}

void Network::move(Host& host, const std::string& rack) {
  host.rack = &racks_[rack];
  host.rack->name = rack;
}

Host* Network::find(const Address& address) {
  const auto found = by_address_.find(address);
  return found == by_address_.end() ? nullptr : found->second;
}

void Network::send(PacketPtr packet) {
  packet->from_rack = packet->from->rack;
  Link* first = route_of(*packet)[0];
  if (first != nullptr && first->is_limited()) {
    first->carry(scheduler_, {packet, true, [this, packet] { forward(packet, 1); }});
  } else if (packet->depart()) {
    forward(packet, 1);
  }
}

GatePtr Network::hold(Match match) { return std::make_unique<Gate>(*this, std::move(match)); }

GatePtr Network::cut(const std::vector<Host*>& from, const std::vector<Host*>& to) {
  return hold([from = HostSet(from), to = HostSet(to)](const Packet& packet) {
    return packet.from != packet.to && from.has(packet.from) && to.has(packet.to);
  });
}

GatePtr Network::isolate(const std::vector<Host*>& hosts) {
  return hold([inside = HostSet(hosts)](const Packet& packet) {
    return inside.has(packet.from) != inside.has(packet.to);
  });
}

bool Network::is_cut(Host& from, Host& to) const {
  Blank blank;
  blank.from = &from;
  blank.to = &to;
  return std::ranges::any_of(gates_, [&](const Gate* gate) { return gate->match_(blank); });
}

void Network::forward(const PacketPtr& packet, size_t hop) {
  for (const auto route = route_of(*packet); hop < route.size(); ++hop) {
    if (route[hop] == nullptr || !route[hop]->is_limited()) continue;
    if (route[hop]->is_full()) {
      const auto timeout = route[hop]->retransmission();
      if (!timeout) return packet_fault(*packet, "LOST ");
      return scheduler_.post(*timeout, [=, this] { forward(packet, hop); });
    }
    route[hop]->carry(scheduler_, {packet, false, [=, this] { forward(packet, hop + 1); }});
    return;
  }
  fly(packet);
}

void Network::fly(PacketPtr packet) {
  if (chance(random_, conditions_.loss_chance)) return packet_fault(*packet, "LOST ");
  if (chance(random_, conditions_.break_chance)) {
    packet_fault(*packet, "BROKEN ");
    return packet->break_off();
  }
  Duration delay = draw_delay();
  if (const Duration extra = packet->from->extra_delay + packet->to->extra_delay; extra > 0s) {
    delay += Duration(random_.below(extra.count()));
  }
  if (chance(random_, conditions_.straggle_chance)) {
    packet_fault(*packet, "STRAGGLING ");
    delay += spread(random_, 1ms, conditions_.longest_straggle);
  }
  scheduler_.post(delay, [this, packet = std::move(packet)] { land(packet, nullptr); });
}

void Network::land(const PacketPtr& packet, const Gate* passed) {
  for (Gate* gate : gates_) {
    if (gate == passed || !gate->match_(*packet)) continue;
    packet_fault(*packet, "HELD ");
    gate->held_.push_back(packet);
    return;
  }
  note(*packet, "");
  for (const auto& see : taps_) see(*packet);
  packet->arrive();
}

void Network::packet_fault(const Packet& packet, std::string_view fate) {
  note(packet, fate);
  for (const auto& see : packet_fault_taps_) see(packet);
}

void Network::note(const Packet& packet, std::string_view fate) {
  if (!trace_.is_on()) return;
  trace_.say("{}{} > {}: {}", fate, packet.from->name, packet.to->name, packet.describe());
}

}  // namespace shardkeep::sim
