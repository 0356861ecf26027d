// Wrong or missing answers of a session: fencing, verdicts of *lost*, and the critical window.
#include "sim/etcd/exchange.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

using testing::AnyOf;

// guarantees.md: "A partition or a slow link causes delays or errors, but no wrong answer."
// Two racks are lost, which bulk blocks tolerate. A third holder sends at its link's full rate all
// the time, but its replies queue, so each reader and the gossip see seconds of silence.
TEST(SlowLink, AHolderThatIsBusySendingIsNotGivenUpForDead) {
  Scenario s({.racks = 14, .arena_bytes = 8 * kMiB});
  ScriptedSession a = s.create("a");
  for (int i = 0; i < 8; ++i) ASSERT_TRUE(a.append(std::string(512 * kKiB, 'x')).ok());
  s.wait(5s);
  std::vector<ScriptedSession> readers;
  for (int i = 0; i < 64; ++i) readers.push_back(*s.open("reader-" + std::to_string(i)));
  const auto holders = s.holders();
  holders[0]->power_off();
  holders[1]->power_off();
  holders[2]->host().out.set_rate(10'000'000 / 8);  // As in workloads/storm-late.toml.

  std::vector<Future<std::string>> reads;
  for (ScriptedSession& reader : readers) {
    for (int i = 0; i < 8; ++i) reads.push_back(reader.read(i));
  }
  // The queue holds over 30 s. A reader at its end gets no byte in time, and may be told so early.
  std::map<std::string, int> outcomes;
  for (const auto& read : reads) ++outcomes[read.outcome()];
  EXPECT_EQ(outcomes["lost"], 0);
  EXPECT_GE(outcomes["ok"], 160) << "about 175 succeed if no reader ever gives up";
  s.wait(2min);
  for (ScriptedSession& reader : readers) EXPECT_EQ(reader.read(0).outcome(), "ok");
}

// Two racks are dead, and a third holder's link delivers nothing to anybody for a while.
class PausedLink : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(a.append("a0").ok());
    holders = s.holders();
    holders[0]->power_off();
    holders[1]->power_off();
  }

  std::string read_across_a_pause_of(Duration pause) {
    GatePtr queue = s.hold(from(holders[2]->host()));
    const Future<std::string> read = a.read(0);
    s.wait(pause);
    queue.reset();
    return read.outcome();
  }

  Scenario s{{.racks = 14}};
  ScriptedSession a = s.create("a");
  std::vector<Node*> holders;
};

TEST_F(PausedLink, IsNotCalledLostInAFirstPauseOfEightSeconds) {
  EXPECT_THAT(read_across_a_pause_of(8s), AnyOf("ok", "lost_for_now"));
  EXPECT_THAT(a.blocks(), ElementsAre("a0"));
}

TEST_F(PausedLink, ControlOfFourSeconds) { EXPECT_EQ(read_across_a_pause_of(4s), "ok"); }

// For those eight seconds everybody else sees the same as above, and here the verdict is due.
TEST_F(PausedLink, ControlInWhichTheHolderIsDead) {
  const GatePtr dead = s.hold(from(holders[2]->host()));
  const Future<std::string> read = a.read(0);
  s.wait(8s);
  EXPECT_TRUE(read.is_ready());
  EXPECT_EQ(read.outcome(), "lost_for_now");
}

// One of three racks, with a client in it, reaches no other.
class RackWithoutUplink : public testing::Test {
 protected:
  static Shape three_racks() {
    Shape shape{.racks = 3};
    shape.server.founding.set_tolerance(1);
    return shape;
  }

  void SetUp() override {
    ASSERT_TRUE(s.create("owner").append("a0").ok());
    holders = s.holders();
    inside = {&holders[0]->host(), &s.client("inside").host()};
    outside = {&holders[1]->host(), &holders[2]->host()};
  }

  std::string open_with_etcd_among(std::vector<Host*>& side) {
    for (int member = 0; member < s.etcd().size(); ++member) side.push_back(&s.etcd().host(member));
    const GatePtr cut = s.hold((from(inside) & to(outside)) | (from(outside) & to(inside)));
    return s.open("inside").outcome();
  }

  Scenario s{three_racks()};
  std::vector<Node*> holders;
  std::vector<Host*> inside;
  std::vector<Host*> outside;
};

TEST_F(RackWithoutUplink, ReportsNoFinalLossThoughItHoldsEtcd) {
  EXPECT_EQ(open_with_etcd_among(inside), "lost_for_now");
  s.wait(1s);
  EXPECT_THAT((*s.open("inside")).blocks(), ElementsAre("a0"));
}

TEST_F(RackWithoutUplink, ControlWithEtcdElsewhere) {
  EXPECT_EQ(open_with_etcd_among(outside), "unavailable");
}

// The rack sees the same as when it is cut off, and here the verdict is due.
TEST_F(RackWithoutUplink, ControlInWhichTheOthersAreDead) {
  holders[1]->power_off();
  holders[2]->power_off();
  EXPECT_EQ(open_with_etcd_among(inside), "lost_for_now");
}

