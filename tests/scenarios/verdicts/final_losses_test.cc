// *Lost* needs proof, and is then final (R11). Each story has a bulk block on slots 0 to 9, and
// some way in which fragments that no holder has shown could still turn up.
#include "core/session/read/loss_proof.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

using enum FragmentReport::Says;

TEST(Weigh, CallsARecordLostOnlyIfAllHaveSpokenAndFewerThanKSlotsHaveIt) {
  EXPECT_EQ(weigh({{0, kHas}, {1, kHas}, {2, kNothing}}, 2), Finding::kReadable);
  EXPECT_EQ(weigh({{0, kHas}, {1, kLacks}, {2, kLacks}}, 2), Finding::kLost);
  EXPECT_EQ(weigh({{0, kHas}, {0, kHas}, {1, kLacks}}, 2), Finding::kLost);
  EXPECT_EQ(weigh({{0, kLacks}, {1, kLacks}, {2, kNothing}}, 2), Finding::kUnproven);
  EXPECT_EQ(weigh({{0, kLacks}, {1, kLacks}, {2, kBusy}}, 2), Finding::kUnproven);
  EXPECT_EQ(weigh({}, 2), Finding::kLost);
}

class FinalLoss : public testing::Test {
 protected:
  void write() {
    ASSERT_TRUE(owner.append("a0").ok());
    s.wait(10s);
  }

  void steer(const std::function<void(wire::Steer&)>& set) {
    Request request;
    set(*request.mutable_steer());
    ASSERT_EQ(ask(s.client("operator"), *holders[9], request).status(), wire::Reply::OK);
  }

  std::string read() {
    s.client("reader").restart();
    return (*s.open("reader")).read(0).outcome();
  }

  Scenario s{{.racks = 14}};
  ScriptedSession owner = s.create("owner");
  const std::vector<Node*> holders = s.holders();
};

TEST_F(FinalLoss, IsReportedAtOnceIfAllHoldersAnswer) {
  write();
  power_cycle({holders[0], holders[1], holders[2]});
  s.wait(5s);
  const Duration began = s.world().now();
  const Result<std::string> lost = owner.read(0).wait();
  ASSERT_TRUE(lost.is(ErrorCode::kLost));
  EXPECT_THAT(lost.error().lost_blocks, ElementsAre(0));
  EXPECT_LT(s.world().now() - began, 1s);
}

TEST_F(FinalLoss, ASilentNodeSpoilsTheProofThoughItsSlotWouldNotHelp) {
  write();
  holders[3]->process().pause();
  power_cycle({holders[0], holders[1], holders[2]});
  s.wait(5s);
  EXPECT_EQ(read(), "lost_for_now");
  holders[3]->process().resume();
  s.wait(5s);
  EXPECT_EQ(read(), "lost");
}

// One node has decoded the block, and the others have yet to fetch their fragments from it.
TEST_F(FinalLoss, ARebuildThatHasReadTheBlockKeepsItFromBeingCalledLost) {
  write();
  GatePtr forwards = s.hold(requests(Request::kRebuild) & [](const Packet& packet) {
    return packet.request->rebuild().sources_size() == 1;
  });
  power_cycle({holders[0], holders[1]});
  ASSERT_TRUE(s.until_held(forwards));
  const GatePtr no_more = s.hold(requests(Request::kRebuild) & [](const Packet& packet) {
    return packet.request->rebuild().sources_size() > 1;
  });
  std::vector<Node*> others;
  for (int slot = 2; slot < 9; ++slot) {
    if (&holders[slot]->host() != forwards->held()[0]->from) others.push_back(holders[slot]);
  }
  const int rebuilt = &holders[0]->host() == forwards->held()[0]->from ||
                      &holders[1]->host() == forwards->held()[0]->from;
  power_cycle({others.begin(), others.begin() + 1 + rebuilt});
  s.wait(1s);
  const Future<std::string> during = owner.read(0);
  s.wait(600ms);
  forwards.reset();
  EXPECT_EQ(during.outcome(), "ok");
}

// The write has used a spare slot in place of slot 0, whose Put is still on its way.
TEST_F(FinalLoss, APutThatArrivesAfterTheVerdictBringsNothingBack) {
  steer([](wire::Steer& to) { to.set_paused(true); });
  GatePtr straggler = s.hold(requests(Request::kPut) & to(holders[0]->host()));
  ASSERT_TRUE(owner.append("a0").ok());
  ASSERT_FALSE(straggler->held().empty());
  const GatePtr no_rolls = s.hold(requests(Request::kPromise) | closed_marks());
  power_cycle({holders[1], holders[2], holders[3]});
  s.wait(1s);
  ASSERT_EQ(read(), "lost");
  straggler.reset();
  s.wait(1s);
  EXPECT_EQ(read(), "lost");
}

