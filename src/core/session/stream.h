// Reads many blocks in order, with read-ahead. A resume spends most of its time here.
#pragma once

#include <deque>
#include <vector>

#include "core/session/reader.h"

namespace shardkeep {

class Stream {
 public:
  // An owner's table is current, so its stream can choose its blocks at once.
  Stream(Context& context, Reader& reader, Blocks which, StreamOptions options, bool choose_now);

  // Only one call may be in progress at a time.
  [[nodiscard]] Pending next(Callback<std::optional<Block>> done);
  bool is_awaited() const { return static_cast<bool>(waiter_); }
  // Some of the blocks that `next` would return at once, in order. `skip_to` marks the blocks below
  // an index as consumed.
  std::vector<Block> ready_blocks() const;
  void skip_to(uint32_t index);
  // Stops all reads. Every later `next` returns this error.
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
