// Most racks are out, or only seem so. Nobody can tell which, so the answer is *lost for now*, and
// it does not wait for gossip (R11).
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

Shape shape_of(int racks) {
  Shape shape{.racks = racks};
  if (racks < 9) shape.server.founding.set_tolerance(racks < 5 ? 1 : 2);
  return shape;
}

// The parameters are the racks, and how many of them survive.
class FewSurvivors : public testing::TestWithParam<std::pair<int, int>> {};

TEST_P(FewSurvivors, ReportALossWithinElevenSecondsAndTakeItBack) {
  const auto [racks, left] = GetParam();
  for (const uint64_t seed : {1, 2, 3}) {
    Scenario s(shape_of(racks), seed);
    ScriptedSession a = s.create("a");
    ASSERT_TRUE(a.append("a0").ok());
    std::vector<Node*> survivors = s.holders();
    survivors.resize(left);
    std::vector<Node*> frozen;
    for (Node& node : s.nodes()) {
      if (std::ranges::count(survivors, &node) == 0) frozen.push_back(&node);
    }
    for (Node* node : frozen) node->process().pause();
    for (int again = 0; again < 10; ++again, s.wait(4s)) {
      const Duration began = s.world().now();
      const Result<std::string> read = a.read(0).wait();
      ASSERT_TRUE(read.is(ErrorCode::kLostForNow)) << seed << " " << again;
      EXPECT_LT((s.world().now() - began) / 1ms, 11'000) << seed << " " << again;
    }
    for (Node* node : frozen) node->process().resume();
    s.wait(5s);
    EXPECT_THAT(a.blocks(), ElementsAre("a0"));
  }
}

INSTANTIATE_TEST_SUITE_P(Racks, FewSurvivors,
                         testing::Values(std::pair(3, 1), std::pair(18, 1), std::pair(18, 2),
                                         std::pair(18, 3), std::pair(40, 1), std::pair(40, 2),
                                         std::pair(40, 4)));

// One node and a client reach only each other and etcd. The parameter is the number of racks.
class LoneRack : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(owner.append("old").ok());
    const std::vector<Host*> inside{&s.holders()[0]->host(), &s.client("inside").host()};
    for (int member = 0; member < s.etcd().size(); ++member) etcd.push_back(&s.etcd().host(member));
    for (Node& node : s.nodes()) {
      if (&node.host() != inside[0]) others.push_back(&node.host());
    }
    cut = s.hold((from(inside) & to(others)) | (from(others) & to(inside)));
  }

  Scenario s{shape_of(GetParam())};
  ScriptedSession owner = s.create("owner");
  std::vector<Host*> etcd;
  std::vector<Host*> others;
  GatePtr cut;
};

TEST_P(LoneRack, ThatIsOnlyCutOffReportsNoFinalLossAndDeletesNothing) {
  EXPECT_EQ(s.open("inside").outcome(), "lost_for_now");
  EXPECT_FALSE(ScriptedSession::remove(s.client("inside"), kName).ok());
  EXPECT_TRUE(owner.append("new").ok());
  cut.reset();
  s.wait(10s);
  EXPECT_THAT((*s.open("inside")).blocks(), ElementsAre("old", "new"));
}

TEST_P(LoneRack, ReportsNoFinalLossThoughTheOthersCannotReachEtcd) {
  GatePtr stall = s.hold(from(others) & to(etcd));
  s.wait(3min);
  EXPECT_EQ(s.open("inside").outcome(), "lost_for_now");
  cut.reset();
  stall.reset();
  s.wait(10s);
  EXPECT_THAT((*s.open("inside")).blocks(), ElementsAre("old"));
}

TEST_P(LoneRack, HasNoVerdictWithoutEtcd) {
  s.stop_etcd();
  EXPECT_EQ(s.open("inside").outcome(), "unavailable");
}

TEST_P(LoneRack, DeletesOnceTheOthersHaveReallyFailedAndAreForgotten) {
  s.wait(20s);
  for (Node& node : s.nodes()) {
    if (std::ranges::count(others, &node.host()) > 0) node.power_off();
  }
  EXPECT_EQ(ScriptedSession::remove(s.client("inside"), kName).outcome(), "lost_for_now");
  ASSERT_TRUE(forget_all_that_are_down(s));
  EXPECT_EQ(ScriptedSession::remove(s.client("inside"), kName).outcome(), "ok");
  EXPECT_FALSE(s.manifest(kName));
}

