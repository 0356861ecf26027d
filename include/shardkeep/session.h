// Session, a handle on one session: an ordered list of blocks that is kept in the cluster's memory.
//
// Every method may be called from any thread. Writes take effect in the order of their calls.
//
// Each call has a blocking form, and a form that ends in `_async` and takes a callback. The
// callback runs exactly once, on the client's own thread. It must return quickly and must not make
// a blocking call, because that thread serves all of the client's sessions. The `_async` form
// returns a Call, with which it can be cancelled. An empty callback discards the outcome.
//
// In the child of a fork, inherited clients, handles and streams are of no use. Their calls fail
// with kInvalid, and run their callbacks before they return. Those that cannot fail, such as
// `size`, answer as of the last call that ended before the fork.
//
// The library uses the caller's buffers in place. A buffer must stay valid and untouched until the
// call has ended. After a failed read, it holds no data.
//
// The writes are `append`, `append_batch`, `extend`, `write`, `truncate`, `demote`, `commit` and
// `rewind`. To pipeline them, make the next without waiting. If one fails, for any reason, so do
// those made before its callback runs, by any thread. As that can be at any moment, give all of
// them the same `options.pipeline`: then they cannot leave a hole. A write that fails only for
// being behind another is kUnavailable, unless the cause applies to it too: kFull, kFenced, kDenied
// or kInDoubt.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "shardkeep/changes.h"
#include "shardkeep/commit.h"
#include "shardkeep/result.h"
#include "shardkeep/snapshot.h"
#include "shardkeep/types.h"

namespace shardkeep {

// Yields blocks in the order of their indexes, and reads ahead from the first `next` on. The set of
// blocks is fixed at that call. Once the stream is destroyed, it no longer touches any buffer.
//
// All its blocks are of one version of the session, that of the first `next`, whatever is written
// meanwhile. Nodes hold that version for as long as they can spare the memory, and for five minutes
// after each `next`. If a block has changed and they have not, the stream ends with kUnavailable.
// If the handle is fenced meanwhile, the stream ends with kFenced within about a second.
class BlockStream {
 public:
  struct Impl;
  explicit BlockStream(std::shared_ptr<Impl> impl);

  // Returns the next block, or nothing after the last one. Only one call may be in progress at a
  // time. An error ends the stream.
  Result<std::optional<Block>> next();
  Call next_async(Callback<std::optional<Block>> done);
  // Returns the next block if it came along with an earlier one, and never waits. Nothing means
  // only that `next_async` has to be called. That is a trip to the client's thread, which takes
  // longer than a small block takes to arrive. `next` tries this by itself.
  std::optional<Block> next_if_ready();

 private:
  std::shared_ptr<Impl> impl_;
};

// Copies of a Session refer to the same handle. Destroying the last copy closes the handle, and
// leaves the session's data in the cluster.
class Session {
 public:
  struct Impl;
  explicit Session(std::shared_ptr<Impl> impl);

  // Begins a pipeline. Once any write of this handle fails, so does every later write that is given
  // the pipeline, on whichever thread. The session therefore holds a prefix of the pipeline's
  // writes. Failures that have been reported before this call do not count.
  Pipeline pipeline() const;

  // Adds a block at the end and returns its index.
  //
  // To pipeline appends, call `append_async` again without waiting. If an append fails, so do all
  // writes that were made before its callback ran. A write made just after that would take the
  // failed block's index. To prevent this, give all of them the same `options.pipeline`.
  Result<uint32_t> append(std::span<const std::byte> data, WriteOptions options = {});
  Call append_async(std::span<const std::byte> data, WriteOptions options, Callback<uint32_t> done);

  // Appends the blocks as a pipeline, and returns the index or the error of each. If one fails, so
  // do all behind it. It is not atomic: a failure or a crash may leave the first few. See `commit`.
  Results<uint32_t> append_batch(std::vector<BlockToAppend> blocks,
                                 AppendBatchOptions options = {});
  Call append_batch_async(std::vector<BlockToAppend> blocks, AppendBatchOptions options,
                          BatchCallback<uint32_t> done);

