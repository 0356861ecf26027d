// Changes that go through a clerk apply once, whatever becomes of that clerk.
#include "core/catalog/tuning.h"
#include "core/membership/registrar.h"
#include "tests/core/catalog/rig.h"

namespace shardkeep {
namespace {

struct ClerksTest : ClusterTest {
  ClerksTest() {
    start(6);
    etcd.tap([this](const KvTxn&) { ++transactions; });
  }

  static std::optional<Catalog::Change> add_x(const Catalog::Item& item) {
    return Catalog::Change{item.value.value_or("") + "x"};
  }
  static std::string key_of(size_t change) { return "sessions/" + std::to_string(change); }

  void change_at(TestNode& node, Duration patience = kLongestWaitForAGroup) {
    const auto done = [this](const auto& outcome) { applied += outcome && outcome->applied; };
    changes.push_back(
        node.catalog.update(key_of(changes.size()), add_x, Urgency::kForeground, done, patience));
  }

  void expect_each_applied_once(TestNode& reader, Duration within) {
    ASSERT_TRUE(world.run_until([&] { return applied == changes.size(); }, within));
    world.run_for(5s);
    for (size_t i = 0; i < changes.size(); ++i) {
      const auto read = await<std::vector<Catalog::Item>>([&](auto done) {
        return reader.catalog.get({key_of(i)}, Consistency::kLinearizable, done);
      });
      ASSERT_EQ(read->front().value, "x") << i;
    }
    EXPECT_EQ(world.count("catalog.alarm"), 0);
  }

  TestNode& find_clerk() {
    std::vector<sim::GatePtr> gates;
    gates.reserve(nodes.size());
    for (const auto& node : nodes) {
      gates.push_back(world.network().hold(sim::requests(wire::Request::kCommit) &
                                           sim::to(node->process.host())));
    }
    change_at(*nodes[0]);
    world.run_for(50ms);
    const auto gate = std::ranges::find_if(gates, [](auto& one) { return !one->held().empty(); });
    return *nodes.at(gate - gates.begin());
  }

  wire::Reply::Status status_of(const wire::Commit& commit) {
    std::optional<wire::Reply::Status> status;
    nodes[0]->clerks.handle(
        commit, [&](const wire::Reply& reply, const Bytes&) { status = reply.status(); });
    world.run_until([&] { return status.has_value(); });
    return status.value_or(wire::Reply::UNREACHABLE);
  }

