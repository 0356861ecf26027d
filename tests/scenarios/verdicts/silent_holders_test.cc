// When a silent holder may be given up for dead (R11; journal/decisions/verdicts/lost-verdicts.md).
// Each test reads a bulk block that has lost two holders, so that it needs all eight of the others.
#include <deque>

#include "core/manifests/announcer.h"
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

class Verdict : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(a.append("a0").ok());
    holders = s.holders();
    no_repair = s.hold(requests(Request::kGet) & ~from(a.host()));
    holders[0]->power_off();
    holders[1]->power_off();
  }

  // Nodes that hold nothing of the block stall one after another, as on overloaded machines.
  void stall_others_for(Duration span) {
    std::deque<GatePtr> stalled;
    for (const Duration end = s.world().now() + span; s.world().now() < end;) {
      for (Node& node : s.nodes()) {
        if (s.world().now() >= end) return;
        if (std::ranges::count(nodes_of(s.manifest(kName).value()), node.id()) > 0) continue;
        if (stalled.size() == 3) stalled.pop_front();
        stalled.push_back(s.network().isolate({&node.host()}));
        s.wait(1s);
      }
    }
  }

  Scenario s{{.racks = 40}};
  ScriptedSession a = s.create("a");
  std::vector<Node*> holders;
  GatePtr no_repair;
};

TEST_F(Verdict, AHolderThatHasJustAnsweredIsNotCountedAsSilent) {
  const Match from_slow_holder = from(holders[2]->host());
  const Match from_new_holders = replies(Request::kGet) & ~from(hosts_of(holders));
  GatePtr slow = s.hold(from_slow_holder & to(a.host()));
  GatePtr incoming = s.hold(from_new_holders & to(a.host()));
  const Duration began = s.world().now();
  const Future<std::string> read = a.read(0);

  // The read goes on only for the holders that repair has named, which have no fragment yet.
  ASSERT_TRUE(s.until_held(incoming));
  // A read that had given up the slow holder would first wait for it, to prove a loss.
  EXPECT_LT(s.world().now() - began, 5s);
  s.wait(2500ms);  // The dead are presumed dead by then, and the new holders not yet given up.
  slow->release();
  s.wait(1ms);
  incoming.reset();
  s.wait(1s);
  slow.reset();
  EXPECT_EQ(read.outcome(), "ok");
}

TEST_F(Verdict, AHolderThatAnswersNowAndThenIsNotGivenUpThoughTheOthersPresumeItDead) {
  Host& holder = holders[2]->host();
  const GatePtr apart = s.hold((from(holder) & ~to(a.host())) | (to(holder) & ~from(a.host())));
  // Otherwise the reader would tell the others, and they would not presume it dead.
  const GatePtr no_vouches = s.hold(requests(Request::kPing) & [](const Packet& packet) {
    return !packet.request->ping().vouches_for().empty();
  });
  s.wait(20s);
  GatePtr slow = s.hold(from(holder) & to(a.host()));
  const Future<std::string> read = a.read(0);
  for (int i = 0; i < 4; ++i) {
    s.wait(2500ms);
    slow->release(replies(Request::kPing));
  }
  slow.reset();
  EXPECT_EQ(read.outcome(), "ok");
}

TEST_F(Verdict, NoSilentHolderIsGivenUpEarlyWhileSuspicionsOfOthersKeepProvingWrong) {
  GatePtr starved = s.network().isolate({&holders[2]->host()});
  const Future<std::string> read = a.read(0);
  stall_others_for(9s);
  starved.reset();
  EXPECT_EQ(read.outcome(), "ok");
}

TEST_F(Verdict, ADeadHolderIsGivenUpAfterThreeSecondsIfTheOthersAgree) {
  holders[2]->power_off();
  s.wait(15s);
  const Duration began = s.world().now();
  const Result<std::string> read = a.read(0).wait();
  ASSERT_TRUE(read.is(ErrorCode::kLostForNow));
  EXPECT_THAT(read.error().lost_blocks, ElementsAre(0));
  EXPECT_THAT((s.world().now() - began) / 1ms,
              testing::AllOf(testing::Ge(2750), testing::Le(4000)));
}

TEST_F(Verdict, ADeadHolderIsGivenUpAfterTenSecondsThoughTheOthersAreNeverCalm) {
  holders[2]->power_off();
  const Future<std::string> read = a.read(0);
  stall_others_for(11s);
  ASSERT_TRUE(read.is_ready());
  EXPECT_EQ(read.outcome(), "lost_for_now");
}

