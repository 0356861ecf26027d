// What a listener needs to know of authentication.
#pragma once

#include <functional>
#include <memory>

#include "wire/transport.h"

namespace shardkeep {

// The service as one connection sees it.
class Visit : public Service {
 public:
  // Strangers may send little, and not for long.
  virtual bool is_stranger() = 0;
};

class Door {
 public:
  virtual ~Door() = default;
  // `is_node` says whether the caller has shown a node's certificate.
  virtual std::unique_ptr<Visit> admit(std::function<bool()> is_node) = 0;
};

}  // namespace shardkeep
