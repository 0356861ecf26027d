// Shows that each condition of workloads/FORMAT.md is what it says in the fleet simulator. All
// times are virtual.
#include "lab/fleet/network.h"

#include <gtest/gtest.h>

#include "lab/fleet/costs.h"
#include "lab/fleet/process.h"

namespace shardkeep::fleet {
namespace {

constexpr double kGigabit = 125e6;
constexpr size_t kLargeBytes = 119'500;  // One millisecond of a link, with the frames' overhead.

double in_ms(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}
const double kLatencyMs = in_ms(costs.latency);

// Four racks of two hosts, each on a shard of its own. Hosts 0 to 3 are in one zone, 4 to 7 in
// another.
class World {
 public:
  explicit World(Network::Settings settings = {}, double uplink = 0) : network(settings) {
    for (size_t i = 0; i < 4; ++i) {
      Switch& rack = network.add_rack(engine.shard(i), uplink, i < 2 ? "east" : "west");
      network.add_host(rack, kGigabit);
      network.add_host(rack, kGigabit);
    }
  }

  // Once it has arrived, the result says after how many milliseconds.
  const double& send(size_t from, size_t to, size_t bytes, Queue queue = Queue::kUnmarked) {
    auto probe = std::make_unique<Probe>(network.host(to), engine.now(), took_ms_.emplace_back(-1));
    probe->queue = queue;
    Packet::send(std::move(probe), network.host(from), network.host(to), bytes, engine.now());
    return took_ms_.back();
  }

  // Gives the time of the last of them.
  const double& flood(size_t from, size_t to, int milliseconds, Queue queue = Queue::kUnmarked) {
    for (int i = 1; i < milliseconds; ++i) send(from, to, kLargeBytes, queue);
    return send(from, to, kLargeBytes, queue);
  }

  double one_way_ms(size_t from, size_t to, Queue queue = Queue::kUnmarked) {
    const double& took_ms = send(from, to, 0, queue);
    run_for(1s);
    return took_ms;
  }

  void run_for(Duration duration) { engine.run_until(engine.now() + duration); }

  Engine engine{4, 1, costs.latency};
  Network network;

 private:
  class Probe final : public Packet {
   public:
    Probe(Host& to, Time sent, double& took_ms) : to_(to), sent_(sent), took_ms_(took_ms) {}
    void arrive(std::unique_ptr<Packet>) override { took_ms_ = in_ms(to_.shard().now() - sent_); }

   private:
    Host& to_;
    Time sent_;
    double& took_ms_;
  };

