// Who may ask what. docs/security.md has the same as a table.
#pragma once

#include <string_view>

#include "wire/message.pb.h"

namespace shardkeep {

// Each may do all that those before it may.
enum class Rank : uint8_t { kStranger, kTenant, kAdministrator, kNode };

// What a request takes. A tenant must also own what it names.
struct Demand {
  Rank rank = Rank::kNode;
  const std::string* session = nullptr;  // A name, or the prefix of a listing.
  const wire::SlotRef* slot = nullptr;
};

Demand demand_of(const wire::Request& request);

}  // namespace shardkeep
