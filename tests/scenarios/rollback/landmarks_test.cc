// etcd is rolled back under its old id, and others take its revision past what the nodes have seen.
#include "core/manifests/manifest_keys.h"
#include "core/store/storage.h"
#include "tests/scenarios/rollback.h"

namespace shardkeep::sim {
namespace {

bool has_noticed(Node& node) { return node.server().store().anchor().went_back(); }
bool has_the_session(Node& node) { return node.server().store().sessions().contains(kName); }

// The parameter says whether the nodes have disks, and so fail by a power cut.
class UnderTheOldId : public testing::TestWithParam<bool> {
 protected:
  void fail_all() {
    for (Client& client : s.clients()) client.restart();
    for (Node& node : s.nodes()) GetParam() ? node.power_off() : node.crash();
  }

  void start(Node& node) const { GetParam() ? node.power_on() : node.start(); }

  void start_all() {
    for (Node& node : s.nodes()) start(node);
  }

  void roll_back_beside_another_writer() {
    const Revision seen = s.etcd().keys().revision();
    s.etcd().roll_back_to(backup);
    while (s.etcd().keys().revision() <= seen) s.etcd().commit({.writes = {{"another's", "key"}}});
  }

  // As a deletion of any name with the same tombstone does.
  void write_the_sessions_tombstone() {
    KvWrite burial = burial_of(kName, std::nullopt);
    burial.key.insert(0, prefix());
    s.etcd().commit({.writes = {burial}});
  }

  std::string prefix() { return key_prefix(s.nodes().front().flags().cluster, s.id()); }

  uint64_t landmarks_in_etcd() {
    const KeySpace& keys = s.etcd().keys();
    return keys.range({prefix() + "landmarks/", prefix() + "landmarks0"}, keys.revision()).count;
  }

  void expect_that_all_notice_and_keep_it() {
    s.wait(5min);
    EXPECT_EQ(std::ranges::count_if(s.nodes(), has_noticed), 14);
    EXPECT_EQ(std::ranges::count_if(s.nodes(), has_the_session), 14);
    EXPECT_EQ(s.resume("b").outcome(), "unavailable");
  }

  void expect_no_alarm() {
    s.wait(1min);
    EXPECT_EQ(s.world().count("catalog.alarm"), 0);
    EXPECT_TRUE(std::ranges::all_of(s.nodes(), &Node::is_caught_up));
  }

