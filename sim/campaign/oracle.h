// Makes calls on one session's name, and checks every answer against the guarantees.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "sim/campaign/ack_tracker.h"
#include "sim/campaign/claim_check.h"
#include "sim/campaign/contents.h"
#include "sim/campaign/eviction_watch.h"
#include "sim/campaign/fault_ledger.h"
#include "sim/campaign/pipeline_check.h"
#include "sim/campaign/verdict.h"
#include "sim/model/model.h"
#include "sim/model/snapshot_list.h"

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
  std::map<uint64_t, uint64_t> digests_by_version;
  std::map<uint64_t, uint64_t> versions_by_digest;
  std::set<uint64_t> lost_contents;  // The keys of the blocks that `find_lost_blocks` has found.
};

struct KnownSnapshot;

// What a read-only handle showed at its `open` or its last `await_changes`.
struct Followed {
  std::vector<uint64_t> versions;  // 0 for a block that a gap hid.
  uint64_t generation = 0;
  std::string label;
  Duration since{};  // When that call began.
  bool is_awaiting = false;
  bool has_ended = false;  // Its session is gone.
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
  Followed follower;
  std::vector<std::pair<const KnownSnapshot*, Duration>> rewinds;  // With when each had ended.
  std::set<CallNumber> acknowledged;                               // Its writes.
};
using TrackedHandlePtr = std::shared_ptr<TrackedHandle>;

class Oracle;

// A snapshot that some call has tried to take.
struct KnownSnapshot {
  KnownSnapshot(Oracle& parent, std::string label) : parent(parent), label(std::move(label)) {}

  bool may_be_gone() const;
  bool is_gone() const;
  // Nothing while the answers leave open which writes it has.
  std::optional<std::vector<BlockState>> blocks() const;

  Oracle& parent;
  std::string label;
  SessionId session{};
  // These two are set once an answer has shown it.
  std::optional<Snapshot> value;
  std::unique_ptr<Oracle> reader;
  struct Taking {
    std::vector<State> states;          // Those that it may have.
    std::function<void()> note_states;  // It adds to them, until the call has ended.
    bool has_answered = false;          // With anything but *in doubt*.
  };
  std::shared_ptr<Taking> taking = std::make_shared<Taking>();
  bool has_come_back = false;  // By a rollback of etcd, and so perhaps without its blocks (F7).
};

class Oracle {
 public:
  // Runs after the answer has been checked, but not if the client dies first. It may be empty.
  using Then = std::function<void(const Status&)>;
  using ThenWithHandle = std::function<void(Result<TrackedHandlePtr>)>;

  Oracle(OracleContext& ctx, std::string name);

  // With a base, whose blocks must be known, it is a fork.
  void create(Client& client, CreateOptions options, KnownSnapshot* base, Duration timeout,
              ThenWithHandle then);
  void resume(Client& client, Duration timeout, ThenWithHandle then);
  // A resume that has a label, and perhaps a condition.
  void claim(Client& client, std::optional<uint64_t> if_generation, Duration timeout,
             ThenWithHandle then);
  void release(const TrackedHandlePtr& tracked, Duration timeout);
  // Asks for all labels that calls on this name have given.
  void find_by_owner(Client& client, Duration timeout, Then then);
  void open(Client& client, bool touch, Duration timeout, ThenWithHandle then);
  void remove(Client& client, Duration timeout, Then then);

  void write(const TrackedHandlePtr& tracked, Edit change, Duration timeout, Then then);
  // If `own_memory_bytes` is 0, this reads into the library's memory.
  void read(const TrackedHandlePtr& tracked, uint32_t index, size_t own_memory_bytes,
            Duration timeout, Then then);
  void refresh(const TrackedHandlePtr& tracked, Duration timeout, Then then);
  void await_changes(const TrackedHandlePtr& tracked, Duration timeout, Then then);
  // Goes on to the end, or to an error.
  void stream(const TrackedHandlePtr& tracked, Blocks which, bool skip_lost, Duration timeout,
              Then then);
  // Brings a copy up to date that any handle on this name may have left, and checks all its blocks.
  void restore(const TrackedHandlePtr& tracked, uint32_t first, Duration timeout);
  // A stream that skips lost blocks, on a healed cluster. Those that the faults explain now stay
  // excused after the faults have been forgiven, and no others.
  void find_lost_blocks(const TrackedHandlePtr& tracked, Duration timeout, Then then);

  void snapshot(const TrackedHandlePtr& tracked, uint32_t keep_last, Duration timeout, Then then);
  void list_snapshots(Client& client, Duration timeout, Callback<std::vector<KnownSnapshot*>> then);
  void drop(Client& client, KnownSnapshot& known, Duration timeout, Then then);
  // Its blocks must be known.
  void rewind(const TrackedHandlePtr& tracked, KnownSnapshot& known, bool pipelined,
              Duration timeout, Then then);
  // Only for a snapshot's reader.
  void open_snapshot(Client& client, Duration timeout, ThenWithHandle then);
  // The checksums of the blocks that the session, or a reader's snapshot, may still keep alive.
  void add_needed_blocks(std::set<uint64_t>& checksums) const;
  // etcd has gone back, with no call in progress, and now lists the snapshots with these labels.
  void note_rollback(bool keeps_the_session, const std::set<std::string>& listed);

