// The worker threads by themselves, and under the transport.
#include <sys/eventfd.h>

#include <atomic>
#include <future>
#include <thread>

#include "io/net/limits.h"
#include "io/net/worker_pool.h"
#include "tests/io/net/rig.h"

namespace shardkeep::net {
namespace {

class Workers : public Rig {
 protected:
  Workers() : Rig(kEagerThreads) { start_workers(loop); }

  Pending run(
      std::function<void()> work, std::function<void()> done = [] {}) {
    return loop.runtime().executor.run(kMiB, std::move(work), std::move(done));
  }
};

TEST_F(Workers, SmallWorkIsDoneAtOnce) {
  bool worked = false;
  EXPECT_EQ(loop.runtime().executor.run(
                kKiB, [&] { worked = true; }, [] { FAIL(); }),
            nullptr);
  EXPECT_TRUE(worked);
}

TEST_F(Workers, ALoopThatMostlyWaitsDoesLargeWorkItself) {
  EventLoop slow({}, {.threads = {.most_threads = 4}});
  for (int i = 0; i < 10; ++i) {
    const auto wait = [] { std::this_thread::sleep_for(2 * kLoadPeriod); };
    EXPECT_EQ(slow.runtime().executor.run(kMiB, wait, [] { FAIL(); }), nullptr);
  }
  EXPECT_FALSE(slow.runtime().counters.values().contains("threads.started"));
}

// A pool whose loop hardly runs, while the test says how long it has waited for a core.
class BusyHost : public testing::Test, public Clock {
 protected:
  Time now() const override { return time; }
  Duration wall_time() const override { return {}; }
  Pending after(Duration /*delay*/, std::function<void()> /*fire*/) override { return nullptr; }

  WorkerPool make_pool(bool makes_up_for_waits) {
    return {
        io, *this, counters, {.most_threads = 4, .makes_up_for_waits = makes_up_for_waits}, [this] {
          return waits;
        }};
  }
  bool shares_after_waiting(WorkerPool& pool, std::chrono::minutes of_an_hour) {
    time += 1h;
    waits.waited += of_an_hour;
    return pool.would_watch(kMiB);
  }

