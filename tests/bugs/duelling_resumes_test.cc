// Many workers resume one session again and again, on nodes with disks.
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

int resumes_that_time_out(Duration slowest_commit) {
  constexpr int kWorkers = 12;
  Scenario s({.disk_bytes = 64 * kMiB});
  s.create("creator").close();
  for (Node& node : s.nodes()) node.drive().set_latency(slowest_commit);
  int timeouts = 0;
  std::function<void(Client&)> resume = [&](Client& worker) {
    worker.resume(kName, 10s, [&](const Result<HandlePtr>& handle) {
      timeouts += handle.is(ErrorCode::kUnavailable) ? 1 : 0;
      if (handle) worker.close(*handle);
      s.world().scheduler().post(1s, [&] { resume(worker); });
    });
  };
  for (int i = 0; i < kWorkers; ++i) resume(s.client(fmt::format("worker-{}", i)));
  s.wait(1min);
  return timeouts;
}

TEST(DuellingResumes, AllEndInTimeOnSlowDisks) {
  KNOWN_BUG("H1320", "resumes_that_time_out");
  EXPECT_EQ(resumes_that_time_out(200ms), 0);
}

TEST(DuellingResumes, OnFastDisksAreTheControl) { EXPECT_EQ(resumes_that_time_out(10ms), 0); }

}  // namespace
}  // namespace shardkeep::sim
