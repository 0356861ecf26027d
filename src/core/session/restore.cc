#include "core/session/restore.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>

#include "core/session/tuning.h"

namespace shardkeep {
namespace {

// The layout has no true size for a block whose header was missing then.
Error changed() {
  return {ErrorCode::kUnavailable,
          "a block's nodes came back while it was being restored: try again"};
}

Error cancelled() { return {ErrorCode::kUnavailable, "the call was cancelled"}; }

}  // namespace

void Restore::start(Handle& handle, Clock& clock, Duration timeout, Callback<size_t> done) {
  handle_ = &handle;
  timeout_ = timeout;
  done_ = std::move(done);
  step_.first = handle.next_call();
  handle.await_listing(timeout, [this, self = shared_from_this(), &clock,
                                 deadline = clock.now() + timeout](const Status& listed) {
    if (!listed) return end(listed.error());
    if (const Status valid = check_held(); !valid) return end(valid.error());
    open_stream();
    next(std::max(deadline - clock.now(), Duration{}));
  });
  step_.end = handle.next_call();
}

void Restore::cancel() {
  is_cancelled_ = true;
  if (done_) handle_->cancel(step_);
}

Status Restore::check_held() const {
  if (std::ranges::adjacent_find(held_, std::greater_equal(), &HeldBlock::index) != held_.end()) {
    return Error{ErrorCode::kInvalid, "the blocks of `have` must have rising indexes"};
  }
  size_t bytes = 0;
  for (const HeldBlock& block : held_) bytes += block.size;
  if (bytes <= into_.size()) return Ok{};
  return Error{ErrorCode::kInvalid,
               fmt::format("`have` is not of this buffer: it describes {} bytes, and there are {}",
                           bytes, into_.size())};
}

// If much has to be shifted, this ends the stream, and another begins afterwards. What a busy owner
// has displaced again by then is fetched, or the restore might never end.
Status Restore::on_version() {
  if (Status laid_out = lay_out(); !laid_out) return laid_out;
  shift_some();
  if (!shifts_.empty() && !std::exchange(has_paused_to_shift_, true)) return changed();
  shifts_.clear();
  if (!options_.on_block) return Ok{};
  for (const HeldBlock& block : held_) {
    if (block.version != 0) kept_.push_back(handle_->log().table().info(block.index));
  }
  return Ok{};
}

Status Restore::lay_out() {
  const Log& log = handle_->log();
  const Table& table = log.table();
  const uint32_t end = options_.end.value_or(table.size());
  if (end > table.size()) return no_such_block(end - 1, table.size());
  if (options_.first > end) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("the first block, {}, is beyond the end, {}", options_.first, end)};
  }
  const uint32_t certain_below = log.certain_below();
  std::vector<HeldBlock> layout;
  std::vector<size_t> offsets{0};
  layout.reserve(end - options_.first);
  offsets.reserve(end - options_.first + 1);
  for (uint32_t index = options_.first; index < end; ++index) {
    const Version* known = table.version(index);
    const bool is_certain = known && (index < certain_below || log.certain_version(index));
    layout.push_back({index, known ? known->size : 0, is_certain ? table.identity_of(*known) : 0});
    offsets.push_back(offsets.back() + layout.back().size);
  }
  if (offsets.back() > into_.size()) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("the blocks have {} bytes, and the buffer has room for only {}",
                             offsets.back(), into_.size())};
  }
  offsets_ = std::move(offsets);
  match_held(std::move(layout));
  return Ok{};
}

