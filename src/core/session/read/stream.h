// Reads many blocks in order, with read-ahead. A resume spends most of its time here.
#pragma once

#include <deque>
#include <list>
#include <vector>

#include "core/session/read/reader.h"

namespace shardkeep {

class Stream {
 public:
  // This decides when the stream chooses its blocks.
  enum class TableState : uint8_t {
    kCurrent,  // An owner's: at once.
    kListing,  // An owner's that still lacks headers, and takes no writes meanwhile: as they come.
    kStale,    // A read-only handle's: after the first confirmation.
  };
  Stream(Context& context, Reader& reader, Blocks which, StreamOptions options, TableState table);

  // With TableState::kListing, these report the listing's progress.
  void on_headers();
  void on_listing_ended(const Status& outcome);

  // Only one call may be in progress at a time. After `hurry_after`, its block goes ahead of what
  // the process's other streams are reading in advance.
  [[nodiscard]] Pending next(Duration hurry_after, Callback<std::optional<Block>> done);
  bool is_awaited() const { return static_cast<bool>(waiter_); }
  // Some of the blocks that `next` would return at once, in order. `skip_to` marks the blocks below
  // an index as consumed.
  std::vector<Block> ready_blocks() const;
  void skip_to(uint32_t index);
  // Stops all reads. Every later `next` returns this error.
  void fail(Error error);

 private:
  struct Read {
    uint32_t index = 0;
    size_t bytes = 0;
    std::unique_ptr<Fetch> work;
    std::optional<Result<Block>> result;
  };

  void choose();
  void read_ahead();
  void read_out_of_turn();
  void start_read(std::list<Read>& reads, const BlockInfo& info);
  void drop_first();
  void deliver_soon();
  void deliver();

  Context& context_;
  Reader& reader_;
  const Blocks which_;
  const StreamOptions options_;
  TableState table_;
  uint32_t chosen_below_ = 0;
  std::deque<uint32_t> chosen_;  // Those that have not had their turn.
  bool confirmed_ = false;
  Time confirmed_at_{};
  std::optional<Error> error_;
  std::list<Read> reads_;
  std::list<Read> out_of_turn_;
  size_t read_bytes_ = 0;
  Callback<std::optional<Block>> waiter_;
  Pending confirm_;
  Pending delivery_;
};

}  // namespace shardkeep
