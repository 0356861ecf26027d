#include "core/session/read/batch_read.h"

#include <algorithm>
#include <map>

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
  void fill_window() {
    while (batch_->started < batch_->blocks.size() &&
           reads_.size() < context_.limits.read_ahead_blocks && read_bytes_ < kBatchReadBytes) {
      start(batch_->started++);
    }
  }

  void start(size_t number) {
    const BlockToRead& block = batch_->blocks[number];
    const Table& table = reader_.log().table();
    // A read-only handle may not have heard of the block yet.
    const BlockInfo info = block.index < table.size() ? table.info(block.index) : BlockInfo{};
    ReadRequest request{.index = block.index,
                        .priority = info.critical ? wire::RESUME_CRITICAL : wire::RESUME_BULK,
                        .place = [into = block.into](const BlockInfo&) { return into; },
                        .confirmed = confirmed_,
                        .stream = &size_};
    read_bytes_ += info.size;
    reads_[number] =
        reader_.read(std::move(request), [this, number, bytes = info.size](Result<Block> read) {
          on_read(number, bytes, std::move(read));
        });
  }

  void on_read(size_t number, size_t bytes, Result<Block> read) {
    const auto finished = reads_.extract(number);
    read_bytes_ -= bytes;
    size_.bytes_done += bytes;
    batch_->results[number] = read ? Result<BlockInfo>(std::move(read->info)) : read.error();
    // That read was confirmed by a round that began after the batch did, which serves the rest too.
    confirmed_ |= read.ok();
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
  std::map<size_t, Pending> reads_;  // By their place in the batch.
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