  // Splits `data` into blocks of `block_bytes`, appends them as a pipeline, and returns the index
  // of the first. `options.name` names the first block, and the timeout applies to each block.
  // After a failure, the session may hold a prefix of the blocks.
  Result<uint32_t> extend(std::span<const std::byte> data, WriteOptions options = {},
                          size_t block_bytes = kUsualBlockBytes);
  Call extend_async(std::span<const std::byte> data, WriteOptions options, size_t block_bytes,
                    Callback<uint32_t> done);

  // Replaces the contents of an existing block.
  Status write(uint32_t index, std::span<const std::byte> data, WriteOptions options = {});
  Call write_async(uint32_t index, std::span<const std::byte> data, WriteOptions options,
                   Callback<Ok> done);

  // Keeps the first `blocks` blocks and removes the rest. Blocks that this brings back into the
  // critical window are critical at once, and repair adds their parity. The call waits for that,
  // for at most 10 s of its timeout, and later writes go ahead meanwhile. It succeeds either way,
  // and says whether the window is protected. Repair goes on if it is not, with or without an
  // owner.
  Result<Truncation> truncate(uint32_t blocks, EditOptions options = {});
  Call truncate_async(uint32_t blocks, EditOptions options, Callback<Truncation> done);

  // Makes all of the changes or none, whatever fails. No resume, stream, `restore` or export sees
  // a part of them. It is one write of a pipeline, and the timeout is for all of it. Its limits are
  // kMaxCommitBytes and kMaxCommitChanges, and the old and the new blocks must fit side by side
  // until it ends. A truncation in it waits as `truncate` does. An empty commit changes nothing.
  Result<Committed> commit(Commit changes, EditOptions options = {});
  Call commit_async(Commit changes, EditOptions options, Callback<Committed> done);

  // Takes a snapshot of a forkable session, which copies nothing. It has every write that was
  // acknowledged before the call, and an owner's first waits for the writes ahead of it. A
  // read-only handle can take one too, and fences nobody. After kInDoubt, see Client::snapshots.
  Result<Snapshot> snapshot(SnapshotOptions options = {});
  Call snapshot_async(SnapshotOptions options, Callback<Snapshot> done);

  // Gives the session the blocks of one of its snapshots again, with their names, pins and
  // versions. It is one commit that copies the blocks which differ, so it has a commit's limits.
  // Later snapshots stay.
  Status rewind(const Snapshot& to, EditOptions options = {});
  Call rewind_async(const Snapshot& to, EditOptions options, Callback<Ok> done);

  // Waits until every block of the critical window has a critical block's parity, as of this
  // owner's last acknowledged write or later. It fails with kUnavailable if that takes too long.
  Status await_protection(Timeout timeout = {});
  Call await_protection_async(Timeout timeout, Callback<Ok> done);

  // Undoes `WriteOptions::critical`. The block is bulk from then on, except while it is inside the
  // critical window.
  Status demote(uint32_t index, EditOptions options = {});
  Call demote_async(uint32_t index, EditOptions options, Callback<Ok> done);

  // Changes the time to live, or ends it with zero. It counts as a use, so the new time runs from
  // now. Once it has succeeded, the old one can no longer expire the session. Only the owner may
  // call it, and it needs etcd. It is no part of a pipeline. After kInDoubt, call it again.
  Status set_ttl(std::chrono::milliseconds ttl, Timeout timeout = {});
  Call set_ttl_async(std::chrono::milliseconds ttl, Timeout timeout, Callback<Ok> done);

  // Clears the owner's label, so that Client::owned_by no longer finds the session. The generation
  // stays, and this handle goes on as the owner. It is no part of a pipeline. After kInDoubt, call
  // it again.
  Status release(Timeout timeout = {});
  Call release_async(Timeout timeout, Callback<Ok> done);

  // Gives a draft its name, once the writes before this call are acknowledged. Others find either
  // what had the name before, or all of the draft. The handle goes on as the session's owner. A
  // draft with a block that cannot be read is refused with that loss. After kExists, or kLost for a
  // block, the draft is discarded. After kInDoubt, call it again or call `discard`. The timeout
  // begins anew after each GiB, or 16,384 blocks, that have been checked.
  Status publish(PublishOptions options = {});
  Call publish_async(PublishOptions options, Callback<Ok> done);
  // Deletes a draft, which then can never be published. Fails with kInvalid if it has been. After
  // kInDoubt, call it again: the draft may be gone, or may get its name as soon as the session that
  // it replaces can be deleted.
  Status discard(Timeout timeout = {});
  Call discard_async(Timeout timeout, Callback<Ok> done);

