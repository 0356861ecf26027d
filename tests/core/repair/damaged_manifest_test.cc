// A manifest that cannot be parsed harms only its own session.
#include "core/repair/steward/safety.h"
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
  // Nothing would repair "b" between the reboots that readiness lets go on.
  EXPECT_FALSE(emptied.is_caught_up());
  EXPECT_THAT(emptied.server().waiting_for(), testing::HasSubstr("damaged in etcd"));
  const wire::RepairReport report = status();
  EXPECT_TRUE(has_an_alarm());
  ASSERT_EQ(report.troubles_size(), 1);
  EXPECT_EQ(report.troubles(0).session(), "b");
  EXPECT_THAT(report.troubles(0).why(), testing::HasSubstr("damaged in etcd"));

  cluster().etcd().commit({.writes = {{good.key, good.value}}});
  EXPECT_TRUE(within(1min, [&] { return all_are_whole() && !has_an_alarm(); }));
  expect_intact("b");
  EXPECT_TRUE(within(1min, [&] { return emptied.is_caught_up(); }));
}

TEST_P(DamagedManifest, ForbidsStopsUntilItsKeyIsDeleted) {
  start({.racks = 14});
  leave("b", 1, 1);
  run_for(5s);
  const std::string key = entry_of("b").key;
  Node& holder = *holders("b")[0];
  cluster().etcd().commit({.writes = {{key, GetParam()}}});
  for (Node& node : cluster().nodes()) node.crash();
  for (Node& node : cluster().nodes()) node.start();
  const auto may_stop = [&] {
    wire::Request request;
    request.mutable_ok_to_stop()->set_name(holder.name());
    const wire::Reply reply = ask(holder, request);
    return reply.has_safety() && repair::is_safe(reply.safety());
  };
  EXPECT_FALSE(within(1min, may_stop));

  cluster().etcd().commit({.writes = {{key, std::nullopt}}});
  EXPECT_TRUE(within(1min, may_stop));
  EXPECT_TRUE(within(1h, [&] { return fragment_bytes() == 0 && !has_an_alarm(); }));
}

INSTANTIATE_TEST_SUITE_P(InEtcd, DamagedManifest, testing::Values("\x0a\x01\xff", "\xff"),
                         [](const auto& info) { return info.index == 0 ? "Inside" : "Envelope"; });

}  // namespace
}  // namespace shardkeep::sim
