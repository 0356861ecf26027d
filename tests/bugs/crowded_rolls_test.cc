// A reboot gives each session a new extent, whose slots take memory beside the old ones.
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

class CrowdedRolls : public Operated {
 protected:
  void fill(size_t most_with_a_block) {
    Shape shape = three_racks();
    shape.arena_bytes = 512 * kKiB;
    start(shape);
    for (bool has_room = true; has_room;) {
      const std::string name = std::string(200, 'n') + std::to_string(names.size());
      const auto created = ScriptedSession::create(cluster().client("a"), name);
      if (!created.ok()) break;
      has_room = names.size() >= most_with_a_block || (*created).append("x").ok();
      (*created).close();
      names.push_back(name);
    }
  }

  bool is_repaired() {
    return within(2min, [&] { return cluster().nodes()[0].is_caught_up(); });
  }

  bool repairs_a_reboot() {
    power_cycle({&cluster().nodes().front()});
    return is_repaired();
  }

  void use_up_the_room_for_rolls() {
    fill(SIZE_MAX);
    ASSERT_TRUE(repairs_a_reboot());
    for (const std::string& name : names) {
      ScriptedSession session = *ScriptedSession::resume(cluster().client("a"), name);
      std::ignore = session.truncate(0).wait();
      session.close();
    }
  }

  std::vector<std::string> names;
};

TEST_F(CrowdedRolls, FitAgainAfterEverySessionHasTruncated) {
  KNOWN_BUG_MAY_PASS("H503", "is_repaired_again");
  use_up_the_room_for_rolls();
  const bool is_repaired_again = repairs_a_reboot();
  EXPECT_TRUE(is_repaired_again);
}

TEST_F(CrowdedRolls, ControlSayThatTheyLackMemoryAndGoOnOnceThereIsSome) {
  use_up_the_room_for_rolls();
  const bool is_stuck = !repairs_a_reboot();
  const wire::RepairReport report = status();
  EXPECT_EQ(report.troubles_size() > 0, is_stuck);
  for (const auto& trouble : report.troubles())
    EXPECT_THAT(trouble.why(), testing::ContainsRegex("full|add racks or memory"));
  for (size_t i = 0; i < names.size(); i += 2)
    ASSERT_TRUE(ScriptedSession::remove(cluster().client("a"), names[i]).ok());
  EXPECT_TRUE(is_repaired());
}

TEST_F(CrowdedRolls, FitBesideManyEmptySessions) {
  KNOWN_BUG_MAY_PASS("H503", "repairs_a_reboot");
  fill(75);
  EXPECT_TRUE(repairs_a_reboot());
}

}  // namespace
}  // namespace shardkeep::sim
