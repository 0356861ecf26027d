// The names that a tenant's token reaches, and listings that keep to them.
#pragma once

#include <string>
#include <vector>

#include "io/crypto/token.h"
#include "wire/transport.h"

namespace shardkeep {

class Reach {
 public:
  Reach() = default;
  explicit Reach(const Claims& claims);

  // A draft is within reach if the name that it is to get is.
  bool has(std::string_view session) const;
  // Hands the node a listing, a search or a sum, and answers as if the other names did not exist.
  // The node must outlive its answer.
  void list(Service& node, const wire::Request& request, Responder respond) const;

 private:
  std::vector<std::string> prefixes_;  // With the tenant's. Sorted, and none starts with another.
};

}  // namespace shardkeep
