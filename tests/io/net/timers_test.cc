#include <gmock/gmock.h>

#include <ctime>
#include <thread>

#include "tests/io/net/rig.h"

namespace shardkeep::net {
namespace {

using Loop = Rig;

TEST_F(Loop, ItsLongestTurnCountsWorkAndNotWaiting) {
  Clock& clock = loop.runtime().clock;
  const auto processor_time = [] { return 1us * std::clock(); };
  const Pending work = clock.after(0s, [&] {
    for (const auto until = processor_time() + 30ms; processor_time() < until;) {
    }
  });
  const Pending last = clock.after(1s, [&] { loop.stop(); });
  loop.run();
  EXPECT_GE(loop.longest_turn(), 15ms);
  EXPECT_LT(loop.longest_turn(), 500ms);
}

TEST_F(Loop, TimersFireInOrderAndNeverEarlyOrOnceCancelled) {
  Clock& clock = loop.runtime().clock;
  const Time start = now();
  std::vector<int> fired;
  const Pending never = clock.after(Duration::max(), [&] { fired.push_back(-1); });
  const Pending first = clock.after(0s, [&] { fired.push_back(1); });
  Pending cancelled;
  Pending second = clock.after(0s, [&] {
    second.reset();
    cancelled.reset();
    fired.push_back(2);
  });
  cancelled = clock.after(0s, [&] { fired.push_back(-1); });
  const Pending last = clock.after(30ms, [&] { loop.stop(); });
  EXPECT_TRUE(fired.empty());
  loop.run();
  EXPECT_THAT(fired, testing::ElementsAre(1, 2));
  EXPECT_GE(now() - start, 30ms);
}

TEST_F(Loop, AfterAStallAReplyThatHasArrivedBeatsItsTimeout) {
  PlainSocket server;
  Call& call = start(at_port(server.listen_anywhere(8)), numbered(1));
  run_until([&] { return count("net.bytes_sent") > 0; });
  const PlainSocket peer(server.take_caller());

  Pending timeout;
  bool had_reply = false;
  loop.post([&] {
    timeout = loop.runtime().clock.after(0s, [&] {
      had_reply = call.reply.has_value();
      loop.stop();
    });
    peer.offer(flatten(*make_frame(FrameKind::kReply, 1, wire::Reply(), {})));
    std::this_thread::sleep_for(100ms);
  });
  loop.run();
  EXPECT_TRUE(had_reply);
}

TEST_F(Loop, WorkFromAnotherThreadRunsInOrder) {
  int next = 0;
  const std::jthread other([&] {
    for (int i = 0; i < 1000; ++i) loop.post([&, i] { EXPECT_EQ(next++, i); });
    loop.post([&] { loop.stop(); });
  });
  loop.run();
  EXPECT_EQ(next, 1000);
}

}  // namespace
}  // namespace shardkeep::net
