// Many blocks in order, read ahead. This is what a resume spends its time in.
#pragma once

#include <deque>
#include <vector>

#include "core/session/reader.h"

namespace shardkeep {

class Stream {
 public:
  // An owner's table is current, so its stream can choose its blocks at once.
  Stream(Context& context, Reader& reader, Blocks which, StreamOptions options, bool choose_now);

  // One at a time.
  [[nodiscard]] Pending next(Callback<std::optional<Block>> done);
  bool is_awaited() const { return static_cast<bool>(waiter_); }
  // Some of the blocks that `next` would give at once, in order. `skip_to` takes those below
  // an index as given.
  std::vector<Block> ready_blocks() const;
  void skip_to(uint32_t index);
  // Stops all reads, and has every `next` give this error.
  void fail(Error error);

 private:
  class Next;

  struct Read {
    uint32_t index = 0;
    size_t bytes = 0;
    Pending work;
    std::optional<Result<Block>> result;
  };

  void choose();
  void read_ahead();
  void drop_first();
  void deliver_soon();
  void deliver();

  Context& context_;
  Reader& reader_;
  const Blocks which_;
  const StreamOptions options_;
  std::optional<std::deque<uint32_t>> chosen_;
  bool confirmed_ = false;
  Time confirmed_at_{};
  std::optional<Error> error_;
  std::deque<Read> reads_;
  size_t read_bytes_ = 0;
  Callback<std::optional<Block>> waiter_;
  Pending confirm_;
  Pending delivery_;
};

}  // namespace shardkeep