  Time time{};
  CoreWaits waits;
  Counters counters;
  boost::asio::io_context io;
};

TEST_F(BusyHost, AClientHasWorkersForAsLongAsItMostlyWaitsForACore) {
  WorkerPool pool = make_pool(true);
  EXPECT_FALSE(shares_after_waiting(pool, 30min));
  EXPECT_TRUE(shares_after_waiting(pool, 50min));
  EXPECT_EQ(counters.values().at("threads.started"), 3);
  EXPECT_TRUE(shares_after_waiting(pool, 30min));
  EXPECT_FALSE(shares_after_waiting(pool, 10min));
}

TEST_F(BusyHost, AStarvedLoopTakesItsSocketsBackAfterAPauseButNotWheneverItIsLate) {
  WorkerPool pool = make_pool(true);
  ASSERT_TRUE(shares_after_waiting(pool, 50min));
  const int silent = eventfd(0, 0);
  const Pending closing = on_destruction([silent] { close(silent); });
  bool has_ended = false;
  const auto watch = pool.watch(
      {.socket = silent, .report = [&](bool ended) { has_ended = ended; }}, Watcher::Next::kWait);
  const auto stall = [&] {
    pool.allow_watches(false);
    io.restart();
    io.poll();
  };
  stall();
  EXPECT_FALSE(has_ended);
  time += 1h;
  stall();
  EXPECT_TRUE(has_ended);
}

TEST_F(BusyHost, ANodeTakesOnNoWorkersForWaiting) {
  WorkerPool pool = make_pool(false);
  EXPECT_FALSE(shares_after_waiting(pool, 59min));
}

TEST_F(BusyHost, AStarvedLoopLeavesEvenTheSmallWritesOfAWatchedSocketToAWorker) {
  WorkerPool pool = make_pool(true);
  ASSERT_TRUE(shares_after_waiting(pool, 50min));
  const int silent = eventfd(0, 0);
  const Pending closing = on_destruction([silent] { close(silent); });
  const auto watch = pool.watch({.socket = silent}, Watcher::Next::kWait);
  std::promise<std::thread::id> worked_on;
  auto thread = worked_on.get_future();
  const Pending job = watch->run(
      1, [&] { worked_on.set_value(std::this_thread::get_id()); }, [] {});
  EXPECT_NE(thread.get(), std::this_thread::get_id());
  EXPECT_FALSE(pool.may_need_help());
}

TEST_F(Workers, AsManyJobsRunAtOnceAsThereAreThreadsAndEachIsReportedOnTheLoop) {
  const size_t threads = kEagerThreads.threads.most_threads;
  std::atomic<size_t> begun = 0;
  size_t reported = 0;
  std::vector<Pending> jobs;
  const auto wait_for_all = [&] {
    for (++begun; begun < threads;) std::this_thread::yield();
  };
  for (size_t i = 0; i < threads; ++i) {
    jobs.push_back(run(wait_for_all, [&, home = std::this_thread::get_id()] {
      EXPECT_EQ(std::this_thread::get_id(), home);
      ++reported;
    }));
  }
  run_until([&] { return reported == threads; });
  EXPECT_EQ(count("threads.started"), threads - 1);
}

TEST_F(Workers, CancellingWaitsForWorkThatHasBegunAndReportsNothing) {
  std::promise<void> begun;
  bool ended = false;
  Pending job = run(
      [&] {
        begun.set_value();
        std::this_thread::sleep_for(50ms);
        ended = true;
      },
      [] { FAIL(); });
  const Pending second = run([] {});  // A lone job would wait for the loop.
  begun.get_future().wait();
  job = nullptr;
  EXPECT_TRUE(ended);
  run_for(10ms);
}

TEST_F(Workers, CancellingDropsWorkThatHasNotBegun) {
  std::promise<void> release;
  std::vector<Pending> in_the_way;
  const auto wait = [released = release.get_future().share()] { released.wait(); };
  while (in_the_way.size() < count("threads.started")) in_the_way.push_back(run(wait));
  run([] { FAIL(); }, [] { FAIL(); }).reset();
  release.set_value();
  run_for(10ms);
}

TEST_F(Workers, TheyEndWhenIdleAndReturnWhenNeeded) {
  run_until([&] { return count("threads.stopped") == count("threads.started"); });
  start_workers(loop);
  bool reported = false;
  const Pending job = run([] {}, [&] { reported = true; });
  run_until([&] { return reported; });
  EXPECT_GT(count("threads.started"), count("threads.stopped"));
}

TEST_F(Workers, EachCallGetsItsOwnReplyWhileOthersAreCancelledAtRandom) {
  const uint64_t shared_before = count("threads.shared_jobs");
  expect_exact_echoes_amid_cancellations(address);
  EXPECT_GT(count("threads.shared_jobs"), shared_before);
  EXPECT_GT(count("threads.watches"), 0);
}

TEST_F(Workers, AReplysWaitForAThreadIsNotStampedAsAWaitInTheNetwork) {
  echo.holds = true;
  Call& call = start(address, numbered(1));
  run_until([&] { return !echo.held.empty(); });
  echo.held.front()({}, {});
  const Time before_its_turn = now();
  EXPECT_GE(time_of(await(call).sent_ns()), before_its_turn);
}

TEST_F(Workers, APayloadIsShownInOrderAsItLands) {
  const auto sent = pattern(4 * kMiB);
  std::vector<std::byte> received(sent.size());
  std::vector<std::byte> shown;
  const auto show = [&](ByteView part) { shown.insert(shown.end(), part.begin(), part.end()); };
  EXPECT_EQ(ask(numbered(1), {sent, received, show}).status(), wire::Reply::OK);
  EXPECT_TRUE(shown == sent);
}

TEST_F(Workers, CancellingAHalfReceivedReplyLeavesTheReceiveBufferAlone) {
  const auto sent = pattern(kMaxPayloadBytes);
  std::vector<std::byte> received(sent.size());
  std::atomic<bool> has_begun = false;
  Call& call = start(address, numbered(1), {sent, received, [&](ByteView) { has_begun = true; }});
  run_until([&] { return has_begun.load(); });
  call.pending.reset();
  std::ranges::fill(received, std::byte{7});
  EXPECT_EQ(ask(numbered(2)).free_bytes(), 2);  // On the same connection.
  EXPECT_EQ(std::ranges::count(received, std::byte{7}), std::ssize(received));
}

TEST_F(Workers, AServerThatIsLostInMidTransferFailsTheCalls) {
  const auto sent = pattern(kMaxPayloadBytes);
  echo.holds = true;
  for (uint32_t i = 0; i < 8; ++i) start(address, numbered(i), {.payload = sent});
  run_until([&] { return !echo.seen.empty(); });
  listening.reset();
  for (Call& call : calls) EXPECT_EQ(await(call).status(), wire::Reply::UNREACHABLE);
}

}  // namespace
}  // namespace shardkeep::net
