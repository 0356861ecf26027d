// A restore first brings its handle up to date, and that had a timeout of its own.
#include "core/session/restore.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

// The nodes answer the reader only after 3 s of its 4, and then still send no fragments.
class SlowRestore : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(s.create("a").append("a0").ok());
    const ScriptedSession& reader = opened.emplace(*s.open("reader"));
    const Match from_reader = from(reader.client().host());
    no_fragments = s.hold(from_reader & requests(Request::kGet));
    const GatePtr outage = s.hold(from_reader & ~requests(Request::kGet));
    std::make_shared<Restore>(buffer, RestoreOptions{})
        ->start(reader.handle(), reader.client().context().runtime.clock, 4s, restored.callback());
    s.wait(3s);
  }

  Scenario s;
  std::array<std::byte, 2> buffer{};
  std::optional<ScriptedSession> opened;
  GatePtr no_fragments;
  Future<size_t> restored{s.world()};
};

TEST_F(SlowRestore, EndsByItsTimeout) {
  s.wait(1100ms);
  EXPECT_TRUE(restored.is_ready());
  EXPECT_EQ(restored.outcome(), "unavailable");
}

TEST_F(SlowRestore, ControlSucceedsIfTheFragmentsComeInTime) {
  s.wait(800ms);
  no_fragments.reset();
  EXPECT_EQ(restored.outcome(), "ok");
}

}  // namespace
}  // namespace shardkeep::sim