  Scenario s{{.racks = 14, .disk_bytes = GetParam() ? 8 * kMiB : 0}};
  Revision backup = s.etcd().keys().revision();
};

TEST_P(UnderTheOldId, ALandmarkIsStoredNoLaterThanTheWriteThatFollowsIt) {
  ASSERT_TRUE(s.create("a").append("later", kCritical).ok());
  fail_all();
  roll_back_beside_another_writer();
  start_all();
  s.wait(5min);
  EXPECT_EQ(std::ranges::count_if(s.nodes(), has_noticed), 14);
  EXPECT_EQ(s.world().count("collector.holdings_freed"), 0);
}

TEST_P(UnderTheOldId, LandmarksKeepALaterSessionForANewerSnapshot) {
  ASSERT_TRUE(s.create("a").append("later", kCritical).ok());
  s.wait(1min);
  const KeySpace newer = s.etcd().keys();
  fail_all();
  roll_back_beside_another_writer();
  start_all();
  expect_that_all_notice_and_keep_it();

  s.etcd().roll_back_to(newer);
  ASSERT_EQ((*accept_rollback(s)).recovered, 1);
  EXPECT_THAT(recovered_blocks(s), ElementsAre("later"));
}

TEST_P(UnderTheOldId, LandmarksKeepASessionThatHasRolledFromBeingCalledLost) {
  ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
  s.wait(1min);
  backup = s.etcd().keys().revision();
  s.client("a").restart();
  Node& node = *s.holders()[0];
  node.crash();
  ASSERT_TRUE(forget(s, {&node}));
  node.start();
  ASSERT_TRUE(s.until_rolled_to(1));
  ASSERT_TRUE((*s.resume("a")).append("a1", kCritical).ok());
  s.wait(1min);
  fail_all();
  roll_back_beside_another_writer();
  start_all();
  expect_that_all_notice_and_keep_it();

  ASSERT_EQ((*accept_rollback(s)).recovered, 1);
  EXPECT_THAT(recovered_blocks(s), ElementsAre("a0", "a1"));
}

TEST_P(UnderTheOldId, LandmarksCoverTheTimeBeforeANodesOwnWrite) {
  ASSERT_TRUE(s.create("a").append("later", kCritical).ok());
  s.wait(3s);
  ASSERT_EQ(landmarks_in_etcd(), 0);
  fail_all();
  roll_back_beside_another_writer();
  start_all();
  expect_that_all_notice_and_keep_it();
}

TEST_P(UnderTheOldId, LandmarksAreMissedEvenIfTheClusterHasGoneOn) {
  ASSERT_TRUE(s.create("a").append("later", kCritical).ok());
  s.wait(1min);
  fail_all();
  roll_back_beside_another_writer();
  write_the_sessions_tombstone();
  start_all();
  expect_that_all_notice_and_keep_it();
}

TEST_P(UnderTheOldId, LandmarksAreMissedByNodesThatHaveKeptRunning) {
  ASSERT_TRUE(s.create("a").append("later", kCritical).ok());
  s.wait(1min);
  roll_back_beside_another_writer();
  write_the_sessions_tombstone();
  expect_that_all_notice_and_keep_it();
}

// Stale copies of etcd answer meanwhile, and what they show must not replace the landmarks.
TEST_P(UnderTheOldId, LandmarksOutlastARunWithoutAMajorityOfEtcd) {
  ASSERT_TRUE(s.create("a").append("later", kCritical).ok());
  s.wait(3s);
  fail_all();
  roll_back_beside_another_writer();
  for (const int member : {1, 2}) s.etcd().stop(member);
  start_all();
  s.wait(1min);
  fail_all();
  for (const int member : {1, 2}) s.etcd().start(member);
  start_all();
  expect_that_all_notice_and_keep_it();
}

TEST_P(UnderTheOldId, LandmarksRaiseNoAlarmForASessionThatWasDeletedWhileTheNodeWasDown) {
  ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
  s.wait(1min);
  Node& node = s.nodes().front();
  node.crash();
  ASSERT_TRUE(ScriptedSession::remove(s.client("a"), kName).ok());
  node.start();
  expect_no_alarm();
  EXPECT_FALSE(has_the_session(node));
}

TEST_P(UnderTheOldId, LandmarksRaiseNoAlarmOnCopiesOfEtcdThatLag) {
  const Pending lags[] = {s.etcd().hold_back_copy(0), s.etcd().hold_back_copy(1)};
  s.create("a").close();
  s.wait(1min);
  fail_all();
  start_all();
  expect_no_alarm();
}

TEST_P(UnderTheOldId, LandmarksRaiseNoAlarmIfTheNodeFailedBeforeItLearnedOfItsWrite) {
  GatePtr replies = s.hold(etcd_write_replies(prefix() + "landmarks/"));
  s.create("a").close();
  ASSERT_TRUE(s.until_held(replies));
  fail_all();
  std::exchange(replies, nullptr)->drop();
  start_all();
  expect_no_alarm();
}

TEST_P(UnderTheOldId, LandmarksRaiseNoAlarmOnANodeThatWasForgotten) {
  s.create("a").close();
  s.wait(1min);
  Node& node = s.nodes().front();
  node.crash();
  ASSERT_TRUE(forget(s, {&node}));
  node.start();
  expect_no_alarm();
}

TEST_P(UnderTheOldId, LandmarksEndWithTheirEpoch) {
  s.create("a").close();
  s.wait(1min);
  fail_all();
  roll_back_beside_another_writer();
  start_all();
  ASSERT_TRUE(accept_rollback(s, {.frees_later_sessions = true}).ok());
  s.wait(1min);
  fail_all();
  start_all();
  s.wait(1min);
  EXPECT_EQ(std::ranges::count_if(s.nodes(), has_noticed), 0);
}

TEST_P(UnderTheOldId, LandmarksCostEtcdOneWriteForManySessionsAndNoneForResumes) {
  const auto writes = std::make_shared<int>();
  s.etcd().tap([writes, keys = prefix() + "landmarks/"](const KvTxn& txn) {
    *writes += txn.writes.front().key.starts_with(keys) ? 1 : 0;
  });
  std::vector<Future<ScriptedSession>> created;
  created.reserve(20);
  for (int i = 0; i < 20; ++i)
    created.push_back(ScriptedSession::create(s.client("a"), std::to_string(i)));
  for (const auto& session : created) ASSERT_TRUE(session.ok());
  s.wait(1min);
  EXPECT_EQ(*writes, 14);
  for (int i = 0; i < 20; ++i)
    ASSERT_TRUE(ScriptedSession::resume(s.client("b"), std::to_string(i)).ok());
  s.wait(5min);
  EXPECT_EQ(*writes, 14);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutDisks, UnderTheOldId, testing::Bool());

}  // namespace
}  // namespace shardkeep::sim
