// Passes give way to resumes where the cores are crowded, but never for good.
#include "core/repair/context/pass_pace.h"

#include "core/repair/tuning.h"
#include "tests/core/catalog/rig.h"

namespace shardkeep::repair {
namespace {

struct CrowdedClock : Clock {
  Time now() const override { return time; }
  Duration wall_time() const override { return {}; }
  Pending after(Duration, std::function<void()>) override { return nullptr; }
  bool is_machine_busy() override { return true; }
  double core_share() override { return share; }

  Time time{1h};
  double share = 0.5;
};

struct PaceOfPasses : ClusterTest {
  PaceOfPasses() {
    start(3);
    pace.emplace(clock, nodes[0]->membership);
    wire::Extent& open = *manifest.add_extents();
    for (int slot = 0; slot < 10; ++slot) open.add_slots();
  }

  double percent_during(Duration span, bool with_resumes, bool is_urgent = false) {
    Duration worked{};
    for (const Time end = clock.time + span; clock.time < end; clock.time += 1ms) {
      if (with_resumes) pace->on_resume();
      if (pace->next_pass_at() > clock.time) continue;
      pace->pay_for(manifest, 1, is_urgent);
      worked += 10 * kTimeForARequest;
    }
    return 100.0 * worked / span;
  }

  CrowdedClock clock;
  std::optional<PassPace> pace;
  wire::Manifest manifest;
};

TEST_F(PaceOfPasses, FallsDuringResumesAndRisesAfterThem) {
  EXPECT_NEAR(percent_during(10s, /*with_resumes=*/true), kPassPercentBesideResumes, 0.2);
  percent_during(kResumeRememberedFor + 100ms, /*with_resumes=*/false);
  EXPECT_NEAR(percent_during(10s, /*with_resumes=*/false), kPassPercentIfBusy, 0.5);
}

TEST_F(PaceOfPasses, StaysIfTheThreadHasACoreOrABlockHasNoMargin) {
  EXPECT_NEAR(percent_during(10s, /*with_resumes=*/true, /*is_urgent=*/true),
              kPassPercentBesideClients, 0.5);
  clock.share = 0.9;
  EXPECT_NEAR(percent_during(10s, /*with_resumes=*/true), kPassPercentIfBusy, 0.5);
}

TEST_F(PaceOfPasses, KeepsMostOfItsShareIfResumesNeverEnd) {
  percent_during(kLongestGivingWay, /*with_resumes=*/true);
  EXPECT_GT(percent_during(1min, /*with_resumes=*/true), 0.6 * kPassPercentIfBusy);
}

}  // namespace
}  // namespace shardkeep::repair
