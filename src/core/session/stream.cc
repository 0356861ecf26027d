#include "core/session/stream.h"

#include <memory>

#include "core/session/tuning.h"

namespace shardkeep {

class Stream::Next : public Operation {
 public:
  explicit Next(Stream& stream) : stream_(stream) {}
  ~Next() override { stream_.waiter_ = nullptr; }

 private:
  Stream& stream_;
};

Stream::Stream(Context& context, Reader& reader, Blocks which, StreamOptions options,
               bool choose_now)
    : context_(context), reader_(reader), which_(which), options_(std::move(options)) {
  if (choose_now) choose();
}

// Selects the stream's blocks. One that a gap may have overwritten may be critical, so it counts as
// critical.
void Stream::choose() {
  const Log& log = reader_.log();
  const bool has_gap = log.last_gap().has_value();
  chosen_.emplace();
  for (uint32_t index = 0; index < log.table().size(); ++index) {
    const bool is_certain = has_gap ? log.certain_version(index) : log.table().version(index);
    const bool critical = !is_certain || log.table().class_of(index) != wire::RecordHeader::BULK;
    if (which_ == Blocks::kAll || critical == (which_ == Blocks::kCritical)) {
      chosen_->push_back(index);
    }
  }
}

Pending Stream::next(Callback<std::optional<Block>> done) {
  waiter_ = std::move(done);
  const Time now = context_.runtime.clock.now();
  if (!error_ && (!confirm_ || (confirmed_ && now - confirmed_at_ > kStreamConfirmPeriod))) {
    confirmed_ = false;
    confirm_ = reader_.confirm([this](const Status& status) {
      if (!status) return fail(status.error());
      confirmed_ = true;
      confirmed_at_ = context_.runtime.clock.now();
      if (!chosen_) choose();
      read_ahead();
      deliver_soon();
    });
    read_ahead();
  }
  deliver_soon();
  return std::make_unique<Next>(*this);
}

void Stream::read_ahead() {
  const Table& table = reader_.log().table();
  while (!error_ && chosen_ && !chosen_->empty()) {
    const BlockInfo info = table.info(chosen_->front());
    const bool full = reads_.size() >= context_.limits.read_ahead_blocks ||
                      read_bytes_ + info.size > options_.read_ahead_bytes;
    if (full && !reads_.empty()) return;
    chosen_->pop_front();
    read_bytes_ += info.size;
    Read& read = reads_.emplace_back(Read{info.index, info.size});
    const wire::Priority priority = info.critical ? wire::RESUME_CRITICAL : wire::RESUME_BULK;
    read.work = reader_.read({info.index, priority, options_.place, confirmed_},
                             [this, &read](Result<Block> block) {
                               read.result = std::move(block);
                               deliver_soon();
                             });
  }
}

std::vector<Block> Stream::ready_blocks() const {
  std::vector<Block> blocks;
  for (const Read& read : reads_) {
    if (!confirmed_ || !read.result || !*read.result) break;
    blocks.push_back(**read.result);
    if (blocks.size() * kReadsPerReadyBlock >= reads_.size()) break;
  }
  return blocks;
}

void Stream::skip_to(uint32_t index) {
  while (!reads_.empty() && reads_.front().index < index) {
    drop_first();
    read_ahead();
  }
}

void Stream::drop_first() {
  read_bytes_ -= reads_.front().bytes;
  reads_.pop_front();
}

void Stream::fail(Error error) {
  error_ = std::move(error);
  reads_.clear();
  deliver_soon();
}

void Stream::deliver_soon() {
  if (waiter_) delivery_ = context_.runtime.clock.after({}, [this] { deliver(); });
}

void Stream::deliver() {
  if (!waiter_) return;
  if (error_) return finish(waiter_, *error_);
  if (!confirmed_) return;
  if (reads_.empty()) return finish(waiter_, std::optional<Block>());
  std::optional<Result<Block>>& result = reads_.front().result;
  if (!result) return;

  const bool skipped = options_.skip_lost && result->is(ErrorCode::kLost);
  if (!*result && !skipped) return fail(result->error());
  Block block = skipped
                    ? Block{.info = reader_.log().table().info(reads_.front().index), .lost = true}
                    : **std::move(result);
  drop_first();
  read_ahead();
  finish(waiter_, std::optional(std::move(block)));
}

}  // namespace shardkeep
