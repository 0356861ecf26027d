// All nodes fail just after a create, and an old copy of etcd's folder is then put back.
#include "core/store/storage.h"
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/rollback.h"

namespace shardkeep::sim {
namespace {

// How many nodes still have the session, which is their only change since the snapshot.
size_t keepers_after_a_rollback(bool are_told) {
  Scenario s({.racks = 14});
  const Revision backup = s.etcd().keys().revision();
  const GatePtr hints = are_told ? nullptr : s.hold(requests(Request::kManifestChanged));
  EXPECT_TRUE(s.create("a").append("later", kCritical).ok());
  s.client("a").crash();
  for (Node& node : s.nodes()) node.crash();
  const Revision seen = s.etcd().keys().revision();
  s.etcd().roll_back_to(backup);
  while (s.etcd().keys().revision() <= seen) s.etcd().commit({.writes = {{"another's", "key"}}});
  start_all_that_are_down(s);
  s.wait(5min);
  return std::ranges::count_if(
      s.nodes(), [](Node& node) { return node.server().store().sessions().contains(kName); });
}

TEST(CopiedFolderOfEtcd, FreesNoSessionThatTheNodesHaveNotHeardOf) {
  KNOWN_BUG("L1130", "keepers_after_a_rollback");
  EXPECT_EQ(keepers_after_a_rollback(false), 14);
}

TEST(CopiedFolderOfEtcd, ControlFreesNoSessionThatTheNodesHaveHeardOf) {
  EXPECT_EQ(keepers_after_a_rollback(true), 14);
}

}  // namespace
}  // namespace shardkeep::sim