  // Whether some write, acknowledged or not, had these bytes.
  bool was_ever_written(ByteView bytes) const;

  const std::string& name() const { return name_; }
  const Model& model() const { return model_; }
  ClaimCheck& claims() { return claims_; }
  std::deque<KnownSnapshot>& snapshots() { return snapshots_; }
  size_t calls_in_progress() const;  // With those on its snapshots.
  // The resumes, claims and removals among them.
  size_t rivals_in_progress() const { return rivals_in_progress_; }

 private:
  friend struct KnownSnapshot;
  class Call;
  struct Streaming;
  struct Copy;
  using CallPtr = std::shared_ptr<Call>;

  Oracle(KnownSnapshot& snapshot, const std::vector<State>& states);

  CallPtr begin(Client& client, TrackedHandlePtr tracked, CallNumber number, std::string what);
  std::string new_label(CallNumber number);
  void take_over(Client& client, const ResumeOptions& options, const CallPtr& call,
                 Duration timeout, const ThenWithHandle& then);
  void check_refusal(const Call& call, const Error& error);
  void check_claim(const Call& call, const std::string& wrong);
  void check_absence_by_owner(const Call& call);
  static Followed shown_by(const Handle& handle, const Call& call);
  void check_changes(const Call& call, const Followed& now, const std::optional<Changes>& changes);
  void check_delay(const Call& call, Duration timeout);
  void expect_eviction();
  void count_as_a_rival(Call& call);
  KnownSnapshot* identify(const Snapshot& shown);
  void learn(const Call& call, KnownSnapshot& known, const Snapshot& shown);
  std::vector<BlockState> inherit(const KnownSnapshot& base);
  const KnownSnapshot* base_of(const State& state) const;
  void check_fork(const Call& call, KnownSnapshot& base, bool had_gone,
                  const Result<HandlePtr>& child);
  bool may_have_used_a_copy(const Call& call) const;
  bool has_waited_for_a_rewind(const Call& call) const;
  void check_error_of_etcd(const Call& call, const Error& error);
  void check_loss_of_a_rewind(const Call& call, const std::vector<BlockState>& blocks);
  void adopt(Call& call, Result<HandlePtr> handle, bool owns, const ThenWithHandle& then);
  void pull(const CallPtr& call, const std::shared_ptr<Streaming>& streaming);

  static Model::Test looks_like(const Handle& handle);
  static std::string describe(const Handle& handle);
  bool sees(const Call& call, const Model::Test& test);
  void check_view(const Call& call, const Handle& handle);
  void check_listing(const Call& call, const TrackedHandle& tracked);
  bool needed_an_impossible_roll(const Call& call) const;
  bool was_closed_while_seeking_room(const Call& call) const;
  void check_write(const Call& call, const Edit& change, const std::vector<Memory>& bytes,
                   const Result<uint32_t>& index);
  void check_steps(const Call& call, const Edit& change, const std::vector<Memory>& bytes,
                   uint32_t result);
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
  Contents contents_;
  Model model_;
  KnownSnapshot* const reads_ = nullptr;  // If this is its reader.
  SnapshotList listed_;
  std::deque<KnownSnapshot> snapshots_;
  std::map<CallNumber, const KnownSnapshot*> bases_;  // By the call that forked each.
  ClaimCheck claims_;
  // The latest owner with a label, unless it has begun to release that.
  struct Labelled {
    CallNumber handle = 0;
    Duration findable_from{};
  };
  std::optional<Labelled> labelled_;
  size_t calls_in_progress_ = 0;
  size_t rivals_in_progress_ = 0;
  CallNumber latest_call_ = 0;
  CallNumber latest_write_ = 0;
  std::map<CallNumber, Duration> rewinds_;        // Unless refused: by when each has taken effect.
  bool has_demoted_ = false;                      // That is a change which writes no block.
  std::vector<Duration> blocks_acknowledged_at_;  // The writes that left a block at the end.
  // For each truncation whose window was called protected, the latest call at that time.
  std::map<CallNumber, CallNumber> protected_;
  bool keeps_losses_ = false;                      // During `find_lost_blocks`.
  std::map<CallNumber, Duration> called_lost_at_;  // For good, by the write of the bytes.
  std::shared_ptr<Copy> copy_;                     // Null while a restore has it.
  std::multimap<size_t, CallNumber> writes_by_size_;
  // For each resume and removal, the latest call when it was answered. One that failed may still
  // fence any handle.
  std::map<CallNumber, CallNumber> rivals_;
};

}  // namespace shardkeep::sim
