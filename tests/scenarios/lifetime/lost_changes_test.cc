// A change is lost on its way to several gateways in turn, which then all answer pings again.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

class LostChanges : public testing::Test {
 protected:
  // The client hears nothing until it has asked that many gateways. Those requests vanish.
  Future<ScriptedSession> create_after_losing(size_t attempts) {
    const GatePtr lost = s.hold(requests(Request::kCreate));
    Future<ScriptedSession> created = ScriptedSession::create(client, kName);
    EXPECT_TRUE(s.until_held(lost));
    const GatePtr silence = s.hold(to(client.host()));
    EXPECT_TRUE(s.world().run_until([&] { return lost->held().size() >= attempts; }));
    EXPECT_EQ(lost->held().size(), attempts);
    lost->drop();
    return created;
  }

  void SetUp() override { ASSERT_TRUE(ScriptedSession::create(client, "earlier").ok()); }

  Scenario s;
  Client& client = s.client("a");
};

TEST_F(LostChanges, AreSentAgainInTimeAfterThreeGatewaysWereSilent) {
  EXPECT_EQ(create_after_losing(3).outcome(), "ok");
}

TEST_F(LostChanges, ControlAreSentAgainInTimeAfterOneGatewayWasSilent) {
  EXPECT_EQ(create_after_losing(1).outcome(), "ok");
}

// They may be waiting for a slow etcd. The second is asked after 15 s, and the third after 45 s.
TEST_F(LostChanges, ControlGatewaysThatNeverFallSilentGetEverMoreTime) {
  const GatePtr late = s.hold(requests(Request::kCreate));
  client.create(kName, {}, 1min, [](const auto&) {});
  s.wait(40s);
  EXPECT_EQ(late->held().size(), 2);
  s.wait(10s);
  EXPECT_EQ(late->held().size(), 3);
  s.wait(kScriptTimeout);
}

}  // namespace
}  // namespace shardkeep::sim
