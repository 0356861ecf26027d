// A store over heap memory, and ways to fill it and to read all of it back.
#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <set>
#include <string>
#include <vector>

#include "coding/checksum.h"
#include "core/store/store.h"
#include "sim/world/world.h"
#include "wire/extent.h"

namespace shardkeep {

using Contents = std::set<std::string>;

inline constexpr HoldingKey kKey{ExtentId{11}, 3};
inline constexpr HoldingKey kOtherKey{ExtentId{11}, 4};

inline ArenaOwner test_owner() { return {NodeId{7}, "test"}; }

inline RecordId record(uint32_t number) { return {number, Ballot{5}}; }

inline wire::StoredHolding state_of(const std::string& session) {
  wire::StoredHolding state;
  state.set_session(session);
  state.set_session_id(1);
  return state;
}

inline wire::Vote promise_of(uint64_t ballot) {
  wire::Vote vote;
  vote.set_promised(ballot);
  return vote;
}

inline wire::RecordHeader header_of(uint32_t number, size_t fragment_size) {
  wire::RecordHeader header;
  header.set_number(number);
  header.set_ballot(raw(record(number).ballot));
  header.mutable_block()->set_index(number);
  header.mutable_block()->set_size(std::min<size_t>(8 * fragment_size, 16 * kMiB));
  header.mutable_block()->set_checksum(~uint64_t{number});
  return header;
}

inline void fill(ByteSpan bytes, uint32_t number) {
  for (size_t i = 0; i < bytes.size(); ++i) bytes[i] = std::byte((number * 131 + i * 7) % 251);
}

inline bool is_filled(ByteView bytes, uint32_t number) {
  std::vector<std::byte> expected(bytes.size());
  fill(expected, number);
  return std::ranges::equal(bytes, expected);
}

// The way a transport does it: into a receive buffer.
inline bool put(Store& store, HoldingKey key, uint32_t number, size_t size,
                Purpose purpose = Purpose::kNewData) {
  const Bytes bytes = store.receive_buffer(size, purpose);
  if (bytes.size() != size) return false;
  fill(bytes.span, number);
  const uint64_t sum =
      fragment_checksum(key.extent, static_cast<int>(key.slot), record(number), bytes.span);
  return store.put(key, header_of(number, size), bytes, sum, purpose);
}

// One line for each holding, header and fragment. Fragments are read as they lie, unchecked.
inline Contents contents_of(Store& store) {
  Contents lines;
  for (const auto& [key, holding] : store.holdings()) {
    const std::string name = fmt::format("{}/{}", raw(key.extent), key.slot);
    lines.insert(fmt::format("holding {} {}", name, holding.state.parse().ShortDebugString()));
    for (const auto& [id, held] : decltype(holding.records)(holding.records)) {
      lines.insert(fmt::format("header {} {}", name, store.header(key, id)->ShortDebugString()));
      if (const auto bytes = store.fragment(key, id)) {
        lines.insert(fmt::format("fragment {} {} {} {:x}", name, id.number, bytes->size(),
                                 checksum(bytes->span)));
      }
    }
  }
  return lines;
}

struct StoreRig {
  explicit StoreRig(size_t bytes) : memory(bytes) { restart(); }

  // With a copy of the witness, so that the rig's own store is not disturbed.
  Result<std::unique_ptr<Store>> open(ByteSpan span, const ArenaOwner& owner = test_owner()) {
    return open(span, other_witness = witness, owner);
  }
  Result<std::unique_ptr<Store>> open(ByteSpan span, Witness& its_witness,
                                      const ArenaOwner& owner = test_owner()) {
    return Store::open(process.runtime(), span, its_witness, owner, 0.05);
  }
  bool would_keep_its_votes(std::vector<std::byte> arena) {
    return open(arena) && other_witness.incarnation() == witness.incarnation();
  }
  void restart() { store = *open(memory, witness); }
  uint64_t used_bytes() const {
    return store->memory_use().fragment_bytes() + store->memory_use().header_bytes();
  }

  sim::World world;
  sim::Process& process = world.spawn("node");
  std::vector<std::byte> memory;
  Witness witness;
  Witness other_witness;
  std::unique_ptr<Store> store;
};

}  // namespace shardkeep
