// The identifiers of the protocol. Each is random and never zero, and has its own type so that the
// compiler rejects one kind in place of another.
#pragma once

#include <compare>
#include <cstdint>
#include <string>

namespace shardkeep {

enum class ClusterId : uint64_t {};    // Drawn by `shardkeep found`.
enum class NodeId : uint64_t {};       // Stored on the node's disk.
enum class Incarnation : uint64_t {};  // Changes whenever a node may have lost memory.
enum class SessionId : uint64_t {};    // Distinguishes sessions that had the same name.
enum class ExtentId : uint64_t {};
enum class HandleId : uint64_t {};  // Identifies one owner of a session.

// A Paxos ballot. The high half is a counter and the low half is random, so ballots compare as
// plain numbers.
enum class Ballot : uint64_t {};

template <typename Id>
constexpr uint64_t raw(Id id) {
  return static_cast<uint64_t>(id);
}

// Names a record within its extent. A number is used again only under a higher ballot (R1).
struct RecordId {
  uint32_t number = 0;
  Ballot ballot{};
  auto operator<=>(const RecordId&) const = default;
};

using Address = std::string;  // "host:port"

}  // namespace shardkeep
