// A list of callbacks for an event that recurs.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/runtime.h"

namespace shardkeep {

// Callbacks run in the order in which they subscribed. They may subscribe and unsubscribe.
template <typename... Args>
class Subscribers {
 public:
  using Function = std::function<void(Args...)>;

  [[nodiscard]] Pending add(Function function) {
    functions_->emplace(++added_, std::move(function));
    return on_destruction([functions = functions_, number = added_] { functions->erase(number); });
  }

  void notify(Args... args) const {
    for (auto it = functions_->begin(); it != functions_->end();) {
      const auto [number, function] = *it;
      function(args...);
      it = functions_->upper_bound(number);
    }
  }

 private:
  using Functions = std::map<uint64_t, Function>;
  std::shared_ptr<Functions> functions_ = std::make_shared<Functions>();
  uint64_t added_ = 0;
};

}  // namespace shardkeep
