#include "app/client/restore.h"

#include <fmt/core.h>

#include <algorithm>

namespace shardkeep {
namespace {

Error changed() {
  return {ErrorCode::kUnavailable,
          "a block was truncated or changed its size while it was being restored: try again"};
}

}  // namespace

void Restore::start(Handle& handle, Clock& clock, Duration timeout, Callback<size_t> done) {
  handle_ = &handle;
  timeout_ = timeout;
  done_ = std::move(done);
  step_.first = handle.next_call();
  const auto on_current = [this, self = shared_from_this(), &clock,
                           deadline = clock.now() + timeout](const Status& current) {
    const Status laid_out = current ? lay_out() : current;
    if (!laid_out) return end(laid_out.error());
    open_stream();
    next(std::max(deadline - clock.now(), Duration{}));
  };
  // The layout decides which blocks are read, so it must have all that has been acknowledged.
  handle.is_read_only() ? handle.refresh(timeout, on_current)
                        : handle.await_listing(timeout, on_current);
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
  if (offsets_.back() <= into_.size()) return Ok{};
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
  const auto end = static_cast<uint32_t>(options_.first + offsets_.size() - 1);
  stream_ =
      handle_->open_stream(Blocks::kAll, {.place = place, .first = options_.first, .end = end});
}

void Restore::next(Duration timeout) {
  if (is_cancelled_) return end(Error{ErrorCode::kUnavailable, "the call was cancelled"});
  step_.first = handle_->next_call();
  handle_->next(stream_, timeout, [this, self = shared_from_this()](auto block) {
    if (block) return on_block(*block);
    // A stream says so if the handle is closed, or if a block has outgrown its place.
    const bool has_grown = block.is(ErrorCode::kInvalid) && !handle_->is_closed();
    const bool is_cut = block.is(ErrorCode::kNotFound) &&
                        handle_->log().table().size() < options_.first + offsets_.size() - 1;
    end(has_grown || is_cut ? changed() : block.error());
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
