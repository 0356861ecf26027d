// The simulated network: hosts in racks, each with a link, and each rack with an uplink to a core
// that has no limit. The unit is a whole message, not a frame.
//
// Nothing is dropped. What does not fit in a link's queue waits for its turn, as if its sender's
// congestion control had held it back perfectly. `Link::overflows` counts how often that happens.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"
#include "lab/fleet/engine.h"

namespace shardkeep::fleet {

class Network;
class Process;

// The queues of a link with priorities, the most urgent first, by the DSCP marks that select them.
enum class Queue : uint8_t { kCs4AndAbove, kCs2AndCs3, kUnmarked, kCs1AndLe };
inline constexpr size_t kQueues = 4;

// One direction of a link. Without priorities, every message takes the first queue.
// Only its first cache line is then used.
struct alignas(64) Link {
  double ns_per_byte = 0;
  uint64_t overflows = 0;  // Messages that found their queue full.
  // For each queue: when it and all more urgent ones will be empty,
  std::array<Time, kQueues> empty_at{};
  // and for how long, in all, the link has been promised to more urgent ones.
  std::array<Duration, kQueues> preempted{};
};

// When each core of a machine will be free.
using Cores = std::vector<Time>;

struct alignas(64) Switch {
  const Network& network;
  Shard& shard;
  const std::string zone;
  Link out, in;
  std::shared_ptr<Cores> cores;  // Null if each of its processes has cores of its own.
};

struct Host {
  const size_t index;
  Switch& rack;
  // These change only between runs, so any shard may read them.
  Process* node = nullptr;
  bool powered = true;
  double loss = 0;
  uint32_t spinning_threads_per_core = 0;

  Link out, in;
  uint64_t losses_drawn = 0;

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

  // Once it has arrived: when its last byte did.
  Time tail() const { return tail_; }

  Queue queue = Queue::kUnmarked;

 private:
  enum class Next : uint8_t {
    kSendersLink,
    kSendersUplink,
    kPropagation,
    kReceiversUplink,
    kReceiversLink,
    kArrival,
  };

  void fire(std::unique_ptr<Event> self) final;
  std::optional<Time> wait_until(Time now);
  void cross(Link& link);
  void propagate(std::unique_ptr<Event> self);
  size_t queue_index() const;

  // A host's fields are seldom in the cache, least of all on the other host's shard.
  const Network* network_ = nullptr;
  Shard* shard_ = nullptr;
  bool leaves_its_rack_ = false;
  Host* from_ = nullptr;
  Host* to_ = nullptr;
  size_t wire_bytes_ = 0;
  // When its first byte leaves the latest link, when that link has spent its time on it, and when
  // its last byte leaves. That is later if an earlier link is slower.
  Time head_{}, done_{}, tail_{};
  Duration held_up_{};
  // While more urgent messages may still get ahead of it: where it waits, and what it last saw of
  // `preempted` there.
  const Link* waiting_at_ = nullptr;
  Duration preempted_{};
  Next next_ = Next::kArrival;
};

class Network {
 public:
  struct Settings {
    Duration queue = 20ms;  // What each queue holds, at its link's rate.
    bool priorities = false;
    Duration zone_round_trip{};
  };
  struct Cut {
    std::set<size_t> senders, receivers;
  };

  explicit Network(Settings settings) : settings(settings) {}

  // Rates are in bytes a second, and 0 is no limit.
  Switch& add_rack(Shard& shard, double rate, std::string zone);
  Host& add_host(Switch& rack, double rate);
  static void set_rate(Host& host, double rate);
  void set_cuts(std::vector<Cut> cuts) { cuts_ = std::move(cuts); }
  // Adds this to the round trip between any two racks, in place of what was added before.
  void set_delay(Duration round_trip, Time now);

  size_t size() const { return hosts_.size(); }
  Host& host(size_t index) { return hosts_[index]; }
  static Address address_of(const Host& host);
  Host* find(const Address& address);

  // Both ways, as TCP needs it.
  bool connects(const Host& a, const Host& b) const;
  // What zones and delay add, one way, to a message that leaves at `time`.
  Duration added_latency(const Host& from, const Host& to, Time time) const;
  uint64_t overflows() const;

  const Settings settings;

 private:
  std::deque<Switch> racks_;
  std::deque<Host> hosts_;
  std::vector<Cut> cuts_;
  Duration delay_{};          // One way.
  Time old_delay_ends_at_{};  // When all that left under an earlier delay has come out of it.
};

}  // namespace shardkeep::fleet
