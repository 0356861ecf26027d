#include "sim/model/state.h"

#include <fmt/core.h>

#include <array>

namespace shardkeep::sim {
namespace {

using Kind = Edit::Kind;

bool in_window(const State& state, size_t index) {
  return index < state.window.first || index + state.window.last >= state.blocks.size();
}

void put(State& state, size_t index, const Edit& change, CallNumber call) {
  BlockState& block = state.blocks[index];
  block.bytes = call;
  block.size = change.size;
  if (!change.name.empty()) block.name = change.name;
  block.pinned = change.critical.value_or(block.pinned);
  block.critical = block.pinned || in_window(state, index);
  block.brought_back_by = 0;
  block.may_be_shared = state.forkable;
}

// Pins come with the blocks, and the window is the session's own.
State with_blocks(State state, const std::vector<BlockState>& blocks) {
  state.blocks = blocks;
  for (size_t index = 0; index < blocks.size(); ++index) {
    state.blocks[index].critical = blocks[index].pinned || in_window(state, index);
    state.blocks[index].brought_back_by = 0;
  }
  return state;
}

bool write(State& state, const Edit& change, CallNumber bytes, CallNumber call) {
  if (change.kind == Kind::kAppend) {
    state.blocks.emplace_back();
    put(state, state.blocks.size() - 1, change, bytes);
  } else if (change.kind == Kind::kTruncate) {
    if (change.index < state.blocks.size()) state.blocks.resize(change.index);
  } else if (change.index >= state.blocks.size()) {
    return false;
  } else if (change.kind == Kind::kOverwrite) {
    put(state, change.index, change, bytes);
  } else {
    state.blocks[change.index].pinned = false;
  }
  for (size_t index = 0; index < state.blocks.size(); ++index) {
    BlockState& block = state.blocks[index];
    const bool critical = block.pinned || in_window(state, index);
    if (critical != block.critical)
      block.brought_back_by = critical && !block.may_be_shared ? call : 0;
    block.critical = critical;
  }
  return true;
}

}  // namespace

std::optional<State> apply(const State& state, const Edit& change, CallNumber call) {
  if (state.exists() == (change.kind == Kind::kCreate)) return std::nullopt;
  if (change.kind == Kind::kCreate)
    return with_blocks({call, call, 0, change.window, {}, change.forkable}, change.blocks);
  if (change.kind == Kind::kRemove) return State{};
  if (state.owner != change.handle || state.last_write >= call) return std::nullopt;
  State next = state;
  next.last_write = call;
  if (change.kind == Kind::kRewind) return with_blocks(std::move(next), change.blocks);
  for (size_t step = 0; step < change.steps().size(); ++step) {
    if (!write(next, change.steps()[step], change.number_of(step, call), call)) return std::nullopt;
  }
  return next;
}

std::string describe(const State& state) {
  if (!state.exists()) return "absent";
  std::string text = fmt::format("owned by {}:", state.owner);
  for (const BlockState& block : state.blocks) {
    text += fmt::format(" {}{}({}B)", block.bytes, block.critical ? "!" : "", block.size);
  }
  return text;
}

std::string describe(const Edit& change) {
  constexpr std::array kNames{"create",   "remove", "append", "overwrite",
                              "truncate", "demote", "commit", "rewind"};
  std::string text = kNames[static_cast<size_t>(change.kind)];
  if (!change.is_write()) return text;
  for (const Edit& part : change.parts) text += fmt::format(" [{}]", describe(part));
  for (const BlockState& block : change.blocks) text += fmt::format(" {}", block.bytes);
  if (change.kind > Kind::kAppend && change.kind < Kind::kCommit)
    text += fmt::format(" {}", change.index);
  if (change.size != 0) text += fmt::format(" {}B", change.size);
  if (change.critical) text += *change.critical ? " critical" : " bulk";
  return change.handle == 0 ? text : text + fmt::format(" by handle {}", change.handle);
}

}  // namespace shardkeep::sim
