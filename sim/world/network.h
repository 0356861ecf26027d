// The virtual network. It has hosts in racks, and it delays, reorders, corrupts, drops or holds
// back the packets between them.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "sim/world/link.h"
#include "sim/world/packet.h"
#include "sim/world/scheduler.h"
#include "sim/world/trace.h"

namespace shardkeep::sim {

class Process;

struct Rack {
  std::string name;
  Link up;
  Link down;
};

struct Host {
  size_t index = 0;
  std::string name;
  Address address;
  Rack* rack = nullptr;
  Link out;
  Link in;
  Link processor;  // Every packet that it sends or receives passes through this.
  uint64_t requests_sent = 0;
  // Models a slow machine: each packet to or from it is delayed by up to this much.
  Duration extra_delay{};
  Duration wall_clock_ahead{};
  Process* listener = nullptr;
};

// The delays and faults that the network applies to packets at random.
struct NetworkConditions {
  // The mean one-way delay. Each packet draws its own, so packets can be reordered.
  Duration delay = 100us;
  double straggle_chance = 0;
  Duration longest_straggle = 5s;
  double break_chance = 0;
  double loss_chance = 0;  // The packet vanishes, and neither end is told.
  double flip_chance = 0;  // One bit of the payload is flipped.
};

using Match = std::function<bool(const Packet&)>;

class Network;

// Holds back every matching packet just before it would arrive. Partitions are built from gates.
// Destroying the gate releases the packets that it holds, and lets later ones pass.
class Gate {
 public:
  Gate(Network& network, Match match);
  Gate(const Gate&) = delete;
  Gate& operator=(const Gate&) = delete;
  ~Gate();

  const std::vector<PacketPtr>& held() const { return held_; }

  // These act on the packets that are held now, or on those that match `which`. The gate stays
  // shut.
  void release(const Match& which = nullptr);
  void drop(const Match& which = nullptr);
  void break_off(const Match& which = nullptr);

 private:
  friend Network;
  std::vector<PacketPtr> take(const Match& which);

  Network& network_;
  Match match_;
  std::vector<PacketPtr> held_;
};

using GatePtr = std::unique_ptr<Gate>;

class Network {
 public:
  using Tap = std::function<void(const Packet&)>;

  Network(Scheduler& scheduler, Trace& trace, uint64_t seed);

  // Creates the host on first use. Without a rack's name, the host gets a rack of its own.
  Host& host(const std::string& name, const std::string& rack = "");
  void move(Host& host, const std::string& rack);
  Host* find(const Address& address);
  std::deque<Host>& hosts() { return hosts_; }
  NetworkConditions& conditions() { return conditions_; }

  void send(PacketPtr packet);
  Duration draw_delay() { return random_.around(conditions_.delay); }

  // Gates must be destroyed before the network.
  [[nodiscard]] GatePtr hold(Match match);
  // Holds packets from `from` to `to`, in that direction only.
  [[nodiscard]] GatePtr cut(const std::vector<Host*>& from, const std::vector<Host*>& to);
  // Holds packets between these hosts and all others, in both directions.
  [[nodiscard]] GatePtr isolate(const std::vector<Host*>& hosts);

  // Whether some gate holds every packet from `from` to `to`, whatever it contains.
  bool is_cut(Host& from, Host& to) const;

  // Calls `see` for every packet as it arrives, until the run ends.
  void tap(Tap see) { taps_.push_back(std::move(see)); }

  // Calls `see` for every packet that is held, lost, broken off or delayed as a straggler.
  void tap_packet_faults(Tap see) { packet_fault_taps_.push_back(std::move(see)); }

 private:
  friend Gate;

  void forward(const PacketPtr& packet, size_t hop);
  void fly(PacketPtr packet);
  void land(const PacketPtr& packet, const Gate* passed);
  void packet_fault(const Packet& packet, std::string_view fate);
  void note(const Packet& packet, std::string_view fate);

  Scheduler& scheduler_;
  Trace& trace_;
  Random random_;
  NetworkConditions conditions_;
  std::map<std::string, Rack> racks_;
  std::deque<Host> hosts_;
  std::unordered_map<Address, Host*> by_address_;
  std::vector<Gate*> gates_;
  std::vector<Tap> taps_;
  std::vector<Tap> packet_fault_taps_;
};

}  // namespace shardkeep::sim
