// Hosts in racks, and what happens to a packet between two of them.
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
  Duration extra_delay{};  // Up to this much on every packet, either way: a slow machine.
  Process* listener = nullptr;
};

// What the network does to packets at random.
struct Weather {
  Duration delay = 100us;  // The mean, one way. Each packet draws its own, so packets overtake.
  double straggle_chance = 0;
  Duration longest_straggle = 5s;
  double break_chance = 0;
  double loss_chance = 0;  // Nobody is told.
  double flip_chance = 0;  // Of a bit in a payload.
};

using Match = std::function<bool(const Packet&)>;

class Network;

// Holds back every packet that matches, as it is about to arrive. A partition is a gate too.
// Destroying the gate lets what it holds go on, and all later packets.
class Gate {
 public:
  Gate(Network& network, Match match);
  Gate(const Gate&) = delete;
  Gate& operator=(const Gate&) = delete;
  ~Gate();

  const std::vector<PacketPtr>& held() const { return held_; }

  // These act on what is held now, or on those of them that match. The gate stays shut.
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

  // Made on first use. Without a rack's name, a host has a rack to itself.
  Host& host(const std::string& name, const std::string& rack = "");
  Host* find(const Address& address);
  std::deque<Host>& hosts() { return hosts_; }
  Weather& weather() { return weather_; }

  void send(PacketPtr packet);
  Duration draw_delay() { return random_.around(weather_.delay); }

  // Gates must be destroyed before the network.
  [[nodiscard]] GatePtr hold(Match match);
  // One way only.
  [[nodiscard]] GatePtr cut(const std::vector<Host*>& from, const std::vector<Host*>& to);
  // From all other hosts, both ways.
  [[nodiscard]] GatePtr isolate(const std::vector<Host*>& hosts);

  // Whether a gate would hold any packet at all between the two.
  bool is_cut(Host& from, Host& to) const;

  // Shows every packet as it arrives, until the run ends.
  void tap(Tap see) { taps_.push_back(std::move(see)); }

  // Shows every packet that is held, lost, broken off or left straggling.
  void tap_mishaps(Tap see) { mishap_taps_.push_back(std::move(see)); }

 private:
  friend Gate;

  void forward(const PacketPtr& packet, size_t hop);
  void fly(PacketPtr packet);
  void land(const PacketPtr& packet, const Gate* passed);
  void mishap(const Packet& packet, std::string_view fate);
  void note(const Packet& packet, std::string_view fate);

  Scheduler& scheduler_;
  Trace& trace_;
  Random random_;
  Weather weather_;
  std::map<std::string, Rack> racks_;
  std::deque<Host> hosts_;
  std::unordered_map<Address, Host*> by_address_;
  std::vector<Gate*> gates_;
  std::vector<Tap> taps_;
  std::vector<Tap> mishap_taps_;
};

}  // namespace shardkeep::sim
