#include "base/runtime.h"

#include <bit>

namespace shardkeep {
namespace {

class InlineExecutor final : public Executor {
 public:
  Pending run(size_t /*bytes*/, std::function<void()> work,
              std::function<void()> /*done*/) override {
    work();
    return nullptr;
  }
};

}  // namespace

void Counters::add(std::string_view name, uint64_t amount) {
  Shortcut& known = shortcuts_[std::bit_cast<uintptr_t>(name.data()) % shortcuts_.size()];
  if (known.name.data() != name.data() || known.name.size() != name.size())
    known = {name, &values_[name]};
  *known.value += amount;
}

Executor& inline_executor() {
  static auto* const executor = new InlineExecutor;  // Exit handlers may still use it.
  return *executor;
}

}  // namespace shardkeep