INSTANTIATE_TEST_SUITE_P(Racks, LoneRack, testing::Values(3, 5, 18, 40));

// One of three racks is dead. The link of another delivers only replies to one client. The third
// hears nobody, and so suspects nobody.
class FloodedRack : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(a.append("a0").ok());
    other = *s.open("other");
    const std::vector<Node*> holders = s.holders();
    holders[1]->power_off();
    queue = s.hold(from(holders[2]->host()));
  }

  void serve_the_other_client_after(std::initializer_list<Duration> pauses) {
    for (const Duration pause : pauses) {
      const Future<std::string> read = other->read(0);
      s.wait(pause);
      queue->release(to(other->host()));
    }
  }

  Duration time_until_lost() {
    const Duration began = s.world().now();
    EXPECT_EQ(a.read(0).outcome(), "lost_for_now");
    return s.world().now() - began;
  }

  Scenario s{shape_of(3)};
  ScriptedSession a = s.create("a");
  std::optional<ScriptedSession> other;
  GatePtr queue;
};

TEST_F(FloodedRack, IsNotGivenUpByAClientThatHearsItEveryNineSeconds) {
  const Future<std::string> read = other->read(0);
  for (int i = 0; i < 3; ++i) {
    s.wait(9s);
    queue->release(to(other->host()) & replies(Request::kPing));
  }
  queue.reset();
  EXPECT_EQ(read.outcome(), "ok");
}

TEST_F(FloodedRack, IsWaitedForTenSecondsByAClientThatHearsNothingAndThenServesItAgain) {
  const Future<std::string> read = a.read(0);
  serve_the_other_client_after({2s, 2s, 2s, 3500ms});
  EXPECT_FALSE(read.is_ready());
  serve_the_other_client_after({5s, 11s});
  EXPECT_EQ(read.outcome(), "lost_for_now");
  queue.reset();
  s.wait(1s);
  EXPECT_EQ(a.read(0).outcome(), "ok");
}

TEST_F(FloodedRack, KeepsTheEndOfTheLogFromBeingCalledLostWhileItServesAnotherClient) {
  const auto opened = s.open("a");
  serve_the_other_client_after({2s, 2s, 5s, 5s, 5s, 5s});
  queue.reset();
  EXPECT_EQ(opened.outcome(), "ok");
}

TEST_F(FloodedRack, ThatDiesIsGivenUpWithinElevenSeconds) {
  serve_the_other_client_after({2s, 2s, 2s});
  EXPECT_LT(time_until_lost(), 11s);
}

TEST_F(FloodedRack, ThatDiesAfterLongPausesIsGivenUpWithinElevenSeconds) {
  serve_the_other_client_after({5s, 10s});
  EXPECT_LT(time_until_lost(), 11s);
}

TEST_F(FloodedRack, ThatDiesLongAfterTheFloodIsGivenUpWithinElevenSeconds) {
  serve_the_other_client_after({5s, 10s});
  queue.reset();
  s.wait(30s);
  s.holders()[2]->power_off();
  EXPECT_LT(time_until_lost(), 11s);
}

// So many racks are dead or cut off from etcd that only three can reach it.
TEST(RacksWithoutEtcd, AreNotPresumedDead) {
  Scenario s({.racks = 18, .nodes_per_rack = 3});
  ASSERT_TRUE(s.create("a").append("a0").ok());
  std::vector<Node*> gateways;
  std::vector<Host*> without_etcd;
  for (Node& node : s.nodes()) {
    const int rack = std::stoi(node.rack().substr(std::string("rack-").size()));
    if (rack < 3) {
      gateways.push_back(&node);
    } else if (rack < 12) {
      without_etcd.push_back(&node.host());
    } else {
      node.process().pause();
    }
  }
  std::vector<Host*> etcd;
  for (int member = 0; member < s.etcd().size(); ++member) etcd.push_back(&s.etcd().host(member));
  const GatePtr cut = s.network().cut(without_etcd, etcd);
  Request lookup;
  lookup.mutable_lookup()->set_session(kName);
  for (int second = 0; second < 30; ++second, s.wait(1s)) {
    for (Node* gateway : gateways) {
      const wire::Reply reply = ask(s.client("asker"), *gateway, lookup);
      ASSERT_TRUE(reply.has_view());
      for (const wire::Contact& contact : reply.view().contacts()) {
        ASSERT_FALSE(contact.presumed_dead() &&
                     s.find_node(NodeId{contact.node()})->is_answering());
      }
    }
  }
}

}  // namespace
}  // namespace shardkeep::sim