TEST_F(Verdict, AHolderThatOnlyThisClientCannotReachIsGivenUpAfterTenSeconds) {
  GatePtr cut = s.network().cut({&a.host()}, {&holders[2]->host()});
  const Duration began = s.world().now();
  EXPECT_EQ(a.read(0).outcome(), "lost_for_now");
  EXPECT_THAT((s.world().now() - began) / 1ms,
              testing::AllOf(testing::Ge(9250), testing::Le(11'000)));
  cut.reset();
  s.wait(1s);
  EXPECT_EQ(a.read(0).outcome(), "ok");
}

// The last round of questions may take seconds, and the manifest was read before it.
TEST_F(Verdict, IsNotGivenIfRepairHasMadeTheBlockReadableDuringTheLastQuestions) {
  GatePtr cut = s.network().cut({&a.host()}, {&holders[2]->host()});
  const GatePtr questions =
      s.hold(requests(Request::kGet) & from(a.host()) & to(hosts_of(holders, 2, 4)) &
             [](const Packet& packet) { return packet.request->get().for_verdict(); });
  const Future<std::string> read = a.read(0);
  ASSERT_TRUE(s.until_held(questions));
  // The holder is heard once more, so it is waited for.
  cut.reset();
  s.wait(100ms);
  cut = s.network().cut({&a.host()}, {&holders[2]->host()});
  no_repair.reset();
  s.wait(5s);
  ASSERT_EQ((*s.open("a")).read(0).outcome(), "ok");
  EXPECT_EQ(read.outcome(), "ok");
}

TEST_F(Verdict, APauseOfTheClientIsNotTheHoldersSilence) {
  GatePtr cut = s.network().cut({&a.host()}, {&holders[2]->host()});
  const Future<std::string> read = a.read(0);
  s.wait(4s);
  s.client("a").process().pause();
  s.wait(15s);
  s.client("a").process().resume();
  s.wait(3s);
  cut.reset();
  EXPECT_EQ(read.outcome(), "ok");
}

// Its link delivers one reply every two seconds, all of them to another client.
class FloodedLink : public Verdict {
 protected:
  void SetUp() override {
    Verdict::SetUp();
    no_repair = s.hold(requests(Request::kGet) & ~from(a.host()) & ~from(other.host()));
    // The append ended at a majority. If this holder's answer to it were held, its ten seconds
    // would begin now, and not with a test's read.
    s.wait(1ms);
    queue = s.hold(from(holders[2]->host()));
  }

  void serve_the_other_client_for(Duration span) {
    for (const Duration end = s.world().now() + span; s.world().now() < end;) {
      serve_the_other_client_after(2s);
    }
  }

  void serve_the_other_client_after(Duration pause) {
    const Future<std::string> read = other.read(0);
    s.wait(pause);
    queue->release(to(other.host()));
  }

  ScriptedSession other = *s.open("other");
  GatePtr queue;
};

TEST_F(FloodedLink, AClientThatGetsItsBytesNeverHearsOfALoss) {
  std::vector<Future<std::string>> reads;
  for (int i = 0; i < 12; ++i) {
    reads.push_back(other.read(0));
    s.wait(2s);
    queue->release(to(other.host()));
  }
  queue.reset();
  for (const Future<std::string>& read : reads) EXPECT_EQ(read.outcome(), "ok");
}

TEST_F(FloodedLink, AHolderThatAnswersOnlyAnotherClientIsGivenItsTenSeconds) {
  serve_the_other_client_for(10s);
  const Future<std::string> read = a.read(0);
  serve_the_other_client_for(8s);
  queue.reset();
  EXPECT_EQ(read.outcome(), "ok");
}

TEST_F(FloodedLink, AClientThatGetsNoByteWaitsForAsLongAsAnotherGetsSome) {
  const Future<std::string> read = a.read(0);
  serve_the_other_client_for(25s);
  queue.reset();
  EXPECT_EQ(read.outcome(), "ok");
  EXPECT_EQ(a.read(0).outcome(), "ok");
}

// A short queue drops packets, so gossip may get through while one connection starves.
TEST_F(FloodedLink, AClientWaitsJustAsLongForAHolderThatNobodySuspects) {
  no_repair = s.hold(requests(Request::kRebuild));
  queue = s.hold(from(holders[2]->host()) & (to(a.host()) | to(other.host())));
  const Future<std::string> read = a.read(0);
  serve_the_other_client_for(25s);
  queue.reset();
  EXPECT_EQ(read.outcome(), "ok");
}

// The link may spend seconds on packets that it has sent before, or whose connection has ended.
TEST_F(FloodedLink, AHolderWhosePausesGrowIsGivenItsTenSeconds) {
  serve_the_other_client_for(6s);
  const Future<std::string> read = a.read(0);
  serve_the_other_client_after(9s);
  queue.reset();
  EXPECT_EQ(read.outcome(), "ok");
}

TEST_F(FloodedLink, AHolderThatThenDiesIsGivenUpInTime) {
  serve_the_other_client_for(6s);
  serve_the_other_client_after(14s);
  const Duration last_answer = s.world().now();
  EXPECT_EQ(a.read(0).outcome(), "lost_for_now");
  EXPECT_LT(s.world().now() - last_answer, 11s);
}

TEST_F(FloodedLink, AnEarlierFloodDoesNotDelayAVerdict) {
  no_repair = s.hold(requests(Request::kRebuild));
  serve_the_other_client_for(6s);
  serve_the_other_client_after(14s);
  queue.reset();
  s.wait(30s);
  queue = s.hold(from(holders[2]->host()));
  const Duration last_answer = s.world().now();
  EXPECT_EQ(a.read(0).outcome(), "lost_for_now");
  EXPECT_LT(s.world().now() - last_answer, 10s);
}

TEST_F(FloodedLink, BytesThatCameJustBeforeTheSuspicionPutOffTheVerdict) {
  no_repair = s.hold(requests(Request::kRebuild));
  queue = s.hold(from(holders[2]->host()) & (to(a.host()) | to(other.host())));
  const Future<std::string> read = a.read(0);
  serve_the_other_client_after(1100ms);
  s.wait(5ms);
  GatePtr rest = s.hold(from(holders[2]->host()));  // Nobody has suspected it so far.
  s.wait(7900ms);
  rest.reset();
  queue.reset();
  EXPECT_EQ(read.outcome(), "ok");
}

// Its many reads keep asking the other holders, whose slow answers do not refill its budget.
TEST_F(FloodedLink, AClientWhoseBudgetIsSpentStillVouches) {
  std::optional<Future<std::string>> read;
  GatePtr busy = s.hold(to(other.host()) & ~from(holders[2]->host()));
  std::vector<Future<std::string>> reads;
  for (int tick = 1; tick <= 100; ++tick) {
    for (int i = 0; i < 10; ++i) reads.push_back(other.read(0));
    if (tick == 55) read = a.read(0);
    s.wait(200ms);
    if (tick % 10 == 0) queue->release(to(other.host()) & replies(Request::kPing));
    s.wait(1ms);
    busy->release();
  }
  busy.reset();
  queue.reset();
  EXPECT_EQ(read->outcome(), "ok");
}

TEST_F(FloodedLink, AClientThatLiesDelaysAVerdictOnlyToTenSeconds) {
  KNOWN_BUG("S605", "read.is_ready");
  Request ping;
  ping.mutable_ping()->set_vouches_for(holders[2]->host().address);
  const Future<std::string> read = a.read(0);
  for (int second = 0; second < 11; ++second, s.wait(1s)) ask(s.client("liar"), *holders[3], ping);
  ASSERT_TRUE(read.is_ready());
  EXPECT_EQ(read.outcome(), "lost_for_now");
}

// Nobody can tell it from a client at the head of a long queue.
class LiarAboutADeadHolder : public Verdict {
 protected:
  void lie_for(Duration span) {
    Request ping;
    ping.mutable_ping()->set_vouches_for(holders[2]->host().address);
    for (const Duration end = s.world().now() + span; s.world().now() < end; s.wait(1s)) {
      ask(s.client("liar"), *holders[3], ping);
    }
  }
};

TEST_F(LiarAboutADeadHolder, DelaysAVerdictOnlyToTenSecondsAfterItsLastLie) {
  holders[2]->power_off();
  const Future<std::string> read = a.read(0);
  lie_for(11s);
  s.wait(10s);
  ASSERT_TRUE(read.is_ready());
  EXPECT_EQ(read.outcome(), "lost_for_now");
}

TEST_F(LiarAboutADeadHolder, DelaysNoVerdictIfItsMachineRefusesConnections) {
  holders[2]->crash();
  const Future<std::string> read = a.read(0);
  lie_for(11s);
  ASSERT_TRUE(read.is_ready());
  EXPECT_EQ(read.outcome(), "lost_for_now");
}

TEST_F(LiarAboutADeadHolder, DelaysNoVerdictOnceTheHolderHasBeenSuspectedForTwoMinutes) {
  holders[2]->power_off();
  lie_for(135s);
  const Future<std::string> read = a.read(0);
  lie_for(4s);
  ASSERT_TRUE(read.is_ready());
  EXPECT_EQ(read.outcome(), "lost_for_now");
}

}  // namespace
}  // namespace shardkeep::sim
