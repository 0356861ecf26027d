// What the tests of following share.
#pragma once

#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {

using Awaited = Future<std::optional<Changes>>;

inline void lift(GatePtr& gate) {
  gate->release();
  gate = nullptr;
}

class Following : public testing::Test {
 protected:
  explicit Following(Shape shape = {}) : s(std::move(shape)) {}

  static ScriptedSession with_two_blocks(ScriptedSession session) {
    EXPECT_TRUE(session.append("a", kCritical).ok());
    EXPECT_TRUE(session.append("b").ok());
    return session;
  }
  // It has been waiting for a while.
  Awaited waiting(Duration timeout = 1h) {
    const Awaited awaited = reader.await_changes(timeout);
    s.wait(100ms);
    EXPECT_FALSE(awaited.is_ready());
    return awaited;
  }
  bool ends_within(const Awaited& awaited, Duration span) {
    s.wait(span);
    return awaited.is_ready();
  }
  uint64_t count_of(const char* counter, const char* host = "reader") {
    const auto& values = s.client(host).context().runtime.counters.values();
    const auto found = values.find(counter);
    return found == values.end() ? 0 : found->second;
  }

  Scenario s;
  ScriptedSession owner = with_two_blocks(s.create("owner"));
  ScriptedSession reader = *s.open("reader");
};

}  // namespace shardkeep::sim
