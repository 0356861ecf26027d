// The worker threads by themselves, and under the transport.
#include <atomic>
#include <future>
#include <thread>

#include "io/net/limits.h"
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
