// Gets one lane of some blocks, or all their bytes, from relays (F8). It first has the relays load
// them, which may take long, and then gathers what they have. So flow control sees only prompt
// answers.
#pragma once

#include "core/stripe/gather.h"
#include "core/stripe/relay_routes.h"

namespace shardkeep {

// A Load of the plan's blocks, without a lane and a rank.
wire::Load load_for(const GatherPlan& plan);

struct RelayedPlan {
  wire::Load load;
  SharedRelays relays;
  // One lane, or kAllLanes for whole blocks from one relay. Without it, whole blocks by lanes.
  std::optional<uint32_t> lane;
  std::vector<ByteSpan> into;  // For each record of the Load.
  wire::Priority priority = wire::RESUME_BULK;
  const StreamSize* stream = nullptr;
  std::optional<Time> waiting_since;
};

class RelayedFetch final : public Fetch {
 public:
  enum class Outcome : uint8_t {
    kVerified,
    kNoRelay,     // Those that were named have refused or failed.
    kAskHolders,  // The relays could not get the blocks.
    kUseless,     // They deny the request, or are far too slow.
  };

  RelayedFetch(Flow& flow, RelayedPlan plan, std::function<void(Outcome)> done);

  void hurry() override;
  // Of the lane of each record, once a fetch of one lane is verified.
  const std::vector<uint64_t>& checksums() const { return checksums_; }

 private:
  struct Lane {
    uint32_t lane = 0;
    int hop = -1;  // Its place in the relays.
    Peer* peer = nullptr;
    Pending call;  // Null once it has loaded.
  };

  void begin();
  void ask_next_hop(Lane& lane);
  void on_loaded(Lane& lane, const wire::Reply& reply);
  void watch();
  void gather();
  void try_again_soon();
  void end_soon(Outcome outcome);

  Flow& flow_;
  Clock& clock_;
  RelayedPlan plan_;
  std::function<void(Outcome)> done_;
  wire::Request request_;
  std::vector<uint64_t> checksums_;
  std::vector<Lane> lanes_;
  Time began_;
  int attempts_ = 0;
  size_t verified_ = 0;
  bool is_hurried_ = false;
  bool is_leaving_ = false;  // The timer will end this attempt.
  std::optional<Gather> gather_;
  Pending timer_;
};

}  // namespace shardkeep
