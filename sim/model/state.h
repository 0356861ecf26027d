// The sequential specification of a session: how it would behave on one machine that never fails.
// It shares no code with the system, so that the two cannot share a bug.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace shardkeep::sim {

// Calls on one session are numbered from 1 as they begin. A handle is identified by the number of
// the call that made it, and a block's bytes by the number of the call that wrote them.
using CallNumber = uint32_t;

struct BlockState {
  CallNumber bytes = 0;
  uint32_t size = 0;
  std::string name;
  bool pinned = false;
  bool critical = false;  // Whether it is pinned or in the window.
  // The truncation that has made it critical, if it has not been written since. It may lack a
  // critical block's parity until that truncation's handle has said otherwise.
  CallNumber brought_back_by = 0;
  // A forkable session wrote it. So it has a critical block's parity, whatever its class.
  bool may_be_shared = false;

  bool operator==(const BlockState&) const = default;
};

struct CriticalWindow {
  uint32_t first = 0;
  uint32_t last = 0;

  bool operator==(const CriticalWindow&) const = default;
};

struct State {
  CallNumber created_by = 0;  // Zero while there is no such session.
  CallNumber owner = 0;
  CallNumber last_write = 0;  // By this owner.
  CriticalWindow window;
  std::vector<BlockState> blocks;
  bool forkable = false;

  bool exists() const { return created_by != 0; }
  bool operator==(const State&) const = default;
};

struct Edit {
  enum class Kind : uint8_t {
    kCreate,
    kRemove,
    kAppend,
    kOverwrite,
    kTruncate,
    kDemote,
    kCommit,
    kRewind
  };

  Kind kind = Kind::kAppend;
  CallNumber handle = 0;
  uint32_t index = 0;  // The new length, for a truncation.
  uint32_t size = 0;
  std::string name;
  std::optional<bool> critical;
  CriticalWindow window;         // For a creation.
  bool pipelined = false;        // It continues the pipeline of the write before it.
  std::vector<Edit> parts = {};  // Of a commit: its truncation, its overwrites and its appends.
  bool forkable = false;         // For a creation.
  std::vector<BlockState> blocks = {};  // Of the snapshot, for a rewind or a creation that forks.

  // A commit's parts take the numbers up to that of its call, so each block has bytes of its own.
  std::span<const Edit> steps() const {
    return kind == Kind::kCommit ? std::span(parts) : std::span(this, 1);
  }
  CallNumber number_of(size_t step, CallNumber call) const {
    return call - (steps().size() - 1 - step);
  }
  bool has_block() const { return kind == Kind::kAppend || kind == Kind::kOverwrite; }
  bool is_write() const { return kind != Kind::kCreate && kind != Kind::kRemove; }
};

// Returns the state after the change, or nothing if the change is impossible in that state.
std::optional<State> apply(const State& state, const Edit& change, CallNumber call);

std::string describe(const State& state);
std::string describe(const Edit& change);

}  // namespace shardkeep::sim