  // Reads the latest acknowledged version of a block. `read` returns it in memory that the library
  // allocates, and `read_into` puts it into the caller's buffer.
  Result<Block> read(uint32_t index, Timeout timeout = {});
  Call read_async(uint32_t index, Timeout timeout, Callback<Block> done);
  Result<Block> read_into(uint32_t index, std::span<std::byte> into, Timeout timeout = {});
  Call read_into_async(uint32_t index, std::span<std::byte> into, Timeout timeout,
                       Callback<Block> done);

  // Reads many blocks into the caller's buffers, which must not overlap, and describes what each
  // buffer now holds. A block that fails does not affect the others. Each is at least as new as it
  // was when the call began. The timeout is for the whole batch, whose blocks are started in order,
  // so a batch that runs out of time still delivers its first blocks.
  Results<BlockInfo> read_batch(std::vector<BlockToRead> blocks, Timeout timeout = {});
  Call read_batch_async(std::vector<BlockToRead> blocks, Timeout timeout,
                        BatchCallback<BlockInfo> done);

  // The reverse of `extend`: reads the blocks into `into`, one straight after another, as fast as a
  // stream does, and like a stream from one version of the session, the latest. Returns the number
  // of bytes. It ends at the first block that fails, and the buffer then holds the blocks before
  // that one and no other data. With `options.have`, it fetches only what the buffer lacks.
  Result<size_t> restore(std::span<std::byte> into, RestoreOptions options = {});
  Call restore_async(std::span<std::byte> into, RestoreOptions options, Callback<size_t> done);

  // These create a stream over the chosen blocks, over the critical ones, and over all of them.
  BlockStream stream(Blocks which, StreamOptions options = {});
  BlockStream critical_blocks(StreamOptions options = {});
  BlockStream blocks(StreamOptions options = {});

  // Checks this handle against the cluster. An owner learns whether it has been fenced, and a
  // read-only handle catches up with the owner's writes. Every read does this too.
  Status refresh(Timeout timeout = {});
  Call refresh_async(Timeout timeout, Callback<Ok> done);

  // For a read-only handle: waits until the session or its owner has changed, and refreshes the
  // handle. It reports what was written since the previous call or the `open`, whatever the handle
  // has read meanwhile, or nothing if the timeout has passed without a change. Either answer covers
  // every write that was acknowledged before the call. A deletion or replacement is kNotFound.
  //
  // Only one call may be in progress. Changes whose call failed or was cancelled come with the
  // next. If nodes are slow, it may outlast its timeout by as much again, but by 2 to 10 s.
  Result<std::optional<Changes>> await_changes(Timeout timeout = {});
  Call await_changes_async(Timeout timeout, Callback<std::optional<Changes>> done);

  // Waits until the handle has the header of every block. Only a handle from `resume`
  // can lack some, for about a microsecond for each block of the session. Reads,
  // streams and writes wait by themselves for the headers that they need.
  Status await_listing(Timeout timeout = {}) const;
  Call await_listing_async(Timeout timeout, Callback<Ok> done) const;

  // These answer from the handle's own view of the session, as of its last acknowledged write, read
  // or refresh. The last three first call `await_listing` if the handle still lacks headers. Unless
  // that is so, all may be called from a callback.
  const std::string& name() const;
  // By its creator's clock. It is empty if that client was too old to say.
  std::optional<std::chrono::sys_seconds> created_at() const;
  SessionOptions options() const;
  // As in Claim. An owner's handle keeps its own two values, even once it is fenced. The generation
  // of a draft rises when it is published.
  std::string owner() const;
  uint64_t generation() const;
  // Empty unless the session was recovered before this handle was opened.
  std::optional<Recovered> recovered() const;
  uint32_t size() const;
  // These three fail with a loss if the answer depends on a block whose header is lost too. `list`
  // then names all such blocks, and `info` still describes the others.
  Result<BlockInfo> info(uint32_t index) const;
  Result<std::vector<BlockInfo>> list() const;
  Result<uint32_t> find(const std::string& block_name) const;

  // Closes the handle and fails the calls in progress, writes with kInDoubt or kUnavailable. Later
  // calls fail with kInvalid.
  void close();

 private:
  friend class Exporter;
  std::shared_ptr<Impl> impl_;
};

}  // namespace shardkeep
