// Reads blocks by index. It confirms each read with a majority (R10), and decides when a block is
// lost (R11).
#pragma once

#include <functional>

#include "core/session/context/coalescer.h"
#include "core/session/log/catch_up.h"
#include "core/session/read/later_log.h"
#include "core/stripe/routed_gather.h"

namespace shardkeep {

// What a read takes over from a run that has handed its block back (run_reader.h).
struct EarlierAttempt {
  Time waiting_since;
  bool has_failed_its_checksum = false;
};

struct ReadRequest {
  uint32_t index = 0;
  wire::Priority priority = wire::PACED;
  // Provides the memory for the block. If it is empty, the memory comes from the pool.
  std::function<ByteSpan(const BlockInfo&)> place;
  // The log has been confirmed since the caller's own call began, so the read skips that round.
  bool confirmed = false;
  // Nothing is fetched before the confirmation, with which the move's announcement is chosen (R11).
  bool is_for_a_move = false;
  // If set, the read waits in its flow's backlog, and is refused shortly before this time is up.
  // An overloaded reader that began every block just before its deadline would finish none.
  std::optional<Duration> timeout;
  // If this has a value by the time of the confirmation, bytes that were written at that place or
  // later are refused with `changed_error`. It must outlive the read.
  const std::optional<LogPlace>* written_before = nullptr;
  const StreamSize* stream = nullptr;  // Optional. It must outlive the read.
  std::optional<EarlierAttempt> earlier;
};

class Reader {
 public:
  // `confirm` brings the log up to date by a round that begins after the call, or says why not.
  using Confirm = std::function<Pending(Callback<Ok>)>;

  Reader(Context& context, Log& log, HeaderLister& lister, Confirm confirm);

  // The read has no deadline of its own.
  [[nodiscard]] std::unique_ptr<Fetch> read(ReadRequest request, Callback<Block> done);
  [[nodiscard]] Pending confirm(Callback<Ok> done) { return confirm_(std::move(done)); }
  // Asks for the missing headers again, as a read of a block behind them does, but does not wait.
  void seek_missing_headers() { gaps_.kick(); }

  const Log& log() const { return log_; }

 private:
  class Read;

  Pending reload_holders(bool is_logged, Callback<Freshness> done);

  Context& context_;
  Log& log_;
  Confirm confirm_;
  Coalescer<Freshness> holders_;
  Coalescer<Freshness> holders_after_a_proof_;
  Coalescer<GapsFilled> gaps_;
  LaterLog later_log_{context_, log_};  // Only a salvaged handle uses it.
  Forming<Convoy> convoys_;
};

// The memory for a block, as the request asks for it.
Result<Block> place_block(Context& context, const ReadRequest& request, const BlockInfo& info);

Error changed_error(uint32_t index);
Error no_such_snapshot();
Error no_such_block(uint32_t index, uint32_t blocks);

}  // namespace shardkeep