// The slot's own mark would keep that Put out too.
TEST_F(FinalLoss, NorDoesOneAtASlotThatHasMissedTheMark) {
  steer([](wire::Steer& to) { to.set_paused(true); });
  const GatePtr no_marks = s.hold(requests(Request::kAccept) & to(holders[0]->host()));
  GatePtr straggler = s.hold(requests(Request::kPut) & to(holders[0]->host()));
  ASSERT_TRUE(owner.append("a0").ok());
  ASSERT_FALSE(straggler->held().empty());
  const GatePtr no_rolls = s.hold(requests(Request::kPromise) | closed_marks());
  power_cycle({holders[1], holders[2], holders[3]});
  s.wait(1s);
  ASSERT_EQ(read(), "lost");
  straggler.reset();
  s.wait(1s);
  EXPECT_EQ(read(), "lost");
}

TEST_F(FinalLoss, ForgottenNodesThatStartAgainBringNothingBack) {
  write();
  const std::vector<Node*> three(holders.begin(), holders.begin() + 3);
  for (Node* node : three) node->crash();
  s.wait(10s);
  ASSERT_EQ(read(), "lost_for_now");
  ASSERT_TRUE(forget(s, three));
  s.wait(2s);
  ASSERT_EQ(read(), "lost");

  // The owner still has their addresses, and at first they hear of nobody else.
  GatePtr no_news = s.hold((from(hosts_of(three)) & ~to(owner.host())) |
                           (to(hosts_of(three)) & ~from(owner.host())));
  for (Node* node : three) node->start();
  s.wait(2s);
  EXPECT_EQ(owner.read(0).outcome(), "lost");
  no_news.reset();
  s.wait(1min);
  EXPECT_EQ(owner.read(0).outcome(), "lost");
  EXPECT_EQ(read(), "lost");
}

// New machines have taken the addresses of three holders, which no operator has given up.
class DisplacedHolders : public FinalLoss {
 protected:
  void SetUp() override {
    write();
    for (Node* node : three) node->crash();
    for (Node* node : three) {
      const std::string address = node->host().name;
      node->change_host("elsewhere-" + node->name(), node->rack());
      Node& fresh = s.add_node(node->rack());
      fresh.crash();
      fresh.replace_identity();
      fresh.change_host(address, fresh.rack());
      fresh.start();
    }
    s.wait(1min);
    for (Node* node : three) ASSERT_TRUE(s.member(node->name())->displaced());
    ASSERT_EQ(read(), "lost_for_now");
  }

  const std::vector<Node*> three{holders.begin(), holders.begin() + 3};
};

TEST_F(DisplacedHolders, KeepTheirFragmentsAndBringTheBlockBack) {
  for (Node* node : three) node->start();
  s.wait(1min);
  EXPECT_EQ(read(), "ok");
}

TEST_F(DisplacedHolders, AreGoneForGoodOnceAnOperatorForgetsThem) {
  ASSERT_TRUE(forget(s, three));
  s.wait(2s);
  EXPECT_EQ(read(), "lost");
  for (Node* node : three) node->start();
  s.wait(1min);
  EXPECT_EQ(read(), "lost");
}

// Each change of the holders has the read begin again.
TEST_F(FinalLoss, AReadDoesNotWaitAnewForAHolderThatDiesAfterSayingNo) {
  write();
  holders[0]->power_off();
  power_cycle({holders[1], holders[2]});
  s.wait(20s);
  const Future<std::string> waiting = owner.read(0);
  for (int slot = 10; slot < 13; ++slot) {
    s.wait(2s);
    holders[slot]->power_off();
    holders[13]->crash();
    holders[13]->change_host("moved-" + std::to_string(slot), holders[13]->rack());
    holders[13]->start();
    s.wait(2500ms);
  }
  ASSERT_TRUE(waiting.is_ready());
  EXPECT_EQ(waiting.outcome(), "lost_for_now");
}

class LostHeader : public testing::Test {
 protected:
  // The first extent's nodes have none of the second's slots.
  void SetUp() override {
    ASSERT_TRUE(owner.append("a0").ok());
    ASSERT_TRUE(ask(s.client("operator"), *first[0], prepare_successor(s, first)).has_view());
    ASSERT_TRUE(owner.append("a1").ok() && s.until_rolled_to(1));
    s.wait(10s);
  }

  Scenario s{{.racks = 14, .nodes_per_rack = 2, .limits = {.extent_records = 2}}};
  ScriptedSession owner = s.create("owner");
  const std::vector<Node*> first = s.holders();
};

TEST_F(LostHeader, IsFinalOnceAllItsHoldersHaveAnswered) {
  power_cycle(first);
  s.wait(10s);
  EXPECT_THAT((*s.open("reader")).blocks(), ElementsAre("<lost>", "<lost>"));
}

TEST_F(LostHeader, IsLostForNowWhileOneIsSilent) {
  first[0]->process().pause();
  power_cycle({first.begin() + 1, first.end()});
  s.wait(10s);
  EXPECT_THAT((*s.open("reader")).blocks(), ElementsAre("<lost_for_now>", "<lost_for_now>"));
}

}  // namespace
}  // namespace shardkeep::sim
