// Where a session's name has its manifest or its link, its tombstone and its forks in the catalog.
#pragma once

#include <string>
#include <string_view>

#include "core/catalog/catalog.h"

namespace shardkeep {

inline constexpr std::string_view kManifestKeyPrefix = "sessions/";
inline constexpr std::string_view kTombstoneKeyPrefix = "graves/";
inline constexpr std::string_view kForkKeyPrefix = "forks/";

std::string key_of(std::string_view name);

// A deletion writes the tombstone of its name, so that a delayed creation can tell that it is late.
// Names share tombstones, which bounds the number of keys, but occasionally makes an unrelated
// creation retry.
std::string tombstone_of(std::string_view name);

// The value names a session that has expired, until the next deletion that shares the tombstone.
KvWrite burial_of(std::string_view name, std::optional<uint64_t> expired_id);
// That session's id, if it had this name. It is 0 if release 0.3.0 wrote the tombstone.
std::optional<uint64_t> expired_id_in(const Catalog::Item& tombstone, std::string_view name);

// The value that leads from a name to the published draft that has it (R20).
std::string link_to(std::string_view name, uint64_t session_id);
// That draft's id, or 0 if the value is no link.
uint64_t linked_id(const Catalog::Item& item);

// A drop writes this tombstone, or that of the session's stored name, so that a late fork fails
// (F3).
std::string tombstone_of(std::string_view session, uint64_t snapshot);

// The prefixes of the keys by which forks refer to a session, and to one of its snapshots (F3). The
// keys are in the order of the snapshots' ids.
std::string forks_of(std::string_view session);
std::string forks_of(std::string_view session, uint64_t snapshot);
std::string after_forks_of(std::string_view session, uint64_t snapshot);
// A fork's key. It is empty for any other session.
std::string reference_of(const wire::Manifest& manifest);
struct ForkKey {
  uint64_t snapshot = 0;
  std::string name;
};
ForkKey fork_in(std::string_view key, std::string_view parent);

// For a write beside the key that a Catalog::Change is for.
KvWrite write_of(std::string key, std::string value);

}  // namespace shardkeep
