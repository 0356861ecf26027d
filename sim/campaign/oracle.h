// Makes calls on one session's name, and checks every answer against the guarantees.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "sim/campaign/ack_tracker.h"
#include "sim/campaign/eviction_watch.h"
#include "sim/campaign/fault_ledger.h"
#include "sim/campaign/pipeline_check.h"
#include "sim/campaign/verdict.h"
#include "sim/model/model.h"

namespace shardkeep::sim {

// What all oracles of a run share.
struct OracleContext {
  explicit OracleContext(Cluster& cluster)
      : cluster(cluster),
        verdict(cluster.world().trace()),
        ledger(cluster),
        acks(cluster),
        evictions(cluster, verdict) {}

  // How many racks a block must outlive.
  int tolerance(bool critical) const;

  Cluster& cluster;
  Verdict verdict;
  FaultLedger ledger;
  AckTracker acks;
  EvictionWatch evictions;
};

// A handle, for as long as its client keeps it.
struct TrackedHandle {
  Client* client = nullptr;
  std::weak_ptr<Handle> handle;
  CallNumber number = 0;
  bool owns = false;
  Duration since{};               // When the call that made it began.
  std::set<CallNumber> creators;  // Of the sessions that had the name while it was being made.
  CallNumber last_acknowledged = number;  // Of its writes.
  CallNumber fenced_before = UINT32_MAX;  // Calls from this one on began after it was told so.
  bool has_lost_its_end = false;          // It has said so, and has given no good answer since.
  std::vector<CallNumber> unprotected;    // Its truncations since it last said *protected*.
  PipelineCheck pipeline;
  uint64_t failures_before_pipeline = 0;  // What the library keeps for `pipelined` writes.
};
using TrackedHandlePtr = std::shared_ptr<TrackedHandle>;

class Oracle {
 public:
  // Runs after the answer has been checked, but not if the client dies first. It may be empty.
  using Then = std::function<void(const Status&)>;
  using ThenWithHandle = std::function<void(Result<TrackedHandlePtr>)>;

  Oracle(OracleContext& ctx, std::string name);

  void create(Client& client, CriticalWindow window, bool evictable, Duration timeout,
              ThenWithHandle then);
  void resume(Client& client, Duration timeout, ThenWithHandle then);
  void open(Client& client, bool touch, Duration timeout, ThenWithHandle then);
  void remove(Client& client, Duration timeout, Then then);

  void write(const TrackedHandlePtr& tracked, Edit change, Duration timeout, Then then);
  // If `own_memory_bytes` is 0, this reads into the library's memory.
  void read(const TrackedHandlePtr& tracked, uint32_t index, size_t own_memory_bytes,
            Duration timeout, Then then);
  void refresh(const TrackedHandlePtr& tracked, Duration timeout, Then then);
  // Goes on to the end, or to an error.
  void stream(const TrackedHandlePtr& tracked, Blocks which, bool skip_lost, Duration timeout,
              Then then);
  // Brings a copy up to date that any handle on this name may have left, and checks all its blocks.
  void restore(const TrackedHandlePtr& tracked, uint32_t first, Duration timeout);
  // A stream that skips lost blocks, on a healed cluster. Those that the faults explain now stay
  // excused after the faults have been forgiven, and no others.
  void find_lost_blocks(const TrackedHandlePtr& tracked, Duration timeout, Then then);

  // Whether some write, acknowledged or not, had these bytes.
  bool was_ever_written(ByteView bytes) const;

  const std::string& name() const { return name_; }
  const Model& model() const { return model_; }
  size_t calls_in_progress() const { return calls_in_progress_; }

 private:
  class Call;
  struct Streaming;
  struct Copy;
  using CallPtr = std::shared_ptr<Call>;

  CallPtr begin(Client& client, TrackedHandlePtr tracked, CallNumber number, std::string what);
  void expect_eviction();
  void adopt(Call& call, Result<HandlePtr> handle, bool owns, const ThenWithHandle& then);
  void pull(const CallPtr& call, const std::shared_ptr<Streaming>& streaming);

  static Model::Test looks_like(const Handle& handle);
  static std::string describe(const Handle& handle);
  bool sees(const Call& call, const Model::Test& test);
  void check_view(const Call& call, const Handle& handle);
  void check_listing(const Call& call, const TrackedHandle& tracked);
  bool needed_an_impossible_roll(const Call& call) const;
  void check_write(const Call& call, const Edit& change, ByteView bytes,
                   const Result<uint32_t>& index);
  void check_placement(const Call& call, uint32_t index, ByteView bytes);
  void check_protection(const Call& call);
  bool has_critical_parity(const BlockState& block, const Call& call) const;
  std::optional<CallNumber> only_write_seen(const Call& call, uint32_t index);
  void check_version(const Call& call, const Block& block);
  void check_block(const Call& call, uint32_t index, const Block& block);
  void check_bytes(const Call& call, uint32_t index, const Block& block);
  void check_error(const Call& call, const Error& error, std::optional<uint32_t> index = {});
  void check_lost_end(const Call& call, const Error& error);
  bool has_waited_for_etcd(const Call& call);
  void check_timeout(const Call& call);
  void check_lost_block(const Call& call, uint32_t index, bool is_final);
  void check_finality(const Call& call, uint32_t index);
  void check_fenced(const Call& call);
  void check_stream_error(const Call& call, const Error& error);
  void check_one_version(const Call& call, const Streaming& streaming);
  void check_stream_end(const Call& call, const Streaming& streaming);
  void require(bool holds, const Call& call, std::string_view otherwise);

  OracleContext& ctx_;
  const std::string name_;
  const uint64_t contents_seed_;
  Model model_;
  size_t calls_in_progress_ = 0;
  CallNumber latest_call_ = 0;
  CallNumber latest_write_ = 0;
  // For each truncation whose window was called protected, the latest call at that time.
  std::map<CallNumber, CallNumber> protected_;
  bool keeps_losses_ = false;                      // During `find_lost_blocks`.
  std::set<CallNumber> lost_writes_;               // Those whose bytes it has found lost.
  std::map<CallNumber, Duration> called_lost_at_;  // For good, by the write of the bytes.
  std::shared_ptr<Copy> copy_;                     // Null while a restore has it.
  std::map<uint64_t, uint64_t> digests_by_version_;
  std::map<uint64_t, uint64_t> versions_by_digest_;
  std::multimap<size_t, CallNumber> writes_by_size_;
  // For each resume and removal, the latest call when it was answered. One that failed may still
  // fence any handle.
  std::map<CallNumber, CallNumber> rivals_;
};

}  // namespace shardkeep::sim
