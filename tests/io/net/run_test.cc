// When a class of traffic has lasted long enough for a connection of its own.
#include "io/net/run.h"

#include <gtest/gtest.h>

namespace shardkeep::net {
namespace {

// Of a stream that keeps one large call open at a time.
Duration time_until_long(Duration round_trip) {
  net::Run run;
  const Time began = Time{} + 1h;
  for (Time now = began;; run.end_call(now += round_trip)) {
    run.begin_call(now, kLongRunBytes);
    if (run.has_become_long()) return now - began;
  }
}

TEST(LongRun, TakesAFixedTimeOnAShortPath) { EXPECT_EQ(time_until_long(100us), 50ms + 100us); }

TEST(LongRun, OutlastsManySlowStartsOnALongPath) { EXPECT_EQ(time_until_long(36ms), 65 * 36ms); }

}  // namespace
}  // namespace shardkeep::net
