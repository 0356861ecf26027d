// Reads one block from any k of its fragments.
//
// The fragments are cut into rows, and every row is fetched from whichever k holders are quickest
// when its turn comes. So a degraded read moves the same bytes as a healthy one, and going around a
// slow holder costs a piece, not a fragment.
#pragma once

#include <functional>
#include <vector>

#include "core/flow/flow.h"
#include "core/stripe/sources.h"
#include "shardkeep/result.h"

namespace shardkeep {

struct GatherPlan {
  ExtentId extent{};
  int k = 0;
  wire::RecordHeader header;
  std::vector<Source> sources;
  SlotMask likely;  // These are asked first, and the others only if they do not suffice.
  // Optional. It is kept up to date, and carries over from one gather of the record to the next.
  LackingHolders* lacking = nullptr;
  wire::Priority priority = wire::PACED;
  // Optional. It takes the place in the queue that it would have had if it had come then.
  std::optional<Time> waiting_since;
  ByteSpan into;  // Of exactly the block's size.
  // Added to every source's slot. With it, one fragment can be read as a block whose k is 1.
  int first_slot = 0;
  // A source in this very process. It is always asked, and its pieces take no room in the window.
  std::optional<int> own_slot;
  // Optional. Runs once if holders are lacking for more than a moment, which may mean that the list
  // of them is out of date. It runs again and again while they deny the token. It must not destroy
  // the gather.
  std::function<void()> on_short;
};

// Ends with the block verified against its checksum; with kLost if so many of these sources deny
// having a fragment that fewer than k are left, and with kLostForNow if that takes silent ones too
// (neither is a verdict yet: R11); or with kUnavailable if fragments that are sound by themselves
// keep making a block that is not. It has no deadline of its own.
[[nodiscard]] std::unique_ptr<Fetch> gather(Flow& flow, GatherPlan plan, Callback<Ok> done);

}  // namespace shardkeep
