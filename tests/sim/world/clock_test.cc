#include <gmock/gmock.h>

#include "sim/world/world.h"

namespace shardkeep::sim {
namespace {

using testing::ElementsAre;

struct VirtualClock : testing::Test {
  void set_timer(Process& process, Duration delay, int name) {
    timers.push_back(process.after(delay, [this, name] { fired.push_back(name); }));
  }

  World world;
  std::vector<Pending> timers;
  std::vector<int> fired;
};

TEST_F(VirtualClock, TimersFireByDueTimeThenInTheOrderOfSetting) {
  Process& process = world.spawn("a", -123'456);
  set_timer(process, 2s, 1);
  set_timer(process, 1s, 2);
  set_timer(process, 2s, 3);
  set_timer(process, 1s, 4);
  timers.pop_back();
  world.run_for(3s);
  EXPECT_THAT(fired, ElementsAre(2, 1, 3));
}

TEST_F(VirtualClock, ASkewedTimerIsOnTimeByItsOwnClock) {
  Process& fast = world.spawn("a", 250'000);
  const Time start = fast.now();
  set_timer(fast, 10s, 1);
  ASSERT_TRUE(world.run_until([&] { return !fired.empty(); }));
  EXPECT_EQ(fast.now() - start, 10s);
  EXPECT_EQ(world.now(), 8s);
}

TEST_F(VirtualClock, APauseDelaysTimersButNotTheClock) {
  Process& process = world.spawn("a");
  const Time start = process.now();
  set_timer(process, 2s, 1);
  set_timer(process, 1s, 2);
  set_timer(process, 1s, 3);
  process.pause();
  world.run_for(5s);
  EXPECT_TRUE(fired.empty());
  timers.pop_back();
  process.resume();
  world.run_for(0s);
  EXPECT_THAT(fired, ElementsAre(2, 1));
  EXPECT_EQ(process.now() - start, 5s);
}

TEST_F(VirtualClock, ADeadProcessHasNoTimers) {
  Process& process = world.spawn("a");
  set_timer(process, 1s, 1);
  process.kill();
  world.run_for(5s);
  EXPECT_TRUE(fired.empty());
}

}  // namespace
}  // namespace shardkeep::sim
