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
  const std::string* session = nullptr;  // A name, or the prefix of a listing.
  const wire::SlotRef* slot = nullptr;
};

Requirement requirement_of(const wire::Request& request);

}  // namespace shardkeep
