// Writes and rolls beside compaction, and beside a gap in the log.
#include "tests/scenarios/hidden_headers.h"

namespace shardkeep::sim {
namespace {

TEST(OlderExtents, CompactionWaitsForAWriteToTheBlockThatItWants) {
  Scenario s(Shape{.limits = {.extent_records = 8, .sparse_extents = 0}});
  ScriptedSession a = s.create("a");
  for (int i = 0; i < 8; ++i) ASSERT_TRUE(a.append("block", kCritical).ok());
  s.wait(1s);
  ASSERT_EQ(s.position(), 1);

  // The second extent is left with one live demotion, of a block whose overwrite is stuck.
  GatePtr fragments = s.hold(requests(Request::kPut) & [](const Packet& packet) {
    return std::ranges::any_of(headers_in(*packet.request), &wire::RecordHeader::has_block);
  });
  GatePtr sealed = s.hold(replies(Request::kSeal));
  for (int i = 0; i < 8; ++i) ASSERT_TRUE(a.demote(0).ok());
  ASSERT_TRUE(s.until_held(sealed));
  const Future<uint32_t> overwrite = a.write(0, "new");
  sealed.reset();
  const auto passes = [&] { return s.world().count("compaction.extents_emptied"); };
  ASSERT_FALSE(s.world().run_until([&] { return passes() > 100; }, 100ms));
  ASSERT_GT(passes(), 0);
  fragments.reset();
  EXPECT_TRUE(overwrite.ok());
}

TEST(OlderExtents, AnOverwriteDoesNotGuessTheClassOfABlockBehindAGap) {
  Scenario s;
  ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
  GatePtr headers = hide_headers(s, "b");
  ScriptedSession b = *s.resume("b");
  EXPECT_EQ(b.write(0, "b0").outcome(), "lost");
  EXPECT_EQ(b.write(0, "b0", kCritical).outcome(), "ok");
  EXPECT_THAT(b.blocks(), ElementsAre("b0"));
}

TEST(OlderExtents, AnExtentThatIsDroppedDuringARollLeavesNoGap) {
  Scenario s(with_extents_of(2));
  ScriptedSession a = s.create("a");
  GatePtr drop = s.hold(requests(Request::kDrop));
  ASSERT_TRUE(a.append("a0").ok() && a.append("a1").ok());
  s.wait(100ms);
  ASSERT_TRUE(a.truncate(2).ok() && a.truncate(2).ok());
  ASSERT_TRUE(s.until_held(drop));

  GatePtr sealed = s.hold(replies(Request::kSeal));
  ASSERT_TRUE(a.append("a2").ok() && a.append("a3").ok());
  ASSERT_TRUE(s.until_held(sealed));
  drop.reset();
  s.wait(100ms);
  sealed.reset();
  EXPECT_EQ(a.write(0, "new").outcome(), "ok");
}

}  // namespace
}  // namespace shardkeep::sim
