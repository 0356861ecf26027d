// One seed's address has passed to another cluster, and the client's own nodes are all down.
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/stranger.h"

namespace shardkeep::sim {
namespace {

std::string resume_through_a_stranger(bool has_the_id) {
  Scenario s;
  EXPECT_TRUE(s.create("a").append("a0").ok());
  std::vector<Address> seeds{s.nodes()[0].host().address, s.nodes()[1].host().address};
  for (Node& node : s.nodes()) node.crash();
  seeds.push_back(add_stranger(s, "a").host().address);
  for (const char* rack : {"b", "c"}) add_stranger(s, rack);
  s.wait(10s);
  Client client(s.world(), "b", seeds, Limits());
  if (has_the_id) client.context().catalog_client.insist_on_cluster({s.id()});
  return ScriptedSession::resume(client, kName).outcome();
}

TEST(BareSeeds, LeadToNoOtherClusterWhileTheirOwnIsDown) {
  KNOWN_BUG("W1223", "not_found");
  EXPECT_EQ(resume_through_a_stranger(false), "unavailable");
}

TEST(BareSeeds, ControlWithTheClustersId) {
  EXPECT_EQ(resume_through_a_stranger(true), "unavailable");
}

}  // namespace
}  // namespace shardkeep::sim
