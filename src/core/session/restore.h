// Reads consecutive blocks of one version of the session into one buffer, by a stream that places
// each block after the last. It leaves out the blocks that the buffer holds already (R19).
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "core/session/handle.h"

namespace shardkeep {

// Its steps keep it alive.
class Restore : public std::enable_shared_from_this<Restore> {
 public:
  Restore(ByteSpan into, RestoreOptions options) : into_(into), options_(std::move(options)) {}

  // `done` must keep the handle alive. The timeout is for each block, and the first block's begins
  // now.
  void start(Handle& handle, Clock& clock, Duration timeout, Callback<size_t> done);
  void cancel();

 private:
  // A current block that the buffer holds at another offset than its new one.
  struct Shift {
    size_t number = 0;
    size_t from = 0;
    uint64_t version = 0;
  };

  Status check_held() const;
  Status on_version();
  Status lay_out();
  void match_held(std::vector<HeldBlock> layout);
  void shift_some();
  void finish_shifting();
  ByteSpan place_of(size_t number) const;
  void open_stream();
  void next(Duration timeout);
  void on_block(const std::optional<Block>& block);
  void pass_kept();
  bool accept(const BlockInfo& block);
  void end(Result<size_t> result);

  const ByteSpan into_;
  const RestoreOptions options_;
  Handle* handle_ = nullptr;
  Duration timeout_{};
  Callback<size_t> done_;
  std::vector<HeldBlock> own_held_;
  // At every moment, each of these that has a version lies whole in its place in the buffer.
  std::vector<HeldBlock>& held_ = options_.have != nullptr ? *options_.have : own_held_;
  std::vector<size_t> offsets_;  // Where each block begins, and where the last one ends.
  std::deque<Shift> shifts_;     // None overwrites the bytes of a later one.
  std::deque<BlockInfo> kept_;   // For `on_block`, as of the stream's version.
  size_t arrived_ = 0;           // In blocks.
  size_t placed_ = 0;            // The stream has touched no later block's place.
  StreamId stream_{};
  CallRange step_;
  bool has_paused_to_shift_ = false;
  bool is_cancelled_ = false;
};

}  // namespace shardkeep
