#include "core/stripe/cargo.h"

#include <algorithm>

#include "base/check.h"
#include "coding/checksum.h"
#include "wire/extent.h"

namespace shardkeep {

Cargo::Cargo(const wire::Extent& extent, std::vector<RecordToWrite> records, BufferPool& buffers)
    : extent_(extent),
      k_(static_cast<int>(extent.code().k())),
      buffers_(buffers),
      records_(std::move(records)),
      by_slot_(extent.slots_size()) {
  for (const RecordToWrite& record : records_) {
    check(records_.size() == 1 || !record.block.empty(), "a record without bytes goes alone");
    ends_.push_back(start_of(ends_.size()) + fragment_size(record.block.size(), k_));
  }
  request_.set_priority(wire::WRITE);
}

void Cargo::encode(std::span<const int> slots) {
  const bool is_alone = records_.size() == 1;
  const bool is_first = !fragments_;
  if (is_first && !is_alone) {
    joined_ = buffers_.take(k_ * bytes_for_each_slot());
    for (size_t i = 0; i < records_.size(); ++i) {
      auto& [header, block] = records_[i];
      header.mutable_block()->set_checksum(join_block(block, k_, joined_.span, start_of(i)));
    }
  }
  if (is_first) fragments_.emplace(is_alone ? records_[0].block : joined_.span, k_, buffers_);
  fragments_->prepare(slots);
  if (is_first && is_alone && bytes_for_each_slot() > 0) {
    records_[0].header.mutable_block()->set_checksum(fragments_->block_checksum());
  }
  const ExtentId extent{extent_.id()};
  for (const int slot : slots) {
    auto& [bytes, checksums] = by_slot_[slot];
    bytes = fragments_->of(slot);
    checksums.resize(records_.size());
    for (size_t i = 0; i < records_.size(); ++i) {
      const RecordId id = id_of(records_[i].header);
      checksums[i] =
          is_alone
              ? fragment_checksum(extent, slot, id, fragments_->checksum_of(slot), bytes.size())
              : fragment_checksum(extent, slot, id, bytes.first(ends_[i]).subspan(start_of(i)));
    }
  }
}

size_t Cargo::record_at(size_t offset) const {
  return std::ranges::upper_bound(ends_, offset) - ends_.begin();
}

size_t Cargo::piece_bytes(size_t offset, size_t wanted_bytes) const {
  return records_.size() == 1 ? wanted_bytes : ends_[record_at(offset + wanted_bytes - 1)] - offset;
}

// The slots take turns, so the headers of one piece usually serve for all of them.
const wire::Request& Cargo::request_for(int slot, size_t offset, size_t size) {
  const bool is_alone = records_.size() == 1;
  const size_t first = is_alone ? 0 : record_at(offset);
  const size_t count = is_alone ? 1 : record_at(offset + size) - first;
  if (std::exchange(in_request_, {first, count}) != std::pair(first, count)) {
    request_.clear_body();
    for (size_t i = first; i < first + count; ++i) {
      wire::Put& put = count == 1 ? *request_.mutable_put() : *request_.mutable_batch()->add_puts();
      *put.mutable_header() = records_[i].header;
      if (count > 1) request_.mutable_batch()->add_put_bytes(ends_[i] - start_of(i));
    }
  }
  const uint64_t* checksums = &by_slot_[slot].checksums[first];
  if (count > 1) {
    *request_.mutable_batch()->mutable_slot() = slot_ref(extent_, slot);
    for (wire::Put& put : *request_.mutable_batch()->mutable_puts()) put.set_checksum(*checksums++);
    return request_;
  }
  wire::Put& put = *request_.mutable_put();
  *put.mutable_slot() = slot_ref(extent_, slot);
  put.set_checksum(*checksums);
  if (is_alone) {
    put.set_fragment_bytes(size < bytes_for_each_slot() ? bytes_for_each_slot() : 0);
    put.set_offset(offset);
  }
  return request_;
}

}  // namespace shardkeep
