#include "core/session/read/stream.h"

#include <fmt/core.h>

#include <memory>

#include "core/session/tuning.h"

namespace shardkeep {
namespace {

// It is never final, because a caller might then erase what the owner has just written.
Error missed_error(uint32_t index) {
  return {ErrorCode::kLostForNow,
          fmt::format("block {} could not be read when the stream began, because too many of its "
                      "holders had failed. It has been overwritten or truncated since: read the "
                      "session again",
                      index),
          {index}};
}

}  // namespace

Stream::Stream(Context& context, Reader& reader, Blocks which, StreamOptions options,
               TableState table, OnVersion on_version, Skips skips)
    : context_(context),
      reader_(reader),
      which_(which),
      options_(std::move(options)),
      is_owners_(table != TableState::kStale),
      table_(on_version ? TableState::kStale : table),
      on_version_(std::move(on_version)),
      skips_(std::move(skips)),
      snapshot_(context, reader),
      chosen_below_(options_.first) {}

void Stream::begin(bool may_be_behind) {
  if (std::exchange(has_begun_, true) || error_) return;
  if (table_ == TableState::kCurrent && may_be_behind) table_ = TableState::kStale;
  // The version must be the one from which the blocks are chosen.
  if (table_ == TableState::kCurrent) snapshot_.take();
  if (table_ != TableState::kStale) choose();
}

Stream::~Stream() { stop_reads(); }

// Selects the stream's blocks, or during a listing those up to the first that it has yet to settle.
// One that a lasting gap may have overwritten may be critical, so it counts as critical.
void Stream::choose() {
  const Log& log = reader_.log();
  const uint32_t certain_below = log.certain_below();
  uint64_t bytes = 0;
  for (; chosen_below_ < std::min(log.table().size(), options_.end); ++chosen_below_) {
    const uint32_t index = chosen_below_;
    if (skips_ && skips_(index)) continue;
    const bool is_certain =
        index < certain_below ? log.table().version(index) : log.certain_version(index);
    if (!is_certain && table_ == TableState::kListing) break;
    const bool critical = !is_certain || log.table().is_critical(index);
    if (which_ == Blocks::kAll || critical == (which_ == Blocks::kCritical)) {
      chosen_.push_back(index);
      bytes += log.table().info(index).size;
    }
  }
  size_.bytes += bytes;
}

void Stream::on_headers() {
  if (!has_begun_) return;
  choose();
  if (!confirm_) return;
  read_ahead();
  deliver_soon();
}

void Stream::on_listing_ended(const Status& outcome) {
  if (!outcome) return fail(outcome.error());
  // No write has come between, so this is the same version, now without the listing's gaps.
  if (table_ == TableState::kListing && has_begun_ && !error_) snapshot_.take();
  table_ = TableState::kCurrent;
  on_headers();
}

Pending Stream::next(Duration hurry_after, Callback<std::optional<Block>> done) {
  waiter_ = std::move(done);
  snapshot_.keep_alive();
  const Time now = context_.runtime.clock.now();
  if (!error_ && (!confirm_ || (confirmed_ && now - confirmed_at_ > kStreamConfirmPeriod))) {
    const bool is_first = !confirm_;
    if (is_first && !is_owners_) snapshot_.hold_ahead();
    confirm();
    read_ahead();
    if (is_first && reads_.empty() && table_ == TableState::kListing &&
        which_ == Blocks::kCritical) {
      read_out_of_turn();
    }
  }
  deliver_soon();
  Pending hurry = context_.runtime.clock.after(hurry_after, [this] {
    if (error_ || reads_.empty()) return;
    reads_.front().work ? reads_.front().work->hurry() : runs_.hurry(reads_.front());
  });
  return on_destruction([this, hurry = std::move(hurry)] {
    if (!std::exchange(waiter_, nullptr) || !options_.place || error_) return;
    fail({ErrorCode::kUnavailable,
          "the stream has ended, because a call timed out or was cancelled"});
  });
}

void Stream::confirm() {
  confirmed_ = false;
  confirm_ = reader_.confirm([this](const Status& status) {
    if (!status) return fail(status.error());
    if (!error_) on_confirmed();
  });
}

void Stream::on_confirmed() {
  if (!snapshot_.log_end()) {
    const bool has_new_nodes = !is_owners_ && snapshot_.hold_ahead();
    if (has_new_nodes && ++rounds_for_hold_ < kMaxRoundsForAHold) return confirm();
    snapshot_.take();
    if (const Status ready = on_version_ ? on_version_() : Ok{}; !ready) return fail(ready.error());
  }
  confirmed_ = true;
  confirmed_at_ = context_.runtime.clock.now();
  if (table_ == TableState::kStale) {
    table_ = TableState::kCurrent;
    choose();
  }
  read_ahead();
  deliver_soon();
}

// It waits for room for a convoy, or a slow caller would have each small block read by itself.
void Stream::read_ahead() {
  const size_t most_reads = context_.limits.read_ahead_blocks;
  const size_t most_bytes = options_.read_ahead_bytes;
  if (!reads_.empty() && (reads_.size() > most_reads - most_reads / kRefillsOfReadAhead ||
                          read_bytes_ > most_bytes - most_bytes / kRefillsOfReadAhead)) {
    return;
  }
  if (chosen_.empty()) return;
  const Log& log = reader_.log();
  const uint32_t certain_below = log.certain_below();
  for (; !error_ && !chosen_.empty(); chosen_.pop_front()) {
    if (!out_of_turn_.empty() && out_of_turn_.front().index == chosen_.front()) {
      reads_.splice(reads_.end(), out_of_turn_, out_of_turn_.begin());
      continue;
    }
    const uint32_t index = chosen_.front();
    const BlockInfo info = snapshot_.info(index);
    const bool full = reads_.size() >= most_reads || read_bytes_ + info.size > most_bytes;
    if (full && !reads_.empty()) break;
    start_read(reads_, info,
               index < certain_below ? log.table().version(index) : log.certain_version(index));
  }
  runs_.start();
}

// The first critical blocks that are known may lie beyond blocks that are not, as the last ones of
// a long session do. They are read meanwhile, into at most half of the room for reading ahead.
void Stream::read_out_of_turn() {
  const Log& log = reader_.log();
  log.table().for_each_version([&](const Version& version) {
    const bool fits = 2 * (out_of_turn_.size() + 1) <= context_.limits.read_ahead_blocks &&
                      2 * (read_bytes_ + version.size) <= options_.read_ahead_bytes;
    if (!fits || !log.table().is_critical(version.index)) return;
    if (version.index < options_.first || version.index >= options_.end) return;
    if (log.certain_version(version.index)) {
      start_read(out_of_turn_, log.table().info(version.index), &version);
    }
  });
  runs_.start();
}

// A certain version from before the snapshot is the stream's, whatever happens to the log later.
// Until the snapshot is taken, only a listing owner reads, and that takes no writes.
void Stream::start_read(std::pmr::list<Read>& reads, const BlockInfo& info,
                        const Version* certain) {
  read_bytes_ += info.size;
  Read& read = reads.emplace_back();
  read.index = info.index;
  read.bytes = info.size;
  ReadRequest request = request_for(read, info.critical);
  const std::optional<LogPlace>& end = snapshot_.log_end();
  const bool is_of_this_version = certain && (!end || certain->place < *end);
  if (!is_of_this_version || !runs_.takes(*certain)) return read_alone(read, std::move(request));
  const Version version = *certain;
  Result<Block> placed = place_block(context_, request, info);
  if (!placed) return keep(read, std::move(placed));
  read.block = *std::move(placed);
  runs_.add(read, version, info.critical, read.block.data);
}

void Stream::on_outcome(Read& read, bool is_verified) {
  if (is_verified) return end(read);
  const Block block = std::exchange(read.block, {});
  std::ranges::fill(std::exchange(read.memory, {}), std::byte{0});
  ReadRequest request = request_for(read, block.info.critical);
  request.earlier = read.attempt;
  read_alone(read, std::move(request));
}

// The log's own version comes first, because it may be a copy whose original has gone.
void Stream::read_alone(Read& read, ReadRequest request) {
  read.work = reader_.read(std::move(request), [this, &read](Result<Block> block) {
    if (block || block.is(ErrorCode::kFenced)) return keep(read, std::move(block));
    if (snapshot_.has_missed(read.index)) return keep(read, missed_error(read.index));
    if (!snapshot_.has_superseded(read.index)) return keep(read, std::move(block));
    const bool is_critical = snapshot_.info(read.index).critical;
    read.work = snapshot_.read_superseded(request_for(read, is_critical),
                                          std::bind_front(&Stream::keep, this, std::ref(read)));
  });
}

void Stream::keep(Read& read, Result<Block> outcome) {
  if (!outcome) read.error = std::make_unique<Error>(outcome.error());
  if (outcome) read.block = *std::move(outcome);
  end(read);
}

void Stream::end(Read& read) {
  read.has_ended = true;
  if (!reads_.empty() && &read == &reads_.front()) deliver_soon();
}

ReadRequest Stream::request_for(Read& read, bool is_critical) {
  ReadRequest request{.index = read.index,
                      .priority = is_critical ? wire::RESUME_CRITICAL : wire::RESUME_BULK,
                      .confirmed = confirmed_,
                      .written_before = &snapshot_.log_end(),
                      .stream = &size_};
  if (options_.place) {
    request.place = [this, &read](const BlockInfo& block) { return place(read, block); };
  }
  return request;
}

ByteSpan Stream::place(Read& read, const BlockInfo& info) {
  read.memory = {};
  if (error_) return {};
  placing_ = &read;
  const ByteSpan memory = options_.place(info);
  placing_ = nullptr;
  if (!error_ && memory.size() >= info.size) read.memory = memory.first(info.size);
  return error_ ? ByteSpan{} : memory;
}

// What an unfinished read has received is unverified, and must not be taken for the block.
void Stream::stop_reads() {
  runs_.clear();
  for (std::pmr::list<Read>* reads : {&reads_, &out_of_turn_}) {
    for (Read& read : *reads) {
      if (&read == placing_ || read.has_ended) continue;
      read.work = nullptr;
      std::ranges::fill(std::exchange(read.memory, {}), std::byte{0});
    }
  }
}

void Stream::abandon(Error error) {
  error_ = std::move(error);
  snapshot_.end();
  stop_reads();
}

std::vector<Block> Stream::ready_blocks() {
  std::vector<Block> blocks;
  for (const Read& read : reads_) {
    if (error_ || !confirmed_ || !read.has_ended || read.error) break;
    blocks.push_back(read.block);
    if (!chosen_.empty() && blocks.size() * kReadsPerReadyBlock >= reads_.size()) break;
  }
  offered_ = std::max(offered_, blocks.size());
  return blocks;
}

void Stream::skip_to(uint32_t index) {
  while (!reads_.empty() && reads_.front().index < index) {
    drop_first();
    if (reads_.empty() || reads_.front().index >= index) read_ahead();
  }
}

void Stream::drop_first() {
  read_bytes_ -= reads_.front().bytes;
  size_.bytes_done += reads_.front().bytes;
  reads_.pop_front();
  offered_ -= std::min<size_t>(offered_, 1);
}

void Stream::fail(Error error) {
  if (error_) return deliver_soon();
  abandon(std::move(error));
  while (offered_ > 0) drop_first();
  reads_.splice(reads_.end(), out_of_turn_);
  for (const Read& read : reads_) std::ranges::fill(read.memory, std::byte{0});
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
  if (reads_.empty() && table_ == TableState::kListing) return;
  if (reads_.empty()) {
    snapshot_.end();
    return finish(waiter_, std::optional<Block>());
  }
  Read& read = reads_.front();
  if (!read.has_ended) return;

  // An error that names no block is about the end of the log, and this block may well be intact.
  const bool skipped =
      options_.skip_lost && read.error && read.error->is_loss() && !read.error->lost_blocks.empty();
  if (read.error && !skipped) return fail(*read.error);
  Block block = skipped ? Block{.info = snapshot_.info(reads_.front().index),
                                .lost = true,
                                .lost_for_now = read.error->code == ErrorCode::kLostForNow}
                        : std::move(read.block);
  if (skipped) block.info.version = 0;
  drop_first();
  read_ahead();
  finish(waiter_, std::optional(std::move(block)));
}

}  // namespace shardkeep