// `layout` comes with the versions that are wanted, and keeps those that are in their places.
// Blocks keep their order, so it is safe to shift those that go up from the last, and the rest from
// the first.
void Restore::match_held(std::vector<HeldBlock> layout) {
  auto old = held_.begin();
  size_t from = 0;
  for (size_t number = 0; number < layout.size(); ++number) {
    HeldBlock& wanted = layout[number];
    for (; old != held_.end() && old->index < wanted.index; ++old) from += old->size;
    const bool is_held = old != held_.end() && *old == wanted && wanted.version != 0;
    if (is_held && from == offsets_[number]) continue;
    const Shift shift{number, from, std::exchange(wanted.version, 0)};
    if (is_held) from < offsets_[number] ? shifts_.push_front(shift) : shifts_.push_back(shift);
  }
  held_ = std::move(layout);
}

void Restore::shift_some() {
  for (size_t bytes = 0; !shifts_.empty() && bytes < kBytesShiftedPerStep; shifts_.pop_front()) {
    const auto& [number, from, version] = shifts_.front();
    const ByteSpan place = place_of(number);
    std::memmove(place.data(), into_.data() + from, place.size());
    held_[number].version = version;
    bytes += place.size() + sizeof(Shift);
  }
}

void Restore::finish_shifting() {
  if (is_cancelled_) return end(cancelled());
  shift_some();
  if (!shifts_.empty()) {
    return handle_->yield([self = shared_from_this()](const Status&) { self->finish_shifting(); });
  }
  offsets_.clear();
  open_stream();
  next(timeout_);
}

ByteSpan Restore::place_of(size_t number) const {
  return into_.subspan(offsets_[number], held_[number].size);
}

void Restore::open_stream() {
  const auto place = [this, self = shared_from_this()](const BlockInfo& block) {
    const size_t number = block.index - options_.first;
    placed_ = std::max(placed_, number + 1);
    return place_of(number);
  };
  stream_ = handle_->open_stream(
      Blocks::kAll,
      {.place = place, .first = options_.first, .end = options_.end.value_or(kMaxBlocks)},
      [this] { return on_version(); },
      [this](uint32_t index) { return held_[index - options_.first].version != 0; });
}

void Restore::next(Duration timeout) {
  if (is_cancelled_) return end(cancelled());
  step_.first = handle_->next_call();
  handle_->next(stream_, timeout, [this, self = shared_from_this()](auto block) {
    if (block) return on_block(*block);
    if (!shifts_.empty()) {
      handle_->close_stream(stream_);
      return finish_shifting();
    }
    const bool has_outgrown_its_place =
        block.is(ErrorCode::kInvalid) && !offsets_.empty() && !handle_->is_closed();
    end(has_outgrown_its_place ? changed() : block.error());
  });
  step_.end = handle_->next_call();
}

void Restore::on_block(const std::optional<Block>& block) {
  pass_kept();
  if (arrived_ == held_.size()) return end(offsets_.back());
  if (!block || !accept(block->info)) return end(changed());
  // Taking all that are ready starts their successors together, so small ones share messages.
  for (const Block& ready : handle_->ready_blocks(stream_)) {
    if (!accept(ready.info)) return end(changed());
  }
  handle_->skip_to(stream_, options_.first + arrived_);
  next(timeout_);
}

void Restore::pass_kept() {
  for (; arrived_ < held_.size() && held_[arrived_].version != 0; ++arrived_) {
    if (!options_.on_block) continue;
    options_.on_block(kept_.front(), offsets_[arrived_]);
    kept_.pop_front();
  }
}

bool Restore::accept(const BlockInfo& block) {
  HeldBlock& held = held_[arrived_];
  if (block.index != held.index || block.size != held.size) return false;
  held.version = block.version;
  const size_t offset = offsets_[arrived_++];
  if (options_.on_block) options_.on_block(block, offset);
  pass_kept();
  return true;
}

void Restore::end(Result<size_t> result) {
  handle_->close_stream(stream_);
  // The stream may have left unverified bytes where it was reading ahead.
  for (size_t number = arrived_; number < placed_; ++number) {
    if (held_[number].version == 0) std::ranges::fill(place_of(number), std::byte{0});
  }
  finish(done_, std::move(result));
}

}  // namespace shardkeep
