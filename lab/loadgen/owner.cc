#include "owner.h"

#include <algorithm>
#include <numeric>

namespace shardkeep::load {

Owner::Owner(std::unique_ptr<OwnedSession> session) : session_(std::move(session)) {
  reload_sizes();
}

void Owner::append(Payload block, bool pinned, Reason reason, Done done) {
  const uint32_t planned_index = planned_sizes_.size();
  planned_bytes_ += planned_sizes_.emplace_back(block.bytes.size());
  ++writes_in_flight_;
  session_->append(std::move(block), pinned, reason, [=, this](const Result<uint32_t>& index) {
    if (index) {
      acknowledged_blocks_ = *index + 1;
      // The index differs if a write whose outcome was unknown took effect after all.
      sizes_are_stale_ |= *index != planned_index;
    }
    end_write(status_of(index), done);
  });
}

void Owner::overwrite(uint32_t index, Payload block, Reason reason, Done done) {
  planned_bytes_ += block.bytes.size();
  planned_bytes_ -= std::exchange(planned_sizes_.at(index), block.bytes.size());
  ++writes_in_flight_;
  session_->overwrite(index, std::move(block), reason,
                      [this, done](const Status& status) { end_write(status, done); });
}

void Owner::truncate(uint32_t blocks, Reason reason) {
  for (; planned_sizes_.size() > blocks; planned_sizes_.pop_back()) {
    planned_bytes_ -= planned_sizes_.back();
  }
  ++writes_in_flight_;
  ++truncations_begun_;
  const auto entry = truncations_in_flight_.insert(blocks);
  session_->truncate(blocks, reason, [this, entry](const Status& status) {
    acknowledged_blocks_ = std::min(acknowledged_blocks_, *entry);
    truncations_in_flight_.erase(entry);
    end_write(status, {});
  });
}

void Owner::read(uint32_t index, Reason reason, Done done) {
  ++reads_in_flight_;
  session_->read(index, reason, [this, done, before = truncations_begun_](const Status& status) {
    --reads_in_flight_;
    fenced_ |= status.is(ErrorCode::kFenced);
    done(status);
    // Our own truncation may have removed the block first. The checker verifies that it did.
    return before != truncations_begun_ &&
           (status.is(ErrorCode::kNotFound) || status.is(ErrorCode::kInvalid));
  });
}

uint32_t Owner::settled_blocks() const {
  uint32_t blocks = std::min<size_t>(acknowledged_blocks_, planned_sizes_.size());
  if (!truncations_in_flight_.empty()) blocks = std::min(blocks, *truncations_in_flight_.begin());
  return blocks;
}

void Owner::end_write(const Status& status, const Done& done) {
  fenced_ |= status.is(ErrorCode::kFenced);
  sizes_are_stale_ |= !status.ok();
  if (--writes_in_flight_ == 0 && sizes_are_stale_) reload_sizes();
  if (done) done(status);
}

// Asking the session waits for the client's thread, so it is done only after a surprise.
void Owner::reload_sizes() {
  planned_sizes_ = session_->block_sizes();
  planned_bytes_ = std::accumulate(planned_sizes_.begin(), planned_sizes_.end(), uint64_t{0});
  acknowledged_blocks_ = planned_sizes_.size();
  sizes_are_stale_ = false;
}

}  // namespace shardkeep::load