  std::deque<double> took_ms_;
};

TEST(Queue, ASmallMessageWaitsForOneFullQueueHoweverLongTheBacklog) {
  for (const Duration queue : {Duration(1500us), Duration(20ms)}) {
    World world({.queue = queue});
    const double& flood_ms = world.flood(2, 0, 50);
    world.flood(4, 0, 50);
    world.run_for(40ms);
    EXPECT_NEAR(world.one_way_ms(6, 0), in_ms(queue) + kLatencyMs, 0.02);
    EXPECT_NEAR(flood_ms, 100, 1.5) << "the link stays full";
  }
}

TEST(Queue, MessagesThatFindItFullAreCounted) {
  World world({.queue = 4500us});
  world.flood(2, 0, 5);
  world.run_for(1s);
  EXPECT_EQ(world.network.overflows(), 0);
  world.flood(2, 0, 8);
  world.run_for(1s);
  EXPECT_EQ(world.network.overflows(), 3);
}

TEST(Priorities, WithoutThemMarksChangeNothing) {
  World world;
  world.flood(0, 2, 10, Queue::kCs1AndLe);
  EXPECT_NEAR(world.one_way_ms(0, 4, Queue::kCs4AndAbove), 10 + kLatencyMs, 0.02);
}

// Each route is a sender and a receiver. The four of them meet at one link, and at no other.
struct Bottleneck {
  const char* name;
  double uplink;
  std::array<std::pair<size_t, size_t>, kQueues> routes;
};

TEST(Priorities, EachQueueIsEmptiedBeforeTheNextAtEveryKindOfLink) {
  const Bottleneck bottlenecks[] = {
      {"the sender's link", 0, {{{0, 2}, {0, 3}, {0, 4}, {0, 6}}}},
      {"the receiver's link", 0, {{{2, 0}, {3, 0}, {4, 0}, {6, 0}}}},
      {"the senders' uplink", kGigabit, {{{0, 2}, {1, 4}, {0, 6}, {1, 3}}}},
      {"the receivers' uplink", kGigabit, {{{2, 0}, {4, 1}, {6, 0}, {3, 1}}}},
  };
  for (const auto& [name, uplink, routes] : bottlenecks) {
    World world({.priorities = true}, uplink);
    std::array<const double*, kQueues> took_ms{};
    // The least urgent come first, so that every other has to pass them.
    for (size_t queue = kQueues; queue-- > 0;) {
      const auto [from, to] = routes[queue];
      took_ms[queue] = &world.flood(from, to, 100, static_cast<Queue>(queue));
    }
    world.run_for(1s);
    for (size_t queue = 0; queue < kQueues; ++queue) {
      EXPECT_NEAR(*took_ms[queue], 100.0 * (queue + 1), 4) << "queue " << queue << " of " << name;
    }
  }
}

TEST(Priorities, AnUrgentMessagePassesAFloodAndALessUrgentOneWaitsForAllOfIt) {
  World world({.queue = 2ms, .priorities = true});
  world.flood(2, 0, 50);
  world.flood(4, 0, 50);
  world.run_for(10ms);
  const double& urgent_ms = world.send(6, 0, 0, Queue::kCs2AndCs3);
  const double& equal_ms = world.send(7, 0, 0, Queue::kUnmarked);
  EXPECT_NEAR(world.one_way_ms(3, 0, Queue::kCs1AndLe), 90, 1);
  EXPECT_NEAR(urgent_ms, kLatencyMs, 0.02);
  EXPECT_NEAR(equal_ms, 2 + kLatencyMs, 0.02);
}

TEST(ZoneRoundTrip, HalfOfItIsAddedEachWayAndOnlyBetweenZones) {
  World world({.zone_round_trip = 2ms});
  EXPECT_NEAR(world.one_way_ms(0, 1), kLatencyMs, 0.02);
  EXPECT_NEAR(world.one_way_ms(0, 2), kLatencyMs, 0.02);
  EXPECT_NEAR(world.one_way_ms(0, 4), 1 + kLatencyMs, 0.02);
  EXPECT_NEAR(world.one_way_ms(4, 0), 1 + kLatencyMs, 0.02);
}

TEST(Delay, IsAddedBetweenAllRacksOnTopOfZonesAndCostsNoBandwidth) {
  World world({.zone_round_trip = 2ms});
  world.network.set_delay(10ms, world.engine.now());
  EXPECT_NEAR(world.one_way_ms(0, 1), kLatencyMs, 0.02);
  EXPECT_NEAR(world.one_way_ms(2, 0), 5 + kLatencyMs, 0.02);
  EXPECT_NEAR(world.one_way_ms(0, 4), 6 + kLatencyMs, 0.02);
  const double& flood_ms = world.flood(0, 2, 100);
  world.run_for(1s);
  EXPECT_NEAR(flood_ms, 105 + kLatencyMs, 0.1);
}

TEST(Delay, ItsEndReordersNothing) {
  World world;
  world.network.set_delay(10ms, world.engine.now());
  const double& first_ms = world.send(0, 2, 0);
  world.run_for(1ms);
  world.network.set_delay({}, world.engine.now());
  EXPECT_GE(1 + world.one_way_ms(0, 2), first_ms);
  EXPECT_NEAR(world.one_way_ms(0, 2), kLatencyMs, 0.02);
}

// Gives a process a task of this length at each period, and returns how long each waited to start.
std::vector<double> waits_ms(uint32_t spinning_threads, Duration work, Duration period) {
  World world;
  world.network.host(0).spinning_threads_per_core = spinning_threads;
  Process process(world.network, world.network.host(0), 1, {});
  std::vector<double> waits;
  for (int i = 0; i < 1000; ++i) {
    const Time due = process.now() + i * period;
    process.at(due, [&, due] {
      waits.push_back(in_ms(process.now() - due));
      uncharged_cpu += work;
    });
  }
  world.run_for(10s);
  std::ranges::sort(waits);
  return waits;
}

TEST(Busy, AThreadThatAlwaysHasWorkGetsItsFairShareOfTheCore) {
  EXPECT_NEAR(waits_ms(0, 100us, {}).back(), 100, 1);
  EXPECT_NEAR(waits_ms(2, 100us, {}).back(), 300, 5);
}

TEST(Busy, AThreadWithLittleWorkMostlyRunsAtOnceAndSometimesWaitsForMilliseconds) {
  EXPECT_EQ(waits_ms(0, 50us, 1ms).back(), 0);
  const std::vector<double> waits = waits_ms(2, 50us, 1ms);
  EXPECT_EQ(waits.at(800), 0);
  EXPECT_GT(waits.at(990), 2);
}

// How long the first two hosts' processes take, if each has 1,000 tasks on bytes of 100 µs.
double busy_for_ms(size_t processes, uint32_t threads, size_t shared_cores) {
  World world;
  if (shared_cores > 0) world.network.host(0).rack.cores = std::make_shared<Cores>(shared_cores);
  const Time began = world.engine.now();
  Time ended = began;
  std::deque<Process> all;
  for (size_t host = 0; host < processes; ++host) {
    Process& process = all.emplace_back(world.network, world.network.host(host), 1,
                                        Process::Limits{.threads = threads});
    for (int i = 0; i < 1000; ++i) {
      process.at(began, [&] {
        ended = process.now();
        uncharged_cpu += 100us;
      });
    }
  }
  world.run_for(1s);
  return in_ms(ended - began);
}

TEST(Cores, ABusyClientSpreadsItsWorkOnBytesOverItsThreads) {
  EXPECT_NEAR(busy_for_ms(1, 1, 0), 100, 1);
  EXPECT_LT(busy_for_ms(1, 4, 0), 50);
}

TEST(Cores, TheProcessesOfOneMachineShareThem) {
  EXPECT_NEAR(busy_for_ms(2, 1, 2), 100, 1);
  EXPECT_NEAR(busy_for_ms(2, 1, 1), 200, 2);
  EXPECT_NEAR(busy_for_ms(1, 4, 1), 100, 2) << "threads make no cores";
}

TEST(IdleWork, TakesThreeQuartersOfTheThreadAndDelaysAnotherTaskByOneOfItsOwn) {
  World world;
  Process process(world.network, world.network.host(0), 1, {});
  const Time began = process.now();
  Time ended = began;
  std::vector<Pending> idle_work;
  for (int i = 0; i < 1000; ++i) {
    idle_work.push_back(process.when_idle([&] {
      ended = process.now();
      uncharged_cpu += 100us;
    }));
  }
  Duration longest_wait{};
  for (Time due = began; due < began + 100ms; due += 1030us) {
    process.at(due, [&, due] { longest_wait = std::max(longest_wait, process.now() - due); });
  }
  world.run_for(1s);
  EXPECT_NEAR(in_ms(ended - began), 133, 2);
  EXPECT_LE(longest_wait, 100us + costs.per_wake_up);
}

TEST(Connections, AtTheLimitOnlyIdleOnesAreClosed) {
  Connections connections(4);
  const Connection* busy = connections.begin_call(0).first;
  for (uint32_t number = 1; number < 100; ++number)
    --connections.begin_call(number).first->open_calls;
  EXPECT_EQ(connections.all().size(), 4);
  EXPECT_EQ(connections.begin_call(0).first, busy);
  EXPECT_EQ(busy->open_calls, 2);
  for (uint32_t number = 100; number < 110; ++number) connections.begin_call(number);
  EXPECT_EQ(connections.all().size(), 11);
}

}  // namespace
}  // namespace shardkeep::fleet
