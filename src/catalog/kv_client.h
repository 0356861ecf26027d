// All of etcd's members as one store that answers, or fails, by a deadline.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "catalog/kv.h"

namespace shardkeep {

// Background writes wait behind the others, and get only a few of the turns.
enum class Urgency : uint8_t { kForeground, kBackground };

// A transaction may be sent to several members, and several copies may be carried out; the reply is
// that of any one. It outlives its operations.
class KvClient {
 public:
  static constexpr Duration kDeadline = 3s;
  static constexpr size_t kMaxWritesInFlight = 8;
  static constexpr size_t kMaxBackgroundWritesInFlight = 2;
  static constexpr size_t kMaxWritesWaiting = 4096;

  KvClient(Runtime runtime, std::vector<Kv*> members);

  [[nodiscard]] Pending txn(KvTxn txn, Urgency urgency, Callback<KvReply> done);

  // One try at one member, without a deadline.
  [[nodiscard]] Pending compact(Revision before, Callback<Ok> done);

 private:
  class LocalRead;
  class LeaderCall;
  using Ticket = std::pair<Urgency, uint64_t>;

  size_t after(size_t member) const { return (member + 1) % members_.size(); }
  Duration patience() const;
  void admit_writes();

  Runtime runtime_;
  std::vector<Kv*> members_;
  size_t favourite_ = 0;  // Won the latest race, so it is alive and its connection is warm.
  uint64_t term_ = 0;
  Duration usual_read_time_ = 25ms;

  std::map<Ticket, LeaderCall*> waiting_;
  uint64_t tickets_ = 0;
  size_t writing_ = 0;
  size_t writing_in_background_ = 0;
};

}  // namespace shardkeep