  size_t transactions = 0;
  size_t applied = 0;
  std::vector<Pending> changes;
};

TEST_F(ClerksTest, TheChangesOfAllNodesShareATransaction) {
  for (int i = 0; i < 30; ++i) change_at(*nodes[i % nodes.size()]);
  expect_each_applied_once(*nodes[0], 300ms);
  EXPECT_EQ(transactions, 1);
}

TEST_F(ClerksTest, ChangesThatCanWaitEndAsFarApartAsTheyBeganAndOthersAtOnce) {
  constexpr size_t kChanges = 8;
  for (size_t i = 0; i < kChanges; ++i) {
    change_at(*nodes[i % nodes.size()]);
    world.run_for(20ms);
  }
  change_at(*nodes[0], kShortWaitForAGroup);
  ASSERT_TRUE(world.run_until([&] { return applied >= 2; }, kShortWaitForAGroup + 20ms));
  for (size_t ended = 2; ended <= kChanges; ++ended) {
    EXPECT_TRUE(world.run_until([&] { return applied >= ended; }, 30ms));
    EXPECT_EQ(applied, ended);
  }
  expect_each_applied_once(*nodes[0], 30ms);
  EXPECT_EQ(transactions, 1);
}

TEST_F(ClerksTest, ChangesGoToEtcdByThemselvesIfTheClerkFailsBeforeOrAfterItHasSentThem) {
  TestNode& clerk = find_clerk();
  TestNode& other = *nodes[&clerk == nodes[0].get() ? 1 : 0];
  sim::Host& host = clerk.process.host();
  for (const auto& fault :
       {sim::requests(wire::Request::kCommit), sim::replies(wire::Request::kCommit),
        sim::etcd_write_replies() & sim::to(host), sim::to(host)}) {
    sim::GatePtr gate = world.network().hold(fault);
    const uint64_t before = world.count("catalog.clerks_passed_over");
    for (int i = 0; i < 5; ++i) change_at(other);
    ASSERT_TRUE(world.run_until([&] { return applied == changes.size(); }, 7s));
    EXPECT_GE(world.count("catalog.clerks_passed_over"), before + 5);
    gate = nullptr;
    expect_each_applied_once(other, 0s);
  }
}

// So it is when the nodes are short of cores.
TEST_F(ClerksTest, AClerkThatStuttersKeepsTheChangesThatCanWaitAndDelaysNoOthersForLong) {
  TestNode& clerk = find_clerk();
  TestNode& other = *nodes[&clerk == nodes[0].get() ? 1 : 0];
  expect_each_applied_once(other, 1s);
  clerk.process.pause();
  change_at(other, kShortWaitForAGroup);
  ASSERT_TRUE(world.run_until([&] { return applied == changes.size(); }, 900ms));
  clerk.process.resume();
  transactions = 0;
  for (int stutter = 0; stutter < 5; ++stutter) {
    world.run_for(300ms);
    clerk.process.pause();
    for (int i = 0; i < 20; ++i) change_at(other);
    world.run_for(1400ms);
    clerk.process.resume();
  }
  expect_each_applied_once(other, 1s);
  EXPECT_LE(transactions, 10);
}

TEST_F(ClerksTest, ChangesThatCannotWaitAndProofsShareTransactionsOnlyWhileEtcdIsCrowded) {
  std::vector<Pending> proofs;
  size_t proven = 0;
  const auto run_at = [&](int per_s) {
    for (int i = 0; i < per_s; ++i) {
      TestNode& node = *nodes[i % nodes.size()];
      change_at(node, 0s);
      proofs.push_back(node.catalog.get({"sessions/absent"}, Consistency::kProven,
                                        [&](const auto& read) { proven += read.ok(); }));
      world.run_for(Duration(1s) / per_s);
    }
  };
  run_at(500);
  EXPECT_EQ(world.count("catalog.groups"), 0);
  run_at(2000);
  transactions = 0;
  run_at(2000);
  EXPECT_LT(transactions, 200);
  expect_each_applied_once(*nodes[0], 100ms);
  EXPECT_EQ(proven, proofs.size());
}

TEST_F(ClerksTest, AClerkRefusesOtherKeysAndWhatWouldSpoilItsGroup) {
  const auto writing = [](const std::vector<std::string>& keys) {
    wire::Commit commit;
    for (const std::string& key : keys) {
      wire::Commit::Write& write = *commit.add_writes();
      write.set_key(key);
      write.set_value("x");
    }
    return commit;
  };
  const std::string prefix = nodes[0]->catalog.prefix();
  const std::string session = prefix + "sessions/a";
  wire::Commit reading_elsewhere = writing({session});
  reading_elsewhere.add_reads("another program's key");
  wire::Commit unknown_test = writing({session});
  unknown_test.add_conditions()->set_key(session);
  unknown_test.mutable_conditions(0)->set_is(9);
  for (const wire::Commit& commit :
       {writing({}), writing({"sessions/a"}), writing({prefix + member_key("node-0")}),
        writing({session, session}), reading_elsewhere, unknown_test}) {
    EXPECT_EQ(status_of(commit), wire::Reply::INVALID) << commit.ShortDebugString();
  }
  EXPECT_EQ(transactions, 0);
  EXPECT_EQ(status_of(writing({session})), wire::Reply::OK);
}

}  // namespace
}  // namespace shardkeep
