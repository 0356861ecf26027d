// Reads consecutive blocks of one version of the session into one buffer, by a stream that places
// each block after the last.
#pragma once

#include <memory>
#include <vector>

#include "core/session/handle.h"

namespace shardkeep {

// It is used on the client's thread, and its steps keep it alive.
class Restore : public std::enable_shared_from_this<Restore> {
 public:
  Restore(ByteSpan into, RestoreOptions options) : into_(into), options_(std::move(options)) {}

  // `done` must keep the handle alive. The timeout is for each block, and the first block's begins
  // now.
  void start(Handle& handle, Clock& clock, Duration timeout, Callback<size_t> done);
  void cancel();

 private:
  Status lay_out();
  void open_stream();
  void next(Duration timeout);
  void on_block(const std::optional<Block>& block);
  bool accept(const BlockInfo& block);
  void end(Result<size_t> result);

  const ByteSpan into_;
  const RestoreOptions options_;
  Handle* handle_ = nullptr;
  Duration timeout_{};
  Callback<size_t> done_;
  std::vector<size_t> offsets_;  // Where each block begins, and where the last one ends.
  size_t arrived_ = 0;           // In blocks.
  size_t touched_bytes_ = 0;
  StreamId stream_{};
  CallRange step_;
  bool is_laid_out_ = false;
  bool is_cancelled_ = false;
};

}  // namespace shardkeep
