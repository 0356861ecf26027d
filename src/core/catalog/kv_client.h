// Presents all of etcd's members as one store that answers, or fails, by a deadline.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <vector>

#include "base/runtime.h"
#include "core/catalog/kv.h"

namespace shardkeep {

// The longest of recent durations. It rises at once and halves every second, so even a node that
// makes no more calls soon forgets a slow period.
class DecayingMax {
 public:
  Duration at(Time now) const {
    return peak_ / (int64_t{1} << std::min<int64_t>((now - noted_) / 1s, 40));
  }

  void note(Time now, Duration taken) {
    if (taken <= at(now)) return;
    peak_ = taken;
    noted_ = now;
  }

 private:
  Duration peak_{};
  Time noted_{};
};

// Background calls queue behind the others, and only a few may be in flight.
enum class Urgency : uint8_t { kForeground, kBackground };

// A transaction may be sent to several members, and several copies may be carried out. The reply is
// that of any one. The client must outlive its operations.
//
// Only a limited number of calls that need the leader are in flight, and the others may queue for
// one deadline. No node knows what the others are sending, so each sets its limit by how slow etcd
// has just been (journal/etcd-client.md).
class KvClient {
 public:
  KvClient(Runtime runtime, std::vector<Kv*> members);

  // Errors are as in Kv. kFull ends the call at once, because all members would say the same, and
  // writes that kept trying would keep reads waiting.
  [[nodiscard]] Pending txn(KvTxn txn, Urgency urgency, Callback<KvReply> done);

  void set_fleet_size(uint64_t nodes) { fleet_size_ = nodes; }
  uint64_t fleet_size() const { return fleet_size_; }

  // One try at one member, without a deadline.
  [[nodiscard]] Pending compact(Revision before, Callback<Ok> done);

 private:
  class LocalRead;
  class LeaderCall;
  using Ticket = std::pair<Urgency, uint64_t>;

  size_t after(size_t member) const { return (member + 1) % members_.size(); }
  Duration read_time() const;
  Duration hedge_delay() const;
  void note_leader_time(Duration taken, Urgency urgency);
  void admit_waiting();

  Runtime runtime_;
  std::vector<Kv*> members_;
  size_t preferred_ = 0;  // It answered first last time, so it is alive and its connection is open.
  uint64_t term_ = 0;
  Duration usual_read_time_ = 25ms;
  DecayingMax slowest_read_;
  DecayingMax slowest_leader_call_;

  std::map<Ticket, LeaderCall*> waiting_;
  uint64_t tickets_ = 0;
  size_t in_flight_ = 0;
  size_t background_in_flight_ = 0;
  uint64_t fleet_size_ = 0;
  Pending background_rest_;
};

}  // namespace shardkeep
