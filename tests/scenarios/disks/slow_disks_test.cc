// A disk that is slow or hangs costs time, and holds up nothing that can do without it.
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

class SlowDisks : public Operated {
 protected:
  void start_with_disks(Shape shape) {
    shape.disk_bytes = 4 * kMiB;
    shape.limits.extent_records = 2;
    shape.limits.unrolled_extent_records = 4;
    start(shape);
  }

  // They answer pings at once, but agree to a slot only after a commit of about 1.8 s.
  void slow_down(const std::vector<Node*>& nodes) {
    delay(replies(Request::kAgree) & from(hosts_of(nodes)), 1800ms);
  }

  void delay(const Match& match, Duration by) {
    gate_ = cluster().network().hold(match);
    release_after(by);
  }

  std::string create(const std::string& name) {
    return ScriptedSession::create(cluster().client("a"), name).outcome();
  }

 private:
  void release_after(Duration delay) {
    const Duration now = cluster().world().now();
    for (const PacketPtr& packet : gate_->held()) due_.try_emplace(packet.get(), now + delay);
    gate_->release([&](const Packet& packet) { return due_.at(&packet) <= now; });
    std::erase_if(due_, [&](const auto& entry) { return entry.second <= now; });
    timer_ = cluster().client("timer").process().runtime().clock.after(
        10ms, [this, delay] { release_after(delay); });
  }

  GatePtr gate_;
  std::map<const Packet*, Duration> due_;
  Pending timer_;
};

TEST_F(SlowDisks, AreLeftOutOfNewSessionsWithoutAWaitForEach) {
  start_with_disks({.racks = 14});
  slow_down({&cluster().nodes()[3]});
  for (int i = 0; i < 20; ++i) {
    ASSERT_EQ(create(std::to_string(i)), "ok");
    EXPECT_FALSE(names(std::to_string(i), cluster().nodes()[3]));
  }
  EXPECT_LT(count("gateway.agreement_failed"), 20);
}

TEST_F(SlowDisks, AreWaitedForIfNoRackIsToSpare) {
  start_with_disks(three_racks());
  slow_down({&cluster().nodes()[1]});
  for (int i = 0; i < 3; ++i) EXPECT_EQ(create(std::to_string(i)), "ok");
}

TEST_F(SlowDisks, AreWaitedForIfAllAreSlow) {
  start_with_disks({.racks = 14});
  leave("s", 1, 0);
  slow_down(holders("s"));
  ASSERT_EQ(create("new"), "ok");
  EXPECT_EQ(holders("new").size(), 14);
}

TEST_F(SlowDisks, StopNoRoll) {
  start_with_disks({.racks = 14});
  ScriptedSession session = fill("s", 1, 0);
  slow_down({holders("s")[0]});
  for (int i = 0; i < 12; ++i) ASSERT_EQ(session.append("more").outcome(), "ok");
}

TEST_F(SlowDisks, StopNoResumeAfterAPowerCut) {
  start_with_disks({.racks = 14});
  leave("s", 2, 2);
  slow_down({holders("s")[0]});
  power_cycle(holders("s"));
  run_for(30s);
  expect_intact("s");
}

TEST_F(SlowDisks, ThatHangCountAsDownUntilTheyWorkAgain) {
  start_with_disks({.racks = 16});
  ScriptedSession session = fill("s", 1, 0);
  Node& hung = *holders_but(seed())[0];
  hung.drive().stall_for(30min);
  ASSERT_TRUE(session.append("more").ok());
  run_for(20min);
  const auto is_up = [&] {
    Request request;
    request.mutable_list_members();
    const wire::Members members = ask(seed(), request).members();
    return std::ranges::any_of(members.entries(), [&](const wire::Members::Entry& entry) {
      return entry.up() && entry.member().name() == hung.name();
    });
  };
  EXPECT_FALSE(within(5min, is_up));
  EXPECT_EQ(std::ranges::count(report().nodes, "stalled", &ClusterReport::Node::state), 1);
  EXPECT_EQ(report().nodes_up, 15);
  EXPECT_TRUE(may_stop(hung));
  EXPECT_TRUE(may_stop(*holders("s")[0]));
  EXPECT_TRUE(within(6min, is_up));
  EXPECT_TRUE(within(1min, [&] { return repair::is_safe(report().safety); }));
}

// Each commit of one machine of three takes so long that the node refuses pings, but it stays up.
class CrawlingDisk : public SlowDisks, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    start_with_disks(three_racks());
    session_ = fill("s", 1, 0);
    crawling_ = holders_but(seed())[0];
    crawling_->drive().delay_commits_by(GetParam() * 1ms);
  }

  std::optional<ScriptedSession> session_;
  Node* crawling_ = nullptr;
};

TEST_P(CrawlingDisk, StopsNoCreate) {
  for (int i = 0; i < 10; ++i) {
    EXPECT_EQ(create(std::to_string(i)), "ok") << i;
    run_for(i * i * 700ms);
  }
}

TEST_P(CrawlingDisk, StopsNoWrites) {
  for (int i = 0; i < 40; ++i) ASSERT_EQ(session_->append("more").outcome(), "ok") << i;
}

TEST_P(CrawlingDisk, StopsNoResumeAfterAPowerCut) {
  for (int i = 0; i < 3; ++i) {
    power_cycle(holders_but(*crawling_));
    run_for(1min);
    EXPECT_EQ(resume_and_read("s"), written_["s"]);
  }
}

TEST_P(CrawlingDisk, AllowsOnlyItsOwnStopUntilItRecovers) {
  ASSERT_TRUE(session_->append("more").ok());
  run_for(3s);
  Node& healthy = *holders_but(*crawling_)[0];
  EXPECT_FALSE(within(1min, [&] { return may_stop(healthy); }));
  EXPECT_THAT(headline_of(report()), testing::HasSubstr("stalled disk"));
  EXPECT_TRUE(within(1min, [&] { return may_stop(*crawling_); }));
  run_for(1min);
  crawling_->drive().delay_commits_by({});
  EXPECT_TRUE(within(5s, [&] { return may_stop(healthy); }));
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, CrawlingDisk, testing::Values(2500, 3200, 5000));

using SlowNodes = SlowDisks;

TEST_F(SlowNodes, AreWaitedForByACreateThatNeedsThem) {
  start({.racks = 9});
  delay((replies(Request::kPing) | replies(Request::kAgree)) & from(cluster().nodes()[1].host()),
        1500ms);
  EXPECT_EQ(create("s"), "ok");
}

}  // namespace
}  // namespace shardkeep::sim
