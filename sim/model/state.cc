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
}

bool write(State& state, const Edit& change, CallNumber call) {
  if (change.kind == Kind::kAppend) {
    state.blocks.emplace_back();
    put(state, state.blocks.size() - 1, change, call);
  } else if (change.kind == Kind::kTruncate) {
    if (change.index < state.blocks.size()) state.blocks.resize(change.index);
  } else if (change.index >= state.blocks.size()) {
    return false;
  } else if (change.kind == Kind::kOverwrite) {
    put(state, change.index, change, call);
  } else {
    state.blocks[change.index].pinned = false;
  }
  for (size_t index = 0; index < state.blocks.size(); ++index) {
    BlockState& block = state.blocks[index];
    const bool critical = block.pinned || in_window(state, index);
    if (critical != block.critical) block.brought_back_by = critical ? call : 0;
    block.critical = critical;
  }
  return true;
}

}  // namespace

std::optional<State> apply(const State& state, const Edit& change, CallNumber call) {
  if (state.exists() == (change.kind == Kind::kCreate)) return std::nullopt;
  if (change.kind == Kind::kCreate) return State{call, call, 0, change.window};
  if (change.kind == Kind::kRemove) return State{};
  if (state.owner != change.handle || state.last_write >= call) return std::nullopt;
  State next = state;
  next.last_write = call;
  if (!write(next, change, call)) return std::nullopt;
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
  constexpr std::array kNames{"create", "remove", "append", "overwrite", "truncate", "demote"};
  std::string text = kNames[static_cast<size_t>(change.kind)];
  if (!change.is_write()) return text;
  if (change.kind != Kind::kAppend) text += fmt::format(" {}", change.index);
  if (change.size != 0) text += fmt::format(" {}B", change.size);
  if (change.critical) text += *change.critical ? " critical" : " bulk";
  return text + fmt::format(" by handle {}", change.handle);
}

}  // namespace shardkeep::sim
