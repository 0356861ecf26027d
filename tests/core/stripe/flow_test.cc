#include "core/flow/throttle.h"

#include <gtest/gtest.h>

#include "sim/world/world.h"

namespace shardkeep {
namespace {

// Always wants more, over a link of its own that carries one piece after another.
class Download : Throttle::Consumer {
 public:
  Download(wire::Priority priority, double link_bytes_per_s)
      : priority_(priority), link_bytes_per_s_(link_bytes_per_s) {
    throttle.want(throttle.ticket(priority), *this);
  }

  uint64_t bytes_in(Duration span) {
    const uint64_t before = arrived_bytes_;
    world_.run_for(span);
    return arrived_bytes_ - before;
  }

  // What arrives meanwhile is seen all at once, afterwards.
  void stall(Duration span) { stalled_until_ = runtime_.clock.now() + span; }

 private:
  sim::World world_;
  Runtime runtime_ = world_.spawn("reader").runtime();

 public:
  Throttle throttle{runtime_, Throttle::Direction::kIn};
  Duration others_queue{};

 private:
  bool pull() override {
    const Time now = runtime_.clock.now();
    const auto flight = throttle.on_asked(priority_, throttle.piece_bytes(priority_));
    const std::chrono::duration<double> takes(flight.bytes / link_bytes_per_s_);
    free_at_ = std::max(free_at_, now) + std::chrono::duration_cast<Duration>(takes);
    const Time due = std::max(free_at_ + 100us + others_queue, stalled_until_);
    flights_.push_back(runtime_.clock.after(due - now, [this, flight] {
      arrived_bytes_ += flight.bytes;
      throttle.on_arrived(flight);
    }));
    return true;
  }

  const wire::Priority priority_;
  const double link_bytes_per_s_;
  Time free_at_{};
  Time stalled_until_{};
  uint64_t arrived_bytes_ = 0;
  std::vector<Pending> flights_;
};

TEST(Throttle, BulkYieldsOnAFastLinkToAQueueThatItWouldIgnoreOnASlowOne) {
  const auto share_kept = [](double link_bytes_per_s) {
    Download bulk(wire::RESUME_BULK, link_bytes_per_s);
    bulk.bytes_in(1s);
    bulk.others_queue = 2ms;
    return bulk.bytes_in(200ms) / (link_bytes_per_s / 5);
  };
  EXPECT_GT(share_kept(60e6), 0.9);
  EXPECT_LT(share_kept(3e9), 0.2);
}

TEST(Throttle, BurstsAfterStallsDoNotPassForAFastLink) {
  Download stream(wire::RESUME_CRITICAL, 60e6);
  for (int i = 0; i < 20; ++i) {
    stream.stall(50ms);
    stream.bytes_in(100ms);
    EXPECT_EQ(stream.throttle.speed(), 1);
  }
}

uint64_t bytes_per_s_behind(Duration others_queue, wire::Priority priority) {
  Download repair(priority, 60e6);
  repair.bytes_in(100ms);
  repair.others_queue = others_queue;
  repair.bytes_in(5s);
  return repair.bytes_in(10s) / 10;
}

TEST(Throttle, RebuildsKeepMovingWhenEveryPieceIsLateAndMaintenanceYields) {
  EXPECT_GT(bytes_per_s_behind(200ms, wire::REPAIR_NO_MARGIN), 900'000);
  EXPECT_GT(bytes_per_s_behind(200ms, wire::REPAIR_BULK), 900'000);
  EXPECT_LT(bytes_per_s_behind(200ms, wire::MAINTENANCE), 100'000);
}

TEST(Throttle, OnlyBlocksWithNoMarginInsistOnABusyLink) {
  EXPECT_GT(bytes_per_s_behind(45ms, wire::REPAIR_NO_MARGIN), 900'000);
  for (const auto priority : {wire::REPAIR_RESUMED, wire::REPAIR_CRITICAL, wire::REPAIR_BULK}) {
    EXPECT_LT(bytes_per_s_behind(45ms, priority), 200'000);
  }
}

}  // namespace
}  // namespace shardkeep
