// Verdicts of a handle that has old news of the holders or of the manifest.
#include "sim/etcd/exchange.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

// Three machines die, and the operator forgets them, so later views have no contact for them. A
// handle that was idle meanwhile still has its old contacts, which say that they are not presumed
// dead.
class ForgottenHolders : public testing::Test {
 protected:
  void lose_the_bulk_blocks(bool forget) {
    for (int i = 0; i < 4; ++i) ASSERT_TRUE(a.append("a" + std::to_string(i)).ok());
    s.wait(1min);
    const std::vector<Node*> first = s.holders();
    for (int slot = 0; slot < 3; ++slot) first[slot]->power_off();
    s.wait(1min);
    for (int slot = 0; forget && slot < 3; ++slot) {
      Request request;
      request.mutable_steer()->set_forget(first[slot]->name());
      ASSERT_EQ(ask(s.client("operator"), *first[3], request).status(), wire::Reply::OK);
    }
    s.wait(10min);
    const std::string lost = forget ? "<lost>" : "<lost_for_now>";
    ASSERT_THAT((*s.open("fresh")).blocks(), ElementsAre(lost, lost, "a2", "a3"));
  }

  Scenario s;
  ScriptedSession a = s.create("a", {.critical_last = 2});
};

TEST_F(ForgottenHolders, DoNotKeepAnOpenHandleFromItsVerdict) {
  lose_the_bulk_blocks(/*forget=*/true);
  for (int attempt = 0; attempt < 3; ++attempt) EXPECT_EQ(a.read(0).outcome(), "lost");
}

// The blocks that return to the critical window are lost.
TEST_F(ForgottenHolders, DoNotKeepAnOpenHandleFromTruncating) {
  lose_the_bulk_blocks(/*forget=*/true);
  for (int attempt = 0; attempt < 3; ++attempt) EXPECT_NE(a.truncate(3).outcome(), "unavailable");
}

TEST_F(ForgottenHolders, ControlAnOpenHandleGetsItsVerdictWhileTheyAreStillMembers) {
  lose_the_bulk_blocks(/*forget=*/false);
  EXPECT_EQ(a.read(0).outcome(), "lost_for_now");
  EXPECT_NE(a.truncate(3).outcome(), "unavailable");
}

// A roll has been decided, and the write that records it in etcd is late. Half of the old extent's
// nodes restart without their votes, and no fragment is lost. *Lost* means that no waiting helps,
// and callers delete or recover the session.
class LateSeal : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(owner.append("a0", kCritical).ok());
    const std::vector<Node*> first = s.holders();
    GatePtr closing = s.hold(closed_marks());
    GatePtr elsewhere = s.hold(requests(Request::kPing) & to(hosts_of(first, 1, 6)));
    restart_without_witness(*first[0]);  // The steward rolls, and six holders are left out.
    ASSERT_TRUE(s.until_held(closing));
    elsewhere.reset();
    const auto next = holders_of(s, s.manifest(kName)->successors(0));
    seal = s.hold(etcd_writes() & [](const Packet& packet) {
      return static_cast<const EtcdExchange&>(packet).txn().writes[0].key.ends_with(kName);
    });
    closing.reset();
    ASSERT_TRUE(s.until_held(seal));
    int restarted = 1;
    for (Node* node : first) {
      if (node != first[0] && std::ranges::count(next, node) == 0 && restarted++ < 7)
        restart_without_witness(*node);
    }
    ASSERT_GE(restarted, 7);
  }

  Scenario s{{.racks = 14, .nodes_per_rack = 4}};
  ScriptedSession owner = s.create("owner");
  GatePtr seal;
};

TEST_F(LateSeal, AnEndThatIsLostForGoodDoesNotComeBack) {
  s.wait(1s);
  const Result<ScriptedSession> opened = s.open("early").wait();
  seal.reset();
  s.wait(1min);
  ASSERT_THAT((*s.open("late")).blocks(), ElementsAre("a0"));
  EXPECT_FALSE(opened.is(ErrorCode::kLost)) << opened.error().message;
}

TEST_F(LateSeal, TheOwnerDoesNotRepeatLostOnceTheSessionIsBack) {
  s.wait(1s);
  (void)owner.read(0).wait();
  seal.reset();
  s.wait(1min);
  ASSERT_THAT((*s.open("late")).blocks(), ElementsAre("a0"));
  EXPECT_THAT(owner.blocks(), ElementsAre("a0"));
}

}  // namespace
}  // namespace shardkeep::sim
