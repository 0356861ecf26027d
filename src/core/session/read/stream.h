// Reads many blocks of one version of the session (R10), in order and with read-ahead. A resume
// spends most of its time here.
#pragma once

#include <deque>
#include <list>
#include <memory_resource>
#include <vector>

#include "core/session/read/held_version.h"
#include "core/session/read/run_reader.h"

namespace shardkeep {

class Stream {
 public:
  // This decides when the stream chooses its blocks.
  enum class TableState : uint8_t {
    kCurrent,  // An owner's: at the first `next`.
    kListing,  // An owner's that still lacks headers, and takes no writes meanwhile: as they come.
    kStale,    // A read-only handle's: after the first confirmation.
  };
  // Runs when the table is that of the stream's version, before anything is read. An error ends the
  // stream. With it, an owner's stream too chooses its blocks only then, and must be kCurrent.
  using OnVersion = std::function<Status()>;
  // Whether a block is to be left out. It is asked once for each, when the blocks are chosen.
  using Skips = std::function<bool(uint32_t index)>;
  Stream(Context& context, Reader& reader, Blocks which, StreamOptions options, TableState table,
         OnVersion on_version, Skips skips);
  ~Stream();

  // With TableState::kListing, these report the listing's progress.
  void on_headers();
  void on_listing_ended(const Status& outcome);

  // Its owner is about to overwrite or to truncate.
  void expect_changes() { snapshot_.expect_changes(); }

  // Call this before each `next`. If the owner's table may be behind what readers have seen at the
  // first, the version is that of the first confirmation, as on a read-only handle (R10).
  void begin(bool may_be_behind);

  // Only one call may be in progress at a time. After `hurry_after`, its block goes ahead of what
  // the process's other streams are reading in advance. Cancelling it fails a stream that reads
  // into its caller's memory.
  [[nodiscard]] Pending next(Duration hurry_after, Callback<std::optional<Block>> done);
  bool is_awaited() const { return static_cast<bool>(waiter_); }
  // Some of the blocks that `next` would return at once, in order. The caller may be using them
  // until `withdraw_ready_blocks`. `skip_to` marks the blocks below an index as consumed.
  std::vector<Block> ready_blocks();
  void withdraw_ready_blocks() { offered_ = 0; }
  void skip_to(uint32_t index);
  // Stops all reads, and wipes what they have put into the caller's memory. Every later `next`
  // returns this error.
  void fail(Error error);

  // The stream must not be destroyed from within its `place`. It can be abandoned there, after
  // which it touches the caller's memory no more.
  bool is_placing() const { return placing_ != nullptr; }
  void abandon(Error error);

 private:
  struct Read : RunReader::Member {
    uint32_t index = 0;
    uint32_t bytes = 0;
    bool has_ended = false;  // Until then, the block is unverified.
    std::unique_ptr<Error> error;
    std::unique_ptr<Fetch> work;  // Null while it is in a run.
    Block block;
    ByteSpan memory;  // The caller's, once the block has been placed.
  };

  void confirm();
  void on_confirmed();
  void choose();
  void read_ahead();
  void read_out_of_turn();
  void start_read(std::pmr::list<Read>& reads, const BlockInfo& info, const Version* certain);
  void on_outcome(Read& read, bool is_verified);
  void read_alone(Read& read, ReadRequest request);
  void keep(Read& read, Result<Block> outcome);
  void end(Read& read);
  ReadRequest request_for(Read& read, bool is_critical);
  ByteSpan place(Read& read, const BlockInfo& info);
  void stop_reads();
  void drop_first();
  void deliver_soon();
  void deliver();

  Context& context_;
  Reader& reader_;
  const Blocks which_;
  const StreamOptions options_;
  const bool is_owners_;
  TableState table_;
  OnVersion on_version_;
  const Skips skips_;
  HeldVersion snapshot_;
  int rounds_for_hold_ = 0;
  uint32_t chosen_below_ = 0;
  std::deque<uint32_t> chosen_;  // Those that have not had their turn.
  StreamSize size_;
  bool has_begun_ = false;
  bool confirmed_ = false;
  Time confirmed_at_{};
  std::optional<Error> error_;
  // This keeps neighbouring reads together in memory, where thousands are in progress.
  std::pmr::unsynchronized_pool_resource pool_{{.largest_required_pool_block = 256}};
  std::pmr::list<Read> reads_{&pool_};
  std::pmr::list<Read> out_of_turn_{&pool_};
  RunReader runs_{context_, reader_.log(), size_, [this](auto& read, bool is_verified) {
                    on_outcome(static_cast<Read&>(read), is_verified);
                  }};
  size_t read_bytes_ = 0;
  size_t offered_ = 0;  // The first of `reads_`, by `ready_blocks`.
  const Read* placing_ = nullptr;
  Callback<std::optional<Block>> waiter_;
  Pending confirm_;
  Pending delivery_;
};

}  // namespace shardkeep
