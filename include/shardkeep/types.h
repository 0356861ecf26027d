// The options and descriptions that the client's calls take and return.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

namespace shardkeep {

inline constexpr size_t kUsualBlockBytes = size_t{2} << 20;
inline constexpr size_t kMaxBlockBytes = size_t{16} << 20;
inline constexpr size_t kMaxNameBytes = 255;  // Of a session's name, and of a block's.
inline constexpr uint32_t kMaxBlocks = uint32_t{1} << 22;

// How long a call may take. Left empty, the client's own timeout applies.
using Timeout = std::optional<std::chrono::milliseconds>;

struct CreateOptions {
  // The moving critical window: the first and the newest blocks are critical without being told.
  // A block is demoted when it leaves the window, and promoted when a truncation brings it back.
  uint32_t critical_first = 0;
  uint32_t critical_last = 0;
  // The session is deleted once nobody has written to it or resumed it for this long. Never early,
  // but possibly late. Zero keeps it for ever.
  std::chrono::milliseconds ttl{0};
  Timeout timeout;
};

struct OpenOptions {
  // Opens a session even if the end of its log is unknown, at the latest state that any surviving
  // node remembers. Acknowledged writes may be missing from it.
  bool salvage = false;
  Timeout timeout;
};

struct RemoveOptions {
  // Deletes without fencing the owner first, for a session whose nodes are gone.
  bool force = false;
  Timeout timeout;
};

struct WriteOptions {
  // True keeps the block critical until it is demoted. Left empty, an append is bulk and an
  // overwrite keeps the block's class. Inside the window a write is critical in any case.
  std::optional<bool> critical;
  // Unique within the session. Left empty, an overwrite keeps the block's name.
  std::string name;
  Timeout timeout;
  // Continues a pipeline, which began with the last write that did not say so. It fails if an
  // earlier write of the pipeline fails, even one whose callback has run already.
  bool pipelined = false;
};

// For the writes that carry no data: `truncate` and `demote`.
struct EditOptions {
  Timeout timeout;
  bool pipelined = false;  // As in WriteOptions.
};

struct BlockInfo {
  uint32_t index = 0;
  uint32_t size = 0;
  bool critical = false;
  std::string name;
};

struct Block {
  BlockInfo info;
  // Verified bytes: in the caller's memory if it gave some, else in memory that `owner` keeps.
  std::span<std::byte> data;
  std::shared_ptr<void> owner;
  bool lost = false;  // Only from a stream with `skip_lost`. There is no data then.
};

enum class Blocks : uint8_t { kCritical, kBulk, kAll };

struct StreamOptions {
  bool skip_lost = false;
  // Where to put each block: at least `size` bytes, valid until the block has been handed out or
  // the stream is destroyed. Runs on the client's thread, ahead of `next`, and again if the block
  // is overwritten meanwhile. Left empty, the library provides memory.
  std::function<std::span<std::byte>(const BlockInfo&)> place;
  size_t read_ahead_bytes = size_t{64} << 20;
  Timeout timeout;  // For each block.
};

}  // namespace shardkeep
