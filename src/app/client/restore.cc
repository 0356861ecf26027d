#include "app/client/restore.h"

#include <fmt/core.h>

#include <algorithm>

#include "app/client/fresh_memory.h"

namespace shardkeep {
namespace {

// The layout has no true size for a block whose header was missing then.
Error changed() {
  return {ErrorCode::kUnavailable,
          "a block's nodes came back while it was being restored: try again"};
}

}  // namespace

void Restore::start(Handle& handle, Clock& clock, Duration timeout, Callback<size_t> done) {
  handle_ = &handle;
  timeout_ = timeout;
  done_ = std::move(done);
  step_.first = handle.next_call();
  handle.await_listing(timeout, [this, self = shared_from_this(), &clock,
                                 deadline = clock.now() + timeout](const Status& listed) {
    if (!listed) return end(listed.error());
    open_stream();
    next(std::max(deadline - clock.now(), Duration{}));
  });
  step_.end = handle.next_call();
}

void Restore::cancel() {
  is_cancelled_ = true;
  if (done_) handle_->cancel(step_);
}

Status Restore::lay_out() {
  const Table& table = handle_->log().table();
  const uint32_t end = options_.end.value_or(table.shown_size());
  if (end > table.shown_size()) return no_such_block(end - 1, table.shown_size());
  if (options_.first > end) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("the first block, {}, is beyond the end, {}", options_.first, end)};
  }
  offsets_.push_back(0);
  for (uint32_t index = options_.first; index < end; ++index) {
    offsets_.push_back(offsets_.back() + table.shown_info(index).size);
  }
  is_laid_out_ = offsets_.back() <= into_.size();
  if (is_laid_out_) {
    FreshMemory().will_fill(into_.first(offsets_.back()));
    return Ok{};
  }
  return Error{ErrorCode::kInvalid,
               fmt::format("the blocks have {} bytes, and the buffer has room for only {}",
                           offsets_.back(), into_.size())};
}

void Restore::open_stream() {
  const auto place = [this](const BlockInfo& block) {
    const size_t number = block.index - options_.first;
    touched_bytes_ = std::max(touched_bytes_, offsets_[number + 1]);
    return into_.subspan(offsets_[number], offsets_[number + 1] - offsets_[number]);
  };
  stream_ = handle_->open_stream(
      Blocks::kAll,
      {.place = place, .first = options_.first, .end = options_.end.value_or(kMaxBlocks)},
      [this] { return lay_out(); });
}

void Restore::next(Duration timeout) {
  if (is_cancelled_) return end(Error{ErrorCode::kUnavailable, "the call was cancelled"});
  step_.first = handle_->next_call();
  handle_->next(stream_, timeout, [this, self = shared_from_this()](auto block) {
    if (block) return on_block(*block);
    const bool has_outgrown_its_place =
        block.is(ErrorCode::kInvalid) && is_laid_out_ && !handle_->is_closed();
    end(has_outgrown_its_place ? changed() : block.error());
  });
  step_.end = handle_->next_call();
}

void Restore::on_block(const std::optional<Block>& block) {
  if (arrived_ + 1 == offsets_.size()) return end(offsets_.back());
  if (!block || !accept(block->info)) return end(changed());
  // Taking all that are ready starts their successors together, so small ones share messages.
  for (const Block& ready : handle_->ready_blocks(stream_)) {
    if (!accept(ready.info)) return end(changed());
  }
  handle_->skip_to(stream_, options_.first + arrived_);
  next(timeout_);
}

bool Restore::accept(const BlockInfo& block) {
  const size_t offset = offsets_[arrived_];
  if (offset + block.size != offsets_[arrived_ + 1]) return false;
  ++arrived_;
  if (options_.on_block) options_.on_block(block, offset);
  return true;
}

void Restore::end(Result<size_t> result) {
  handle_->close_stream(stream_);
  // The stream may have left unverified bytes where it was reading ahead.
  if (touched_bytes_ > 0 && touched_bytes_ > offsets_[arrived_]) {
    std::ranges::fill(into_.first(touched_bytes_).subspan(offsets_[arrived_]), std::byte{0});
  }
  finish(done_, std::move(result));
}

}  // namespace shardkeep
