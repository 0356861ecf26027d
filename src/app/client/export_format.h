// The bytes of an exported session, which docs/internals/formats.md describes. It does no I/O.
#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "shardkeep/types.h"

namespace shardkeep::export_format {

inline constexpr size_t kFrameBytes = 24;  // In front of each block's name and bytes.
extern const size_t kEmptyExportBytes;

class Encoder {
 public:
  void begin(const SessionOptions& options);
  // The block's bytes must follow, through `add` or after what `take` returns.
  void announce(uint32_t size, uint64_t block_checksum, bool is_pinned, const std::string& name);
  void add(ByteView bytes) { output_.insert(output_.end(), bytes.begin(), bytes.end()); }
  void end();

  // What has been encoded since the last call.
  std::vector<std::byte> take() { return std::exchange(output_, {}); }

 private:
  void add_frame(char kind, uint8_t flags, uint32_t size, uint64_t data_checksum, ByteView name);

  std::vector<std::byte> output_;
  uint64_t chain_ = 0;
};

struct Entry {
  BlockToAppend block;
  // Null if the block's bytes are still in the input. It has a copy if they came in several parts.
  std::shared_ptr<void> owner;
};

// Gives out nothing that it has not verified. It is of no use after an error.
class Decoder {
 public:
  // Consumes `input` up to the end of the next block, or all of it if that completes none.
  Result<std::optional<Entry>> next(ByteView& input);
  // Fails unless the input so far is a whole export.
  Status check_end() const;

  const std::optional<SessionOptions>& options() const { return options_; }

 private:
  enum class Part : uint8_t { kSignature, kFrame, kName, kData, kNothing };

  size_t part_bytes() const;
  Result<std::optional<Entry>> take(ByteView part, std::shared_ptr<void> owner);
  Status check_frame();
  Status take_options(ByteView data);
  Error damaged() const;

  Part part_ = Part::kSignature;
  std::vector<std::byte> begun_;  // Of a part that the input has not completed yet.
  std::vector<std::byte> frame_;
  std::string name_;
  std::optional<SessionOptions> options_;
  uint64_t chain_ = 0;
  uint64_t offset_ = 0;
  uint64_t blocks_ = 0;
};

}  // namespace shardkeep::export_format
