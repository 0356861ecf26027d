// Reads one block, or a run of small ones, from any k of their fragments.
//
// The fragments are cut into rows, and every row is fetched from whichever k holders are quickest
// when its turn comes. So a degraded read moves the same bytes as a healthy one, and going around a
// slow holder costs a piece, not a fragment.
#pragma once

#include <functional>
#include <memory>

#include "core/flow/flow.h"
#include "core/stripe/forming.h"
#include "core/stripe/sources.h"
#include "shardkeep/result.h"

namespace shardkeep {

class Convoy;

// Of a stream or a batch, so that the shorter may be served first.
struct StreamSize {
  uint64_t bytes = 0;
  uint64_t bytes_done = 0;
};

// Small blocks share their requests (convoy.h) if they agree in all of this.
struct GatherRoute {
  bool operator==(const GatherRoute&) const = default;

  ExtentId extent{};
  Ballot ballot{};
  int k = 0;
  SharedSources sources;
  SlotMask likely;  // These are asked first, and the others only if they do not suffice.
  wire::Priority priority = wire::PACED;
  const StreamSize* stream = nullptr;  // Optional. It must outlive the gather.
  // Added to every source's slot. With it, one fragment can be read as a block whose k is 1.
  int first_slot = 0;
  // A source in this very process. It is always asked, and its pieces take no room in the window.
  std::optional<int> own_slot;
  // If not zero, this picks among equal holders while pieces wait. Otherwise the lowest slots win.
  uint64_t shuffle = 0;
  std::shared_ptr<const wire::Pass> pass;  // Of an inherited extent.
  bool is_relayed = false;                 // The sources are relays, and the slots are lanes.
};

struct GatheredBlock {
  uint32_t number = 0;
  uint64_t checksum = 0;
  ByteSpan into;  // Of exactly the block's size.
};

// Whether a small block's fragment still fits into one request after those before it.
bool fits_into_a_get(size_t fragment_bytes, size_t blocks_before, size_t fragment_bytes_before);

struct GatherPlan {
  GatherRoute route;
  std::vector<GatheredBlock> blocks;  // Only a run has several, and none of those is empty.
  // This makes it a run. It is told of each block, by its place in `blocks`, and may destroy the
  // gather. A block that fails its checksum is not read again. The gather's own callback runs only
  // if the blocks cannot be read together, and that says nothing of any one of them.
  std::function<void(size_t, bool is_verified)> on_block;
  // Optional. It is kept up to date, and carries over from one gather of the record to the next.
  LackingHolders* lacking = nullptr;
  // Optional. It takes the place in the queue that it would have had if it had come then.
  std::optional<Time> waiting_since;
  bool has_failed_its_checksum = false;  // In a run, so the holders check their fragments at once.
  bool shuns_relays = false;
  Forming<Convoy>* forming = nullptr;  // Not for a run. Without this, it travels alone.
  // Optional. Runs once if holders are lacking for more than a moment, which may mean that the list
  // of them is out of date. It runs again and again while they deny the token, or are only awaited.
  // It must not destroy any gather.
  std::function<void()> on_short;
  // Optional. Whether to go on waiting for a holder that has failed. Its answer may be in a long
  // queue, where that to a new request would have to begin at the end.
  std::function<bool(NodeId)> is_awaited;
};

class Gather final : public Fetch {
 public:
  // Ends with the block verified against its checksum; with kLost if so many of these sources deny
  // having a fragment that fewer than k are left, and with kLostForNow if that takes silent ones
  // too (neither is a verdict yet: R11); or with kUnavailable if fragments that are sound by
  // themselves keep making a block that is not. It has no deadline of its own.
  Gather(Flow& flow, GatherPlan plan, Callback<Ok> done);
  ~Gather() override { leave(); }

  void hurry() override;
  bool is_queued() const;  // No holder has been asked yet.

 private:
  friend class Convoy;

  size_t fragment_bytes(size_t block) const;
  void go_alone();
  void leave();
  void verify(size_t block, uint64_t checksum);
  bool suspect_other_slots();
  void end(Status status);

  Flow& flow_;
  const GatherPlan plan_;
  Callback<Ok> done_;
  wire::Priority urgency_;  // In this process's queue.
  Time waiting_since_;
  std::optional<Time> searching_since_;  // Of a convoy that has disbanded.
  int mismatches_ = plan_.has_failed_its_checksum ? 1 : 0;
  SlotMask suspects_;  // They are asked last.
  std::shared_ptr<Convoy> convoy_;
  size_t seat_ = 0;  // Of its first block.
  Pending timer_;
};

}  // namespace shardkeep
