#include "core/stripe/cargo.h"

#include <algorithm>

#include "base/check.h"
#include "coding/checksum.h"
#include "wire/extent.h"
#include "wire/joined_headers.h"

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
  records_.size() == 1 ? encode_alone(slots) : encode_together(slots);
  has_block_checksums_ = true;
}

void Cargo::encode_alone(std::span<const int> slots) {
  auto& [header, block] = records_[0];
  if (!fragments_) fragments_.emplace(block, k_, buffers_);
  fragments_->prepare(slots);
  if (!has_block_checksums_ && !block.empty()) {
    header.mutable_block()->set_checksum(fragments_->block_checksum());
  }
  for (const int slot : slots) {
    by_slot_[slot] = {fragments_->of(slot),
                      {fragment_checksum(ExtentId{extent_.id()}, slot, id_of(header),
                                         fragments_->checksum_of(slot), bytes_for_each_slot())}};
  }
}

// Each block is finished while it is in the core's cache.
void Cargo::encode_together(std::span<const int> slots) {
  for (const int slot : slots) {
    Encoded& encoded = by_slot_[slot];
    encoded.buffer = buffers_.take(bytes_for_each_slot());
    encoded.bytes = encoded.buffer.span;
    encoded.checksums.resize(records_.size());
  }
  std::vector<WantedPiece> wanted(slots.size());
  std::vector<uint64_t> sums(slots.size());
  for (size_t i = 0; i < records_.size(); ++i) {
    auto& [header, block] = records_[i];
    const size_t size = ends_[i] - start_of(i);
    for (size_t j = 0; j < slots.size(); ++j) {
      wanted[j] = {slots[j], by_slot_[slots[j]].buffer.span.subspan(start_of(i), size)};
    }
    const uint64_t block_checksum = write_fragments(block, k_, wanted, sums);
    if (!has_block_checksums_) header.mutable_block()->set_checksum(block_checksum);
    for (size_t j = 0; j < slots.size(); ++j) {
      by_slot_[slots[j]].checksums[i] =
          fragment_checksum(ExtentId{extent_.id()}, slots[j], id_of(header), sums[j], size);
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
    if (count == 1) *request_.mutable_put()->mutable_header() = records_[first].header;
    for (size_t i = first; count > 1 && i < first + count; ++i) {
      join_header(*request_.mutable_batch()->mutable_headers(), records_[i].header);
      request_.mutable_batch()->add_put_bytes(ends_[i] - start_of(i));
    }
  }
  const uint64_t* checksums = &by_slot_[slot].checksums[first];
  if (count > 1) {
    *request_.mutable_batch()->mutable_slot() = slot_ref(extent_, slot);
    request_.mutable_batch()->mutable_checksums()->Assign(checksums, checksums + count);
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
