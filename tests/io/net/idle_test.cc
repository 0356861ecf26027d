// Real sockets, and a server whose clock the test advances.
#include "io/net/limits.h"
#include "io/net/rpc_server.h"
#include "sim/world/world.h"
#include "tests/io/net/rig.h"

namespace shardkeep::net {
namespace {

constexpr Duration kLongestIdle = kMaxIdleChecks * kIdleCheckPeriod;
constexpr Duration kLongestFragment = kMaxChecksAtOneFragment * kIdleCheckPeriod;

class SlowCaller : public Rig {
 protected:
  SlowCaller() { peer_.connect_to(server_->port()); }

  void send(std::string_view bytes) {
    const uint64_t wanted = world_.count("net.bytes_received") + bytes.size();
    ASSERT_EQ(peer_.offer(bytes), bytes.size());
    run_until([&] { return world_.count("net.bytes_received") == wanted; });
  }
  bool is_dismissed_within(Duration span) {
    world_.run_for(span);
    return world_.count("net.idlers_dismissed") == 1;
  }
  void expect_hang_up() {
    run_until([&] { return peer_.was_closed(); });
  }

  const std::vector<std::byte> payload_ = pattern(1000);
  const std::string frame_ = flatten(*make_frame(FrameKind::kRequest, 1, numbered(1), payload_));
  const std::string first_half_ = frame_.substr(0, frame_.size() / 2);
  sim::World world_;
  std::unique_ptr<Listening> server_ = *listen(loop.io(), world_.spawn("node").runtime(),
                                               loop.scheduler(), "127.0.0.1:0", {.service = &echo});
  PlainSocket peer_;
};

TEST_F(SlowCaller, OneThatFallsSilentIsDismissed) {
  send(frame_);
  EXPECT_FALSE(is_dismissed_within(kLongestIdle));
  EXPECT_TRUE(is_dismissed_within(kIdleCheckPeriod));
  expect_hang_up();
}

TEST_F(SlowCaller, OneThatAsksNowAndThenStays) {
  for (int i = 0; i < 5; ++i) {
    send(frame_);
    EXPECT_FALSE(is_dismissed_within(kLongestIdle));
  }
}

TEST_F(SlowCaller, TricklingAHeaderWinsNoTime) {
  for (size_t i = 0; i < 10; ++i) {
    send(frame_.substr(i, 1));
    EXPECT_FALSE(is_dismissed_within(kLongestIdle / 10));
  }
  EXPECT_TRUE(is_dismissed_within(kIdleCheckPeriod));
  expect_hang_up();
}

TEST_F(SlowCaller, TricklingAFragmentHoldsItsMemoryOnlyBriefly) {
  send(first_half_);
  for (int i = 0; i < kMaxChecksAtOneFragment; ++i) {
    EXPECT_FALSE(is_dismissed_within(kIdleCheckPeriod));
    send("x");
  }
  EXPECT_TRUE(is_dismissed_within(kIdleCheckPeriod));
  expect_hang_up();
  EXPECT_TRUE(echo.seen.empty());
}

TEST_F(SlowCaller, AFragmentAfterAQuietSpellGetsItsFullTime) {
  send(frame_);
  world_.run_for(kLongestIdle / 2);
  send(first_half_);
  EXPECT_FALSE(is_dismissed_within(kLongestFragment));
}

TEST_F(SlowCaller, OneThatTakesNoRepliesIsDismissed) {
  const std::string frame =
      flatten(*make_frame(FrameKind::kRequest, 1, numbered(1), pattern(kMiB)));
  size_t sent = 0;
  run_until([&] {
    sent += peer_.offer(std::string_view(frame).substr(sent % frame.size()));
    return echo.seen.size() * kMiB >= kMaxQueuedReplyBytes;
  });
  EXPECT_TRUE(is_dismissed_within(kLongestIdle + kIdleCheckPeriod));
}

}  // namespace
}  // namespace shardkeep::net
