// An open session, owned or read-only. This is the core of the public Session, without threads.
// Each callback runs once, from a timer of its own, so it may call or destroy the handle. Buffers
// are in use until then. Destroying the handle drops the callbacks that have not run.
#pragma once

#include <map>
#include <memory>

#include "core/session/context/doubt.h"
#include "core/session/read/reader.h"
#include "core/session/write/change.h"
#include "core/session/write/outbox.h"
#include "shardkeep/changes.h"
#include "shardkeep/snapshot.h"

namespace shardkeep {

class Compactor;
class EarlyHold;
class Follower;
class SnapshotTaker;
class Stream;
class TtlSetter;
class Writer;

enum class StreamId : uint64_t {};

class Handle {
 public:
  explicit Handle(Context& context);
  ~Handle();

  // Call one of these before anything else. The functions in sessions.h do so.
  void start_as_creator(const wire::SessionView& view, const wire::Extent& first);
  [[nodiscard]] Pending start(const wire::SessionView& view, log_end::Action action,
                              Headers headers, Callback<Ok> done);
  [[nodiscard]] Pending start_at_snapshot(const wire::SessionView& view, uint64_t snapshot,
                                          Callback<Ok> done);

  // The result is the index of the block that was changed, or the length after a commit.
  void change(Change change, Duration timeout, Callback<uint32_t> done);
  // In the callback of a truncation: whether the blocks that it has brought back into the critical
  // window have their parity, and those of this handle's earlier truncations.
  bool is_window_protected() const;
  void await_protection(Duration timeout, Callback<Ok> done);
  // Reads into `into` if it is given, and otherwise into a buffer from the pool.
  void read(uint32_t index, std::optional<ByteSpan> into, Duration timeout, Callback<Block> done);
  void read_batch(std::vector<BlockToRead> blocks, Duration timeout, BatchCallback<BlockInfo> done);
  void refresh(Duration timeout, Callback<Ok> done);
  void await_changes(Duration timeout, Callback<std::optional<Changes>> done);
  void set_ttl(std::chrono::milliseconds ttl, Duration timeout, Callback<Ok> done);
  void release(Duration timeout, Callback<Ok> done);
  // For a draft. `barrier` is an empty change, by which it waits for the writes ahead of it.
  void publish(Change barrier, bool replaces, Duration timeout, Callback<Ok> done,
               bool keeps_ttl = false);
  void discard(Duration timeout, Callback<Ok> done);
  // Only the label and `keep_last` of the options count. An owner waits behind `barrier`.
  void snapshot(const SnapshotOptions& options, Duration timeout, Callback<Snapshot> done,
                Change barrier = {.kind = Change::Kind::kNothing});
  // It is one write of the pipeline. `in_line` says of which, and the result is the new length.
  void rewind(const Snapshot& to, Duration timeout, Callback<uint32_t> done, Change in_line = {});
  SessionOptions options() const;
  // An owner's own, and otherwise those of the log's mark (R22).
  const std::string& label() const;
  uint64_t generation() const;

  // Stream describes the last two. An owner that gives `on_version` must have been listed.
  StreamId open_stream(Blocks which, StreamOptions options,
                       std::function<Status()> on_version = nullptr,
                       std::function<bool(uint32_t)> skips = nullptr);
  void next(StreamId stream, Duration timeout, Callback<std::optional<Block>> done);
  std::vector<Block> ready_blocks(StreamId stream);  // As in Stream.
  void skip_to(StreamId stream, uint32_t index);
  void close_stream(StreamId stream);

  // Counts the writes whose failure also failed those queued behind them. It rises just before such
  // a write's callback.
  uint64_t failures_reported() const;

  // After a start with Headers::kFirstStep, the table lacks blocks until the listing has ended.
  // Reads, streams and writes wait by themselves for as much of it as they need.
  const Log& log() const { return log_; }
  bool is_listed() const { return listing_outcome_ && listing_outcome_->ok(); }
  void await_listing(Duration timeout, Callback<Ok> done);
  // As it is shown to the caller. It has no version if UntoldWrites affect the block.
  BlockInfo info(uint32_t index) const;
  // Answers at once. If the name may be in missing headers, they are sought for the next call.
  Result<uint32_t> find(const std::string& name);
  void seek_missing_headers();

  // Lets the process's other work go first.
  void yield(Callback<Ok> then) { outbox_.post(std::move(then), Ok{}); }

  // Calls are numbered in the order in which they are made. Cancelling ends those that are still in
  // progress as their deadlines would.
  uint64_t next_call() const { return next_id_; }
  void cancel(CallRange calls);

  // Ends every call in progress, and runs their callbacks before it returns.
  void close();
  bool is_read_only() const { return !writer_; }
  bool is_closed() const { return closed_; }

 private:
  struct Call {
    Doubt doubt;
    Pending work;
    Pending deadline;
    std::function<void(Error)> fail;
  };

  template <typename T, typename Start>
  void run(Duration timeout, Callback<T> done, Start start);
  template <typename Start>
  void run_change(Duration timeout, Callback<Ok> done, Start start);
  std::optional<Error> why_no_snapshots() const;
  std::optional<Error> what_is_wrong(const SnapshotOptions& options) const;
  void begin_following();
  void become_owner(HandleId id);
  Pending finish_listing(Callback<Ok> done);
  void on_listing_ended(const Status& outcome);
  void on_discarded();
  void fail_all_calls(const Error& error);
  void set_deadline(uint64_t id, Duration timeout);
  Pending confirm(Callback<Ok> done);

  Context& context_;
  Outbox outbox_;
  const std::shared_ptr<Log> shared_log_ = std::make_shared<Log>();  // With the LogCache.
  Log& log_ = *shared_log_;
  HeaderLister lister_;
  Reader reader_;
  std::unique_ptr<Writer> writer_;
  std::unique_ptr<Compactor> compactor_;
  std::unique_ptr<TtlSetter> ttl_setter_;
  std::unique_ptr<SnapshotTaker> snapshot_taker_;
  std::string own_label_;
  uint64_t own_generation_ = 0;
  std::optional<Coalescer<Ok>> observer_;  // Refreshes the log of a read-only handle.
  std::unique_ptr<Follower> follower_;
  bool is_recovered_ = false;  // That has found a recovery, which fences the handle for good.
  std::optional<Status> listing_outcome_ = Ok{};
  std::optional<Coalescer<Ok>> listing_;
  Pending listing_watch_;
  Pending listing_again_;
  std::unique_ptr<EarlyHold> salvaged_version_;
  Pending keeping_draft_;
  bool may_lack_its_ttl_ = false;       // A publication may have changed it in etcd.
  bool is_an_unoffered_draft_ = false;  // It has created one, and has never tried to publish it.
  bool has_got_its_name_ = false;       // As a draft.
  Pending lending_log_;
  Pending refusals_;
  Pending confirming_gaps_;  // For the calls that answer from the log alone.
  std::map<StreamId, std::unique_ptr<Stream>> streams_;
  std::map<StreamId, uint64_t> awaiting_;  // The latest call on each stream.
  std::map<uint64_t, Call> calls_;
  uint64_t next_id_ = 1;
  bool closed_ = false;
};

Error negative_ttl_error();

}  // namespace shardkeep
