// A stateless worker resumes its session for every turn, writes once, and closes the handle.
// SHARDKEEP_TURNS=1000000 makes the long test as long as a session's life.
#include <cstdlib>

#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

size_t manifest_bytes(Scenario& s) { return s.manifest(kName)->ByteSizeLong(); }

TEST(Turns, AddNoExtentAndNeedNoWriteToEtcd) {
  Scenario s;
  s.create("a");
  s.etcd().fill();
  std::vector<std::string> expected;
  for (int turn = 0; turn < 300; ++turn) {
    ScriptedSession scripted = *s.resume(turn % 2 == 0 ? "a" : "b");
    ASSERT_TRUE(scripted.append(expected.emplace_back(std::to_string(turn))).ok());
    scripted.close();
  }
  EXPECT_EQ((*s.resume("c")).blocks(), expected);
  EXPECT_LT(manifest_bytes(s), kKiB);
}

// Most turns append. Some rewrite an old block, which leaves old extents sparse but never empty,
// and the context is cut back whenever it gets long.
TEST(Turns, KeepTheManifestAtASteadySizeHoweverManyThereAre) {
  const char* wanted = std::getenv("SHARDKEEP_TURNS");
  const int turns = wanted ? std::atoi(wanted) : 4000;
  constexpr uint32_t kKept = 60;
  Shape shape{.racks = 4, .limits = {.extent_records = 32, .dead_record_slack = 32}};
  shape.server.founding.set_tolerance(1);
  Scenario s(shape);
  s.create("a");
  Random random(1);
  std::vector<std::string> expected;
  int most_extents = 0;
  for (int turn = 0; turn < turns; ++turn) {
    ScriptedSession scripted = *s.resume(turn % 2 == 0 ? "a" : "b");
    const std::string text = std::to_string(turn);
    if (expected.size() == kKept + 10) {
      expected.resize(kKept);
      ASSERT_TRUE(scripted.truncate(kKept).ok());
    } else if (expected.size() > kKept && random.below(30) == 0) {
      const uint32_t index = random.below(kKept);
      ASSERT_TRUE(scripted.write(index, expected[index] = text).ok());
    } else {
      ASSERT_TRUE(scripted.append(expected.emplace_back(text)).ok());
    }
    scripted.close();
    most_extents = std::max(most_extents, s.manifest(kName)->extents_size());
  }
  RecordProperty("most_extents", most_extents);
  EXPECT_LE(most_extents, 20);
  EXPECT_GT(s.position(), turns / 64);
  EXPECT_EQ((*s.resume("c")).blocks(), expected);
}

TEST(Turns, ASessionAtTheManifestsLimitRefusesDataUntilItIsTruncated) {
  Scenario s(Shape{.limits = {.extent_records = 4, .manifest_bytes = 3 * kKiB}});
  ScriptedSession a = s.create("a");
  uint32_t blocks = 0;
  while (blocks < 200 && a.append("x").ok()) {
    ++blocks;
    s.wait(10ms);
  }
  ASSERT_EQ(a.append("x").outcome(), "full");
  ScriptedSession b = *s.resume("b");
  EXPECT_EQ(b.blocks().size(), blocks);
  ASSERT_TRUE(b.truncate(1).ok());
  s.wait(1s);
  EXPECT_EQ(*b.append("y"), 1);
}

// The first extent stays, and has earlier records of the blocks in all the others. So none of those
// can be dropped until the truncation is sealed.
TEST(Turns, ATruncationShortensAFullManifestOfOverwrites) {
  constexpr uint32_t kRecords = 32;
  for (const bool closes_at_once : {false, true}) {
    Scenario s(Shape{.limits = {.extent_records = kRecords, .manifest_bytes = 3 * kKiB}});
    ScriptedSession a = s.create("a");
    for (uint32_t i = 0; i < kRecords; ++i) ASSERT_TRUE(a.append("x").ok());
    for (uint32_t i = 0; i < kRecords * kRecords / 2; ++i) {
      s.wait(10ms);
      if (!a.write(kRecords - 1 - i / kRecords, "y").ok()) break;
    }
    ASSERT_EQ(a.append("x").outcome(), "full");
    ASSERT_TRUE(a.truncate(kRecords / 2).ok());
    if (closes_at_once) a.close();
    ScriptedSession b = closes_at_once ? *s.resume("b") : a;
    s.wait(1s);
    EXPECT_EQ(b.append("z").outcome(), "ok") << closes_at_once;
  }
}

}  // namespace
}  // namespace shardkeep::sim
