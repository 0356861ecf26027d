// Reads small blocks in runs, for a stream or a batch. A run is one gather, so it costs about what
// a large block does.
//
// It fetches exactly the versions that it is given, and judges nothing. A block that meets any
// trouble is handed back, for a Reader to read.
#pragma once

#include <deque>
#include <list>

#include "core/session/read/reader.h"

namespace shardkeep {

class RunReader {
 public:
  // The base of what its user keeps for each block.
  struct Member {
    EarlierAttempt attempt;
  };

  // It may call this reader, or destroy it. The block's memory is no longer touched by then.
  using OnOutcome = std::function<void(Member&, bool is_verified)>;

  RunReader(Context& context, const Log& log, const StreamSize& stream, OnOutcome on_outcome)
      : context_(context), log_(log), stream_(stream), on_outcome_(std::move(on_outcome)) {}

  // Whether that version of the log is small enough for a run, or comes through relays (F8).
  bool takes(const Version& version);
  // For such a version. `start` must follow in the same event.
  void add(Member& member, const Version& version, bool is_critical, ByteSpan into);
  void start();

  void hurry(Member& member);
  // Stops all, without any outcome.
  void clear();

 private:
  struct Run {
    GatherPlan plan;               // Until it starts.
    size_t fragment_bytes = 0;     // For each slot.
    std::vector<Member*> members;  // Null once it has had its outcome.
    size_t outcomes = 0;
    std::optional<RoutedGather> gather;
    Pending giving_up;
  };
  using RunAt = std::list<Run>::iterator;

  // A route, and the versions for which it holds too. Finding one costs more than a small block.
  struct KnownRoute {
    bool serves(const Version& other, bool is_other_critical) const;

    GatherRoute route;
    Version version;
    bool is_critical = false;
    RangeSet::Range numbers;
  };

  bool is_relayed(const Version& version) const;
  bool fits(const Run& run, const Version& version, size_t fragment_bytes) const;
  void find_route(const Version& version, bool is_critical);
  void start(RunAt run);
  void on_block(RunAt run, size_t block, bool is_verified);
  void give_up(RunAt run);
  void hand_back_soon();

  Context& context_;
  const Log& log_;
  const StreamSize& stream_;
  const OnOutcome on_outcome_;
  std::pair<ExtentId, int> last_k_{};
  std::optional<KnownRoute> known_;  // Until `start`. It is that of the last forming run.
  std::list<Run> forming_;
  std::list<Run> started_;
  std::deque<Member*> given_up_;
  Pending handing_back_;
};

}  // namespace shardkeep
