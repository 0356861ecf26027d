// A manifest that cannot be parsed harms only its own session.
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

// The parameter is the value in etcd: a sound envelope with a damaged manifest, or a damaged one.
class DamagedManifest : public RepairTest, public testing::WithParamInterface<std::string> {
 protected:
  KvEntry entry_of(const std::string& session) {
    const KeySpace& keys = cluster().etcd().keys();
    const auto entries = keys.range({"shardkeep/", "shardkeep0"}, keys.revision()).entries;
    return *std::ranges::find_if(
        entries, [&](const KvEntry& entry) { return entry.key.ends_with("/sessions/" + session); });
  }
  bool has_an_alarm() {
    return std::ranges::any_of(cluster().nodes(),
                               [](Node& node) { return !node.server().report().alarms().empty(); });
  }
};

TEST_P(DamagedManifest, IsReportedWhileOtherSessionsAreRepairedAndComesBackOnceItIsMended) {
  start({.racks = 14});
  for (const char* session : {"a", "b", "c"}) leave(session, 1, 1);
  run_for(5s);
  const KvEntry good = entry_of("b");
  cluster().etcd().commit({.writes = {{good.key, GetParam()}}});
  for (Node& node : cluster().nodes()) node.crash();
  Node& emptied = *holders("a")[0];
  emptied.wipe();
  for (Node& node : cluster().nodes()) node.start();

  run_for(1min);
  EXPECT_TRUE(is_whole("a") && is_whole("c"));
  EXPECT_TRUE(emptied.is_caught_up()) << emptied.server().waiting_for();
  const wire::RepairReport report = status();
  EXPECT_TRUE(has_an_alarm());
  ASSERT_EQ(report.troubles_size(), 1);
  EXPECT_EQ(report.troubles(0).session(), "b");
  EXPECT_THAT(report.troubles(0).why(), testing::HasSubstr("damaged in etcd"));

  cluster().etcd().commit({.writes = {{good.key, good.value}}});
  EXPECT_TRUE(within(1min, [&] { return all_are_whole() && !has_an_alarm(); }));
  expect_intact("b");
}

INSTANTIATE_TEST_SUITE_P(InEtcd, DamagedManifest, testing::Values("\x0a\x01\xff", "\xff"),
                         [](const auto& info) { return info.index == 0 ? "Inside" : "Envelope"; });

}  // namespace
}  // namespace shardkeep::sim
