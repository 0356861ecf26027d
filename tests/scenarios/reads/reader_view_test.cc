// What a read-only handle shows of its session while it is catching up.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

class ReadersView : public testing::Test {
 protected:
  void SetUp() override {
    for (const char* name : {"a", "b", "c"}) {
      ASSERT_TRUE(owner.append(name, {.critical = true, .name = name}).ok());
    }
    ASSERT_TRUE(reader.read(0).ok());
  }

  // Each block as its name, with a mark if it is critical.
  std::vector<std::string> shown() const {
    const Log& log = reader.handle().log();
    EXPECT_FALSE(log.shown_hides_a_block());
    std::vector<std::string> blocks;
    for (uint32_t index = 0; index < log.table().shown_size(); ++index) {
      const BlockInfo info = log.table().shown_info(index);
      EXPECT_EQ(info.size, info.name.size());
      EXPECT_EQ(log.find_shown(info.name), index);
      blocks.push_back(info.name + (info.critical ? "!" : ""));
    }
    return blocks;
  }

  // Looks after every event of a read, and returns the different things that it saw.
  std::vector<std::vector<std::string>> shown_during_a_read() {
    std::vector<std::vector<std::string>> seen{shown()};
    const Future<std::string> read = reader.read(0);
    EXPECT_TRUE(s.world().run_until([&] {
      if (shown() != seen.back()) seen.push_back(shown());
      return read.is_ready();
    }));
    return seen;
  }

  Scenario s{with_extents_of(4)};
  ScriptedSession owner = s.create("owner");
  ScriptedSession reader = *s.open("reader");
};

TEST_F(ReadersView, GoesFromOneStateOfTheSessionToTheNextInOneStep) {
  ASSERT_TRUE(owner.demote(0).ok());
  ASSERT_TRUE(owner.write(1, "bb", {.name = "bb"}).ok());
  ASSERT_TRUE(owner.truncate(2).ok());
  for (const char* name : {"b", "d", "c"}) ASSERT_TRUE(owner.append(name, {.name = name}).ok());
  EXPECT_THAT(shown_during_a_read(),
              ElementsAre(ElementsAre("a!", "b!", "c!"), ElementsAre("a", "bb!", "b", "d", "c")));
}

TEST_F(ReadersView, KeepsTruncatedBlocksUntilItKnowsTheRest) {
  ASSERT_TRUE(owner.truncate(0).ok());
  ASSERT_TRUE(owner.append("c", {.name = "c"}).ok());
  EXPECT_THAT(shown_during_a_read(), ElementsAre(ElementsAre("a!", "b!", "c!"), ElementsAre("c")));
}

}  // namespace
}  // namespace shardkeep::sim
