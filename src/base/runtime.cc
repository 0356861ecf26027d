#include "base/runtime.h"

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

Executor& inline_executor() {
  static auto* const executor = new InlineExecutor;  // Exit handlers may still use it.
  return *executor;
}

}  // namespace shardkeep
