// What one scatter writes: a record, or several small ones that follow each other in the log.
//
// A holder gets the fragments of several in a Batch, one after another, and stores each as if it
// had come alone.
#pragma once

#include <optional>
#include <vector>

#include "coding/reed_solomon.h"
#include "wire/message.pb.h"

namespace shardkeep {

struct RecordToWrite {
  wire::RecordHeader header;  // Its block's checksum is a by-product of encoding.
  ByteView block;
};

class Cargo {
 public:
  // The extent and the blocks must outlive this. If there are several, none is empty.
  Cargo(const wire::Extent& extent, std::vector<RecordToWrite> records, BufferPool& buffers);

  const std::vector<RecordToWrite>& records() const { return records_; }
  size_t bytes_for_each_slot() const { return ends_.back(); }

  // It may run on another thread, beside the two calls below for slots that were encoded earlier.
  void encode(std::span<const int> slots);
  ByteView bytes_for(int slot) const { return by_slot_[slot].bytes; }
  // For that piece of those bytes. It is valid until the next call.
  const wire::Request& request_for(int slot, size_t offset, size_t size);

  // The size of a piece near to the wanted one. Only a record that is alone is cut.
  size_t piece_bytes(size_t offset, size_t wanted_bytes) const;

 private:
  struct Encoded {
    ByteView bytes;
    std::vector<uint64_t> checksums;
    Bytes buffer;  // Only for several records.
  };

  void encode_alone(std::span<const int> slots);
  void encode_together(std::span<const int> slots);
  size_t start_of(size_t record) const { return record == 0 ? 0 : ends_[record - 1]; }
  size_t record_at(size_t offset) const;

  const wire::Extent& extent_;
  const int k_;
  BufferPool& buffers_;
  std::vector<RecordToWrite> records_;
  std::vector<size_t> ends_;            // Of their fragments, in a slot's bytes.
  std::optional<Fragments> fragments_;  // Of a record that is alone.
  std::vector<Encoded> by_slot_;
  bool has_block_checksums_ = false;
  wire::Request request_;
  std::pair<size_t, size_t> in_request_;  // The first record, and how many.
};

}  // namespace shardkeep
