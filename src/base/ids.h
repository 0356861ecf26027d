// Ids are random, never zero, and each has a type of its own.
#pragma once

#include <compare>
#include <cstdint>
#include <string>

namespace shardkeep {

enum class NodeId : uint64_t {};       // Kept on the node's disk.
enum class Incarnation : uint64_t {};  // One unbroken life of a node's memory.
enum class SessionId : uint64_t {};    // Tells a session from an earlier one of the same name.
enum class ExtentId : uint64_t {};
enum class HandleId : uint64_t {};  // One owner's tenure of a session.

// A counter in the high half and a random number in the low half, so it compares as a number.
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
