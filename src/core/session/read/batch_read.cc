#include "core/session/read/batch_read.h"

#include <algorithm>
#include <list>

#include "core/session/read/run_reader.h"
#include "core/session/tuning.h"

namespace shardkeep {
namespace {

class BatchRead : public Operation {
 public:
  BatchRead(Context& context, Reader& reader, std::shared_ptr<ReadBatch> batch, Callback<Ok> done)
      : context_(context), reader_(reader), batch_(std::move(batch)), done_(std::move(done)) {
    if (batch_->blocks.empty()) {
      timer_ = context.runtime.clock.after({}, [this] { finish(done_, Ok{}); });
    }
    for (const BlockToRead& block : batch_->blocks) {
      if (const Version* version = reader.log().table().version(block.index))
        size_.bytes += version->size;
    }
    fill_window();
  }

 private:
  struct Read : RunReader::Member {
    std::list<Read>::iterator self;
    size_t number = 0;  // Its place in the batch.
    BlockInfo info;
    LogPlace place;  // Of the version that a run has fetched.
    Pending work;
  };

  // It waits for room for a run, or each small block would be read by itself.
  void fill_window() {
    const size_t most_reads = context_.limits.read_ahead_blocks;
    if (reads_.size() > most_reads - most_reads / kRefillsOfReadAhead ||
        read_bytes_ > kBatchReadBytes - kBatchReadBytes / kRefillsOfReadAhead ||
        batch_->started == batch_->blocks.size()) {
      return;
    }
    while (batch_->started < batch_->blocks.size() && reads_.size() < most_reads &&
           read_bytes_ < kBatchReadBytes) {
      start(batch_->started++);
    }
    runs_.start();
  }

  void start(size_t number) {
    const auto& [index, into] = batch_->blocks[number];
    const Log& log = reader_.log();
    Read& read = reads_.emplace_back();
    read.self = std::prev(reads_.end());
    read.number = number;
    // A read-only handle may not have heard of the block yet.
    if (index < log.table().size()) read.info = log.table().info(index);
    read_bytes_ += read.info.size;
    const Version* version = log.certain_version(index);
    if (!version || version->size > into.size() || !may_use_runs_ || !runs_.takes(*version)) {
      return read_alone(read, std::nullopt);
    }
    read.place = version->place;
    runs_.add(read, *version, read.info.critical, into.first(version->size));
    if (!confirmed_ && !confirm_) confirm();
  }

  // If this fails, each block finds out why for itself.
  void confirm() {
    confirm_ = reader_.confirm([this](const Status& status) {
      confirmed_ |= status.ok();
      may_use_runs_ = confirmed_;
      for (Read* read : std::exchange(unconfirmed_, {})) {
        on_outcome(*read, true);
      }
    });
  }

  // What a run has fetched counts only if a confirmed log still names that version (R10).
  void on_outcome(Read& read, bool is_verified) {
    if (is_verified && may_use_runs_) {
      if (!confirmed_) return unconfirmed_.push_back(&read);
      const Version* version = reader_.log().certain_version(read.info.index);
      if (version && version->place == read.place) {
        return on_read(read, reader_.log().table().info(read.info.index));
      }
    }
    std::ranges::fill(batch_->blocks[read.number].into.first(read.info.size), std::byte{0});
    read_alone(read, read.attempt);
  }

  void read_alone(Read& read, std::optional<EarlierAttempt> earlier) {
    const BlockToRead& block = batch_->blocks[read.number];
    ReadRequest request{.index = block.index,
                        .priority = read.info.critical ? wire::RESUME_CRITICAL : wire::RESUME_BULK,
                        .place = [into = block.into](const BlockInfo&) { return into; },
                        .confirmed = confirmed_,
                        .stream = &size_,
                        .earlier = earlier};
    read.work = reader_.read(std::move(request), [this, &read](Result<Block> result) {
      on_read(read, result ? Result<BlockInfo>(std::move(result->info)) : result.error());
    });
  }

  void on_read(Read& read, Result<BlockInfo> result) {
    read_bytes_ -= read.info.size;
    size_.bytes_done += read.info.size;
    // That read was confirmed by a round that began after the batch did, which serves the rest too.
    confirmed_ |= result.ok();
    batch_->results[read.number] = std::move(result);
    reads_.erase(read.self);
    fill_window();
    if (reads_.empty()) finish(done_, Ok{});
  }

  Context& context_;
  Reader& reader_;
  const std::shared_ptr<ReadBatch> batch_;
  Callback<Ok> done_;
  bool confirmed_ = false;
  size_t read_bytes_ = 0;
  StreamSize size_;
  std::list<Read> reads_;
  std::vector<Read*> unconfirmed_;  // Runs have fetched these.
  bool may_use_runs_ = true;
  RunReader runs_{context_, reader_.log(), size_, [this](auto& read, bool is_verified) {
                    on_outcome(static_cast<Read&>(read), is_verified);
                  }};
  Pending confirm_;
  Pending timer_;
};

}  // namespace

Results<BlockInfo> ReadBatch::conclude(const Status& end) {
  Results<BlockInfo> concluded;
  if (blocks.empty()) concluded.if_empty = end;
  concluded.reserve(blocks.size());
  for (size_t number = 0; number < blocks.size(); ++number) {
    concluded.push_back(results[number] ? *std::move(results[number]) : end.error());
    if (concluded.back() || number >= started) continue;
    // A failed read may have left unverified or unconfirmed bytes.
    const ByteSpan into = blocks[number].into;
    std::ranges::fill(into.first(std::min(into.size(), kMaxBlockBytes)), std::byte{0});
  }
  return concluded;
}

Pending read_all(Context& context, Reader& reader, std::shared_ptr<ReadBatch> batch,
                 Callback<Ok> done) {
  return std::make_unique<BatchRead>(context, reader, std::move(batch), std::move(done));
}

}  // namespace shardkeep
