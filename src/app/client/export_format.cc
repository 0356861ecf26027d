#include "app/client/export_format.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "base/check.h"
#include "coding/checksum.h"

namespace shardkeep::export_format {
namespace {

using boost::endian::little_uint32_t;
using boost::endian::little_uint64_t;

// As in PNG, a program that takes the file for text changes some of these bytes.
constexpr std::string_view kSignature = "\x89SKX\r\n\x1a\n";
// The second is only for a forkable session, so that earlier releases can import all others.
constexpr uint8_t kFormat = 1;
constexpr uint8_t kFormatOfForkable = 2;
constexpr char kHeader = 'H';
constexpr char kBlock = 'B';
constexpr char kEnd = 'E';

struct ExportFrame {
  char kind;
  uint8_t flags;  // A header's format, or whether a block is pinned.
  uint8_t name_bytes;
  uint8_t zero;
  little_uint32_t data_bytes;
  little_uint64_t data_checksum;
  little_uint64_t chain;
};
static_assert(sizeof(ExportFrame) == kFrameBytes && kMaxNameBytes <= UINT8_MAX);

struct Options {
  little_uint32_t critical_first;
  little_uint32_t critical_last;
  little_uint64_t ttl_ms;
  uint8_t evictable;
};

template <typename T>
ByteView bytes_of(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

template <typename T>
T read_as(ByteView bytes) {
  check(bytes.size() == sizeof(T), "a part is read only once it is whole");
  T value{};
  std::memcpy(&value, bytes.data(), sizeof(T));
  return value;
}

std::string_view text_of(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Each frame's checksum goes on from the last one's, so none can be left out, repeated or moved.
uint64_t chained(uint64_t chain, const ExportFrame& frame, ByteView name) {
  chain = checksum(bytes_of(frame).first(offsetof(ExportFrame, chain)), chain);
  return name.empty() ? chain : checksum(name, chain);
}

Error no_export(std::string_view start) {
  const char* why = "it does not begin like one";
  if (start.empty()) why = "it is empty";
  if (start.starts_with("\x1f\x8b") || start.starts_with("\x28\xb5\x2f\xfd") ||
      start.starts_with("\3757zXZ") || start.starts_with("BZh") || start.starts_with("PK")) {
    why = "it is compressed, so unpack it first";
  }
  if (start.find("SKX") != std::string_view::npos || start.starts_with("\xff\xfe")) {
    why = "it seems to have been saved or sent as text, which has changed its bytes";
  }
  return {ErrorCode::kInvalid, fmt::format("the input is not an exported session: {}", why)};
}

}  // namespace

const size_t kEmptyExportBytes = kSignature.size() + 2 * kFrameBytes + sizeof(Options);

void Encoder::begin(const SessionOptions& options) {
  const Options stored{options.critical_first, options.critical_last,
                       static_cast<uint64_t>(options.ttl.count()),
                       static_cast<uint8_t>(options.evictable)};
  add(std::as_bytes(std::span(kSignature)));
  add_frame(kHeader, options.forkable ? kFormatOfForkable : kFormat, sizeof stored,
            checksum(bytes_of(stored)), {});
  add(bytes_of(stored));
}

void Encoder::announce(uint32_t size, uint64_t block_checksum, bool is_pinned,
                       const std::string& name) {
  add_frame(kBlock, is_pinned ? 1 : 0, size, block_checksum, std::as_bytes(std::span(name)));
}

void Encoder::end() { add_frame(kEnd, 0, 0, 0, {}); }

void Encoder::add_frame(char kind, uint8_t flags, uint32_t size, uint64_t data_checksum,
                        ByteView name) {
  ExportFrame frame{kind, flags, static_cast<uint8_t>(name.size()), 0, size, data_checksum, 0};
  frame.chain = chain_ = chained(chain_, frame, name);
  add(bytes_of(frame));
  add(name);
}

Result<std::optional<Entry>> Decoder::next(ByteView& input) {
  while (part_ != Part::kNothing) {
    const size_t wanted = part_bytes();
    ByteView part = input.first(std::min(input.size(), wanted - begun_.size()));
    input = input.subspan(part.size());
    offset_ += part.size();
    std::shared_ptr<std::vector<std::byte>> copy;
    if (part.size() < wanted) {
      if (part.empty()) break;
      begun_.reserve(wanted);
      begun_.insert(begun_.end(), part.begin(), part.end());
      if (begun_.size() < wanted) break;
      copy = std::make_shared<std::vector<std::byte>>(std::exchange(begun_, {}));
      part = *copy;
    }
    if (auto entry = take(part, std::move(copy)); !entry || *entry) return entry;
  }
  if (input.empty()) return std::optional<Entry>();
  return Error{ErrorCode::kInvalid,
               fmt::format("the export ends after {} bytes, but the input goes on", offset_)};
}

size_t Decoder::part_bytes() const {
  if (part_ == Part::kSignature) return kSignature.size();
  if (part_ == Part::kFrame) return kFrameBytes;
  const auto frame = read_as<ExportFrame>(frame_);
  return part_ == Part::kName ? frame.name_bytes : frame.data_bytes.value();
}

Result<std::optional<Entry>> Decoder::take(ByteView part, std::shared_ptr<void> owner) {
  if (part_ == Part::kSignature) {
    if (text_of(part) != kSignature) return no_export(text_of(part));
    part_ = Part::kFrame;
  } else if (part_ == Part::kFrame) {
    frame_.assign(part.begin(), part.end());
    part_ = Part::kName;
  } else if (part_ == Part::kName) {
    name_ = text_of(part);
    if (const Status sound = check_frame(); !sound) return sound.error();
    part_ = Part::kData;
  } else {
    const auto frame = read_as<ExportFrame>(frame_);
    if (checksum(part) != frame.data_checksum) return damaged();
    part_ = frame.kind == kEnd ? Part::kNothing : Part::kFrame;
    if (frame.kind == kHeader && !take_options(part)) return damaged();
    if (frame.kind == kBlock) {
      ++blocks_;
      return std::optional(Entry{{part, std::move(name_), frame.flags != 0}, std::move(owner)});
    }
  }
  return std::optional<Entry>();
}

Status Decoder::check_frame() {
  const auto frame = read_as<ExportFrame>(frame_);
  chain_ = chained(chain_, frame, std::as_bytes(std::span(name_)));
  if (chain_ != frame.chain) return damaged();
  if (!options_ && frame.kind == kHeader && frame.flags > kFormatOfForkable) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("the export has format {}, which takes a later release", frame.flags)};
  }
  const bool is_header =
      frame.kind == kHeader && frame.flags >= kFormat && frame.data_bytes == sizeof(Options);
  const bool is_block =
      frame.kind == kBlock && frame.flags <= 1 && frame.data_bytes <= kMaxBlockBytes;
  const bool is_end = frame.kind == kEnd && frame.flags == 0 && frame.data_bytes == 0;
  const bool is_expected = options_ ? is_block || is_end : is_header;
  return is_expected && frame.zero == 0 && (is_block || name_.empty()) ? Status(Ok{}) : damaged();
}

Status Decoder::take_options(ByteView data) {
  const auto stored = read_as<Options>(data);
  if (stored.ttl_ms > uint64_t{INT64_MAX} || stored.evictable > 1) return damaged();
  options_ = {stored.critical_first, stored.critical_last,
              std::chrono::milliseconds(stored.ttl_ms.value()), stored.evictable == 1,
              read_as<ExportFrame>(frame_).flags == kFormatOfForkable};
  return Ok{};
}

Status Decoder::check_end() const {
  if (part_ == Part::kNothing) return Ok{};
  if (part_ == Part::kSignature && (begun_.empty() || !kSignature.starts_with(text_of(begun_)))) {
    return no_export(text_of(begun_));
  }
  return Error{
      ErrorCode::kInvalid,
      fmt::format("the export is cut short, after {} bytes and {} whole blocks", offset_, blocks_)};
}

Error Decoder::damaged() const {
  return {ErrorCode::kInvalid,
          fmt::format("the export is damaged, after {} sound blocks and before byte {}", blocks_,
                      offset_)};
}

}  // namespace shardkeep::export_format