// guarantees.md: "Once a resume or a deletion has returned, the old owner can neither write nor
// read." Here all nodes answer, so nothing keeps the deletion from fencing.
TEST(DeletedSession, FencesTheOwnerIfItsNodesAnswer) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("old").ok());
  ASSERT_TRUE(ScriptedSession::remove(s.client("b"), kName).ok());
  ASSERT_TRUE(s.create("b").append("new").ok());
  s.stop_etcd();  // Only to keep the window open. It is about 20 s among 4,000 nodes.
  s.wait(1min);
  EXPECT_NE(a.read(0).outcome(), "ok");
  EXPECT_NE(a.append("acknowledged, and in no session").outcome(), "ok");
}

// A resume takes any etcd member's manifest.
TEST(DeletedSession, DoesNotLetALaterResumeWriteToTheDeletedSession) {
  Scenario s;
  ASSERT_TRUE(s.create("first").append("old").ok());
  std::vector<Pending> lagging_etcd_members = s.freeze_copies_of_the_manifest();
  ASSERT_TRUE(ScriptedSession::remove(s.client("second"), kName).ok());
  ScriptedSession second = s.create("second");
  ASSERT_TRUE(second.append("new").ok());

  ScriptedSession third = *s.resume("third");
  EXPECT_THAT(third.blocks(), ElementsAre("new"));
  ASSERT_TRUE(third.append("acknowledged").ok());
  EXPECT_EQ(second.append("by the old owner").outcome(), "fenced");

  lagging_etcd_members.clear();
  s.wait(30s);
  EXPECT_THAT((*s.resume("fourth")).blocks(), ElementsAre("new", "acknowledged"));
}

// The last `critical_last` blocks are to survive any three racks. That holds again after a passing
// outage, which kept the steward from adding their parity during the truncation.
TEST(CriticalWindow, IsCriticalAgainAfterATruncationDuringAnOutage) {
  Scenario s;
  ScriptedSession a = s.create("a", {.critical_last = 2});
  for (int i = 0; i < 6; ++i) ASSERT_TRUE(a.append("a" + std::to_string(i)).ok());
  s.wait(1min);
  GatePtr outage = s.network().isolate(s.slots(0, 3));
  const bool truncated = a.truncate(3).ok();  // It may be refused.
  outage.reset();
  s.wait(10min);
  ASSERT_TRUE(truncated || a.truncate(3).ok());
  s.wait(1min);

  const auto holders = holders_of(s, s.manifest(kName)->extents(0));
  for (int slot = 3; slot < 6; ++slot) holders[slot]->power_off();
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre(testing::_, "a1", "a2"));
}

// guarantees.md: "Beyond the tolerance, a block is reported as lost". Three machines die, and
// the operator forgets them, so later views have no contact for them. A handle that was idle
// meanwhile keeps its old contacts, which say "not presumed dead" for ever (log.cc,
// `update_holders`). It therefore doubts every verdict and asks etcd again (reader.cc,
// `has_doubts`).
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
TEST_F(ForgottenHolders, NorFromTruncating) {
  lose_the_bulk_blocks(/*forget=*/true);
  for (int attempt = 0; attempt < 3; ++attempt) EXPECT_NE(a.truncate(3).outcome(), "unavailable");
}

TEST_F(ForgottenHolders, ControlWhileTheyAreStillMembers) {
  lose_the_bulk_blocks(/*forget=*/false);
  EXPECT_EQ(a.read(0).outcome(), "lost_for_now");
  EXPECT_NE(a.truncate(3).outcome(), "unavailable");
}

// A roll has been decided, and the write that records it in etcd is late. Half of the old
// extent's nodes restart without their votes, and no fragment is lost. *Lost*
// means that no waiting helps, and callers delete or recover the session (log_end.cc, `lost_end`).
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

// The request that publishes a new session is late, because the creator's machine was suspended or
// etcd was away. No node fails. Returns how a resume ends afterwards.
std::string resume_after_a_create_that_took(Duration delay) {
  Scenario s;
  GatePtr creates = s.hold(requests(Request::kCreate));
  const auto created = ScriptedSession::create(s.client("creator"), kName);
  s.wait(delay);
  creates->release();
  creates.reset();
  s.wait(1min);
  return s.resume("next").outcome();
}

// The nodes have given up the unused slots (kCreationGrace), and the gateway publishes them anyway.
TEST(LateCreate, LeavesNoSessionThatIsLostFromBirth) {
  EXPECT_THAT(resume_after_a_create_that_took(11min), AnyOf("ok", "not_found"));
}
TEST(LateCreate, ControlWithinTenMinutes) {
  EXPECT_THAT(resume_after_a_create_that_took(9min), AnyOf("ok", "not_found"));
}

}  // namespace
}  // namespace shardkeep::sim
