// Who may ask what. docs/operating/security.md has the same as a table.
#pragma once

#include <string_view>

#include "wire/message.pb.h"

namespace shardkeep {

// Each may do all that those before it may.
enum class Role : uint8_t { kAnonymous, kTenant, kAdministrator, kNode };

// What a request requires of its caller. A tenant must also own what the request names.
struct Requirement {
  Role role = Role::kNode;
  const std::string* session = nullptr;
  const wire::SlotRef* slot = nullptr;
  const std::string* listed = nullptr;  // The prefix of a listing.
};

Requirement requirement_of(const wire::Request& request);

// Whether a read-only token may ask it (R24). The guard still has to disarm a List, and to check a
// Get that is for a verdict.
bool only_reads(const wire::Request& request);

}  // namespace shardkeep
