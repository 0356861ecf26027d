#include "core/session/log/keep_alive.h"

#include "core/paxos/ttl.h"
#include "core/session/log/log_end.h"

namespace shardkeep {
namespace {

class KeepAlive : public Operation {
 public:
  KeepAlive(Context& context, const Log& log, Touches touches)
      : context_(context), log_(log), touches_(touches) {
    wait(touches.first_after.value_or(period()));
  }

 private:
  Duration period() const {
    uint64_t ms = touches_.longest_period / 1ms;
    for (const uint64_t ttl : {ttl_of(log_.manifest(), log_.mark()).ms(), touches_.coming_ttl_ms}) {
      if (ttl != 0) ms = std::clamp<uint64_t>(ttl / 3, 10, ms);
    }
    return std::chrono::milliseconds(ms);
  }

  void wait(Duration delay) {
    timer_ = context_.runtime.clock.after(delay, [this] {
      if (!touch_) touch();
      wait(period());
    });
  }

  void touch() {
    touch_ = find_log_end(context_, log_.view(), log_end::Touch{}, [this](const auto& end) {
      const Pending finished = std::move(touch_);
      if (end.is(ErrorCode::kNotFound)) timer_ = nullptr;
    });
  }

  Context& context_;
  const Log& log_;
  const Touches touches_;
  Pending timer_;
  Pending touch_;
};

}  // namespace

Pending keep_alive(Context& context, const Log& log, Touches touches) {
  return std::make_unique<KeepAlive>(context, log, touches);
}

}  // namespace shardkeep
