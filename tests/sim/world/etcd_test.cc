// The fake's faults. What it shares with the real etcd is in the catalog's contract suite.
#include "sim/etcd/etcd.h"

#include <gtest/gtest.h>

namespace shardkeep::sim {
namespace {

struct FakeEtcd : testing::Test {
  // Nothing if there is an error, or no answer within a second.
  std::optional<KvReply> ask(int member, const KvTxn& txn) {
    std::optional<KvReply> answer;
    const Pending pending = members[member]->txn(txn, [&](Result<KvReply> reply) {
      if (reply) answer = *reply;
    });
    world.run_for(1s);
    return answer;
  }

  World world;
  Etcd etcd{world, 3};
  std::vector<std::unique_ptr<Kv>> members = etcd.connect_to_all(world.spawn("client"));
  const KvTxn put{.writes = {{"key", "value"}}};
  const KvTxn read{.reads = {{"key"}}};
  const KvTxn stale_read{.reads = {{"key"}}, .serializable = true};
};

TEST_F(FakeEtcd, AMemberCutOffFromTheOthersAnswersOnlyFromItsStaleCopy) {
  GatePtr cut = world.network().cut({&etcd.host(0), &etcd.host(1)}, {&etcd.host(2)});
  ASSERT_TRUE(ask(0, put));
  EXPECT_EQ(ask(1, stale_read).value().pages[0].count, 1);
  EXPECT_EQ(ask(2, stale_read).value().pages[0].count, 0);
  EXPECT_FALSE(ask(2, read));
  cut.reset();
  EXPECT_EQ(ask(2, stale_read).value().pages[0].count, 1);
}

TEST_F(FakeEtcd, AnAbandonedWriteCommitsWhenTheQuorumIsBack) {
  etcd.freeze(1);
  etcd.stop(2);
  EXPECT_FALSE(ask(0, put));
  EXPECT_EQ(etcd.keys().revision(), 1);
  etcd.thaw(1);
  world.run_for(1s);
  EXPECT_EQ(etcd.keys().revision(), 2);
}

TEST_F(FakeEtcd, AnElectionStallsWritesAndRaisesTheTerm) {
  const uint64_t term = ask(0, read).value().term;
  etcd.hold_election(1500ms);
  EXPECT_FALSE(ask(0, put));
  EXPECT_GT(ask(0, read).value().term, term);
}

}  // namespace
}  // namespace shardkeep::sim
