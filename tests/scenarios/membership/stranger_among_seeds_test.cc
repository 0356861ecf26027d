// One seed's address has passed to another cluster, and the client's own nodes are all down.
#include "tests/scenarios/stranger.h"

namespace shardkeep::sim {
namespace {

TEST(SeedsWithTheId, LeadToNoOtherClusterWhileTheirOwnIsDown) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("a0").ok());
  std::vector<Address> seeds{s.nodes()[0].host().address, s.nodes()[1].host().address};
  for (Node& node : s.nodes()) node.crash();
  seeds.push_back(add_stranger(s, "a").host().address);
  for (const char* rack : {"b", "c"}) add_stranger(s, rack);
  s.wait(10s);
  Client client(s.world(), "b", seeds, Limits());
  client.context().catalog_client.insist_on_cluster({s.id()});
  EXPECT_EQ(ScriptedSession::resume(client, kName).outcome(), "unavailable");
}

}  // namespace
}  // namespace shardkeep::sim
