// A handle on one session.
//
// Every method may be called from any thread. Writes take effect in the order of their calls. Each
// call has a blocking form and one that ends in `_async`, whose callback runs exactly once, on the
// client's own thread: it must be quick, and must not make a blocking call. Buffers are used in
// place and must stay untouched until the call has ended; after a failed read they hold no data.
//
// The writes are `append`, `extend`, `write`, `truncate` and `demote`. To pipeline them, make the
// next without waiting. If one fails, for any reason, so do those made before its callback runs,
// with the same error code. As that can be at any moment, set `options.pipelined` on all but the
// first: then the pipeline cannot leave a hole.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "shardkeep/result.h"
#include "shardkeep/types.h"

namespace shardkeep {

// Yields blocks in the order of their indexes, and reads ahead from the first `next` on. Which
// blocks it yields is fixed when it is made (on a read-only handle: at the first `next`). Once it
// is destroyed, it touches no buffer any more.
//
// A stream is one long read: each block is the latest as of the first `next`, or newer. If its
// owner is deposed meanwhile, it ends with kFenced within about a second.
class BlockStream {
 public:
  struct Impl;
  explicit BlockStream(std::shared_ptr<Impl> impl);

  // The next block, or nothing after the last. One call at a time; an error ends the stream.
  Result<std::optional<Block>> next();
  void next_async(Callback<std::optional<Block>> done);

 private:
  std::shared_ptr<Impl> impl_;
};

// Copies refer to the same handle. The last one to go closes it; the data stays in the cluster.
class Session {
 public:
  struct Impl;
  explicit Session(std::shared_ptr<Impl> impl);

  // Adds a block and gives its index.
  Result<uint32_t> append(std::span<const std::byte> data, WriteOptions options = {});
  void append_async(std::span<const std::byte> data, WriteOptions options, Callback<uint32_t> done);

  // Appends `data` as pipelined blocks of `block_bytes`, and gives the index of the first. A name
  // goes to the first block. The timeout is for each block. After a failure, a prefix of the
  // blocks may be there.
  Result<uint32_t> extend(std::span<const std::byte> data, WriteOptions options = {},
                          size_t block_bytes = kUsualBlockBytes);
  void extend_async(std::span<const std::byte> data, WriteOptions options, size_t block_bytes,
                    Callback<uint32_t> done);

  // Replaces an existing block.
  Status write(uint32_t index, std::span<const std::byte> data, WriteOptions options = {});
  void write_async(uint32_t index, std::span<const std::byte> data, WriteOptions options,
                   Callback<Ok> done);

  // Keeps the first `blocks` blocks. It works on a full cluster too, where blocks that it brings
  // back into the critical window stay bulk. So do those that are lost.
  Status truncate(uint32_t blocks, EditOptions options = {});
  void truncate_async(uint32_t blocks, EditOptions options, Callback<Ok> done);

  // Makes a block bulk, even inside the window. To make it critical again, write it again.
  Status demote(uint32_t index, EditOptions options = {});
  void demote_async(uint32_t index, EditOptions options, Callback<Ok> done);

  // The latest acknowledged write of a block, in the library's memory or in `into`.
  Result<Block> read(uint32_t index, Timeout timeout = {});
  void read_async(uint32_t index, Timeout timeout, Callback<Block> done);
  Result<Block> read_into(uint32_t index, std::span<std::byte> into, Timeout timeout = {});
  void read_into_async(uint32_t index, std::span<std::byte> into, Timeout timeout,
                       Callback<Block> done);

  BlockStream stream(Blocks which, StreamOptions options = {});
  BlockStream critical_blocks(StreamOptions options = {});
  BlockStream blocks(StreamOptions options = {});

  // Asks the cluster: an owner learns whether it still is one, and a read-only handle catches up.
  // Every read does this by itself.
  Status refresh(Timeout timeout = {});
  void refresh_async(Timeout timeout, Callback<Ok> done);

  // These answer from the handle's own view, as of its last acknowledged write, read or refresh.
  // They may be called from a callback.
  const std::string& name() const;
  uint32_t size() const;
  Result<BlockInfo> info(uint32_t index) const;
  std::vector<BlockInfo> list() const;
  Result<uint32_t> find(const std::string& block_name) const;

  // Ends the calls in progress (writes with kInDoubt or kUnavailable). Later calls get kInvalid.
  void close();

 private:
  std::shared_ptr<Impl> impl_;
};

}  // namespace shardkeep
