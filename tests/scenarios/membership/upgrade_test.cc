// Nodes start in a cluster that another wire version has run (R15). tests/cli/upgrade has the real
// programs of earlier releases.
#include "core/catalog/epoch_record.h"
#include "tests/scenarios/rollback.h"
#include "wire/cluster_id.h"
#include "wire/version.h"

namespace shardkeep::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

// What the transport makes of a node of another version.
struct OtherProgram : Service {
  Bytes receive_buffer_for(const Request&, size_t) override { return {}; }
  void handle(const Request&, Bytes, Responder respond) override {
    wire::Reply reply = reply_of(wire::Reply::UNREACHABLE);
    reply.set_is_of_another_version(true);
    respond(reply, {});
  }
};

class Upgrading : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
    s.client("a").crash();
    for (Node& node : s.nodes()) node.crash();
    s.wait(5s);
    store_id(text_of(s.id()));
  }

  void store_id(const std::string& value) { s.etcd().commit({.writes = {{key, value}}}); }
  KvPage stored_id() { return s.etcd().keys().range({key}, s.etcd().keys().revision()); }

  // The first so many machines run the earlier release, and all others this one.
  void start_beside(size_t earlier) {
    for (size_t i = 0; i < s.nodes().size(); ++i) {
      if (i >= earlier) {
        s.nodes()[i].start();
        continue;
      }
      others.push_back(&s.world().spawn(s.nodes()[i].host().name));
      others.back()->listen(other_program);
    }
    s.wait(1min);
  }

  void finish_the_upgrade() {
    for (Process* other : others) other->kill();
    start_all_that_are_down(s);
    s.wait(1min);
  }

  // The keys that have changed since then, but for the one that a proven read writes.
  std::vector<std::string> changed_after(Revision revision) {
    const KeySpace& keys = s.etcd().keys();
    std::vector<std::string> changed;
    for (const KvEntry& entry : keys.range({"shardkeep/", "shardkeep0"}, keys.revision()).entries) {
      if (entry.revision > revision && !entry.key.ends_with(Catalog::kProofKey))
        changed.push_back(entry.key);
    }
    return changed;
  }

  void expect_an_upgraded_cluster() {
    EXPECT_EQ(wire_version_in(stored_id()), kWireVersion);
    EXPECT_THAT(last().server().report().alarms(), IsEmpty());
    ScriptedSession resumed = *s.resume("b");
    EXPECT_THAT(resumed.blocks(), ElementsAre("a0"));
    EXPECT_EQ(resumed.handle().log().manifest().recoveries(), 0);
    EXPECT_TRUE(resumed.append("b0").ok());
  }

  Node& last() { return s.nodes().back(); }

  OtherProgram other_program;
  Scenario s;
  const std::string key = id_key(NodeIdentity().cluster);
  std::vector<Process*> others;
};

TEST_F(Upgrading, OfAllNodesRaisesTheClustersVersion) {
  start_beside(0);
  expect_an_upgraded_cluster();
}

TEST_F(Upgrading, IsNotHeldUpByDeadMachines) {
  for (size_t i = 0; i < 3; ++i) s.nodes()[i].power_off();
  for (size_t i = 3; i < s.nodes().size(); ++i) s.nodes()[i].start();
  s.wait(30s);
  expect_an_upgraded_cluster();
}

TEST_F(Upgrading, NorByNodesThatWereLeftRunning) {
  start_beside(3);
  expect_an_upgraded_cluster();
}

TEST_F(Upgrading, OfHalfTheNodesLeavesTheClusterToTheOthers) {
  const Revision before = s.etcd().keys().revision();
  start_beside(9);
  EXPECT_THAT(changed_after(before), IsEmpty());
  EXPECT_FALSE(last().is_caught_up());
  EXPECT_THAT(last().server().report().alarms(), Contains(HasSubstr("stop all nodes")));
  EXPECT_EQ(s.resume("early").outcome(), "unavailable");
  finish_the_upgrade();
  expect_an_upgraded_cluster();
}

TEST_F(Upgrading, WaitsForEtcd) {
  s.stop_etcd();
  start_beside(0);
  s.thaw_etcd();
  s.wait(1min);
  expect_an_upgraded_cluster();
}

TEST_F(Upgrading, SaysThatEtcdIsFullAndGoesOnOnceItHasRoom) {
  s.etcd().fill();
  start_beside(0);
  EXPECT_THAT(last().server().report().alarms(), Contains(HasSubstr("cannot finish its upgrade")));
  s.etcd().make_room();
  s.wait(1min);
  expect_an_upgraded_cluster();
}

TEST_F(Upgrading, DoesNotHideARollbackToASnapshotFromBeforeIt) {
  const Revision snapshot = s.etcd().keys().revision();
  start_beside(0);
  ASSERT_TRUE((*s.resume("b")).append("b0").ok());
  EXPECT_EQ(go_through_a_rollback(s, snapshot).recovered, 1);
  EXPECT_EQ(wire_version_in(stored_id()), kWireVersion);
  EXPECT_THAT(recovered_blocks(s), ElementsAre("a0", "b0"));
}

TEST_F(Upgrading, ToALaterVersionKeepsThisOneOut) {
  store_id(fmt::format("w{} {}", kWireVersion + 1, text_of(s.id())));
  const Revision before = s.etcd().keys().revision();
  start_beside(0);
  EXPECT_THAT(last().server().report().alarms(), Contains(HasSubstr("has been upgraded")));
  EXPECT_EQ(s.resume("b").outcome(), "unavailable");
  EXPECT_FALSE(accept_rollback(s, {.even_if_unnoticed = true}).ok());
  EXPECT_THAT(changed_after(before), IsEmpty());
}

TEST(ClustersId, IsReadInEveryFormThatWasStored) {
  const auto page = [](const std::string& value) { return KvPage{.entries = {{.value = value}}}; };
  const std::string id = "00000000000000aa", epoch = " 00000000000000bb",
                    etcd = " 00000000000000cc";
  for (const std::string& value : {id + epoch + etcd, id + epoch + " ffffffffffffff33" + etcd,
                                   id_value(ClusterId{0xaa}, {0xbb, 0xcc})}) {
    EXPECT_EQ(cluster_in(page(value)), ClusterId{0xaa}) << value;
    EXPECT_EQ(epoch_in(page(value)).number, 0xbb) << value;
    EXPECT_EQ(epoch_in(page(value)).etcd, 0xcc) << value;
  }
  EXPECT_EQ(wire_version_in(page(id)), 0);
  EXPECT_EQ(cluster_in(page("w5")), ClusterId{});
}

}  // namespace
}  // namespace shardkeep::sim
