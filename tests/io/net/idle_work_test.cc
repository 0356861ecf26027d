// The order in which an event loop runs urgent events and the work that gives way to them.
#include <gmock/gmock.h>

#include <filesystem>
#include <thread>

#include "io/net/idle_queue.h"
#include "sim/world/world.h"
#include "tests/io/net/rig.h"

namespace shardkeep::net {
namespace {

using IdleTasks = Rig;

TEST_F(IdleTasks, RunInOrderAndNeverOnceCancelled) {
  Clock& clock = loop.runtime().clock;
  std::vector<int> ran;
  Pending cancelled;
  Pending first = clock.when_idle([&] {
    ran.push_back(1);
    cancelled.reset();
    first.reset();
  });
  cancelled = clock.when_idle([&] { ran.push_back(-1); });
  const Pending last = clock.when_idle([&] { ran.push_back(2); });
  run_until([&] { return ran.size() >= 2; });
  EXPECT_THAT(ran, testing::ElementsAre(1, 2));
}

TEST_F(IdleTasks, AreNotStarvedByMoreUrgentWork) {
  Clock& clock = loop.runtime().clock;
  Pending next;
  const std::function<void()> keep_busy = [&] { next = clock.after({}, keep_busy); };
  keep_busy();
  int ran = 0;
  std::vector<Pending> tasks(10);
  for (Pending& task : tasks) task = clock.when_idle([&] { ++ran; });
  run_until([&] { return ran == 10; });
}

TEST_F(IdleTasks, RestForAThirdOfTheTimeThatTheyHaveWorked) {
  Clock& clock = loop.runtime().clock;
  const Pending first = clock.when_idle([&] {
    for (const Time end = now() + 3ms; now() < end;) {
    }
  });
  std::optional<Time> second_began;
  const Pending second = clock.when_idle([&] { second_began = now(); });
  const Time began = now();
  run_until([&] { return second_began.has_value(); });
  EXPECT_GE(*second_began - began, 4ms);
}

// The share of a simulated second that an endless series of tasks gets, if every turn on a core
// costs the thread this wait.
double share_of_idle_tasks(Duration wait) {
  constexpr Duration kTask = 100us;
  sim::World world;
  Clock& clock = world.spawn("node").runtime().clock;
  CoreWaits waits;
  IdleQueue queue(clock, [&] { return waits = {waits.turns + 1, waits.waited + wait}; });
  Duration worked{};
  for (const Time end = clock.now() + 1s; clock.now() < end;) {
    const Pending task = queue.push([&] { world.run_for(kTask); });
    while (!queue.is_ready()) world.run_for(10us);
    queue.run_one();
    worked += kTask;
  }
  return worked / 1.0s;
}

TEST(IdleTasksBesideOtherProcesses, GetTheirLeastShareWhileTheThreadQueuesForACore) {
  EXPECT_NEAR(share_of_idle_tasks(50us), 0.75, 0.02);
  EXPECT_NEAR(share_of_idle_tasks(2ms), 0.125, 0.02);
}

TEST(IdleTasksBesideOtherProcesses, LearnOfTheThreadsTurnsFromTheKernel) {
  const CoreWaits before = read_core_waits();
  if (!std::filesystem::exists("/proc/thread-self/schedstat")) GTEST_SKIP() << "no schedstat";
  std::this_thread::sleep_for(10ms);
  EXPECT_GT(read_core_waits().turns, before.turns);
}

// A stall of this process makes any task overdue, and then one goes first. So most rounds must do.
TEST_F(IdleTasks, AReadOvertakesRepairsRequestsThatCameBeforeIt) {
  constexpr int kRounds = 50;
  ask(numbered(0, wire::REPAIR_BULK));
  ask(numbered(0, wire::PACED));
  int overtaken = 0;
  for (int round = 0; round < kRounds; ++round) {
    echo.seen.clear();
    Call& repair = start(address, numbered(1, wire::REPAIR_BULK));
    ask(numbered(2, wire::PACED));
    await(repair);
    overtaken += echo.seen.front() == 2;
  }
  EXPECT_GT(overtaken, kRounds / 2);
}

}  // namespace
}  // namespace shardkeep::net
