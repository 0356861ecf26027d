// Hosts in racks. Links and uplinks are first-in first-out queues, and the core has no limit.
#pragma once

#include <deque>
#include <set>
#include <vector>

#include "base/ids.h"
#include "lab/fleet/engine.h"

namespace shardkeep::fleet {

class Process;

struct Link {
  double ns_per_byte = 0;
  Time free_at{};
};

struct alignas(64) Switch {
  Shard& shard;
  Link out, in;
};

struct Host {
  const size_t index;
  Switch& rack;
  alignas(64) Link out, in;
  Process* node = nullptr;
  uint64_t losses_drawn = 0;
  // These change only between runs, so any shard may read them.
  alignas(64) bool powered = true;
  double loss = 0;

  Shard& shard() const { return rack.shard; }
};

// One whole message. It moves on when its first byte has crossed a link, and arrives with its last.
// One that is put on a shard without being sent just arrives then.
class Packet : public Event {
 public:
  // On the receiver's shard.
  virtual void arrive(std::unique_ptr<Packet> self) = 0;
  // On the sender's shard, at a time from `ready` on.
  static void send(std::unique_ptr<Packet> packet, Host& from, Host& to, size_t bytes, Time ready);
  // Before it is sent: it will arrive this much later.
  void hold_up(Duration delay) { held_up_ = delay; }

 private:
  enum class Next : uint8_t { kUplink, kDownlink, kLink, kArrival };

  void fire(std::unique_ptr<Event> self) final;
  void cross(Link& link);
  void travel(Shard& to, Next next, std::unique_ptr<Event> self);

  Host* from_ = nullptr;
  Host* to_ = nullptr;
  size_t wire_bytes_ = 0;
  Time head_{}, tail_{};
  Duration held_up_{};
  Next next_ = Next::kArrival;
};

class Network {
 public:
  struct Cut {
    std::set<size_t> senders, receivers;
  };

  // Rates are in bytes a second, and 0 is no limit.
  Switch& add_rack(Shard& shard, double rate);
  Host& add_host(Switch& rack, double rate);
  static void set_rate(Host& host, double rate);
  void set_cuts(std::vector<Cut> cuts) { cuts_ = std::move(cuts); }

  size_t size() const { return hosts_.size(); }
  Host& host(size_t index) { return hosts_[index]; }
  static Address address_of(const Host& host);
  Host* find(const Address& address);

  // Both ways, as TCP needs it.
  bool connects(const Host& a, const Host& b) const;

 private:
  std::deque<Switch> racks_;
  std::deque<Host> hosts_;
  std::vector<Cut> cuts_;
};

}  // namespace shardkeep::fleet
