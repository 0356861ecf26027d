// A reboot gives each session a new extent, whose slots take memory beside the old ones.
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

class CrowdedRolls : public Operated {
 protected:
  CrowdedRolls() {
    Shape shape = three_racks();
    shape.arena_bytes = 512 * kKiB;
    start(shape);
  }

  void fill(size_t most_with_blocks, int blocks = 1) {
    for (bool has_room = true; has_room;) {
      const std::string name = std::string(200, 'n') + std::to_string(names.size());
      const auto created = ScriptedSession::create(cluster().client("a"), name);
      if (!created.ok()) break;
      for (int i = 0; i < blocks && has_room && names.size() < most_with_blocks; ++i)
        has_room = (*created).append("x").ok();
      (*created).close();
      names.push_back(name);
    }
  }

  bool is_repaired() {
    return within(2min, [&] { return cluster().nodes()[rebooted % 3].is_caught_up(); });
  }

  bool repairs_a_reboot() {
    power_cycle({&cluster().nodes()[rebooted % 3]});
    return is_repaired();
  }

  void truncate_all(uint32_t blocks) {
    for (const std::string& name : names) {
      ScriptedSession session = *ScriptedSession::resume(cluster().client("a"), name);
      if (session.handle().log().table().size() > blocks) {
        ASSERT_TRUE(session.truncate(blocks).ok());
      }
      session.close();
    }
  }

  std::vector<std::string> names;
  size_t rebooted = 0;  // Which node is, counting round and round.
};

TEST_F(CrowdedRolls, FitAgainAfterEverySessionHasTruncated) {
  fill(SIZE_MAX);
  ASSERT_TRUE(repairs_a_reboot());
  truncate_all(0);
  EXPECT_TRUE(repairs_a_reboot());
}

TEST_F(CrowdedRolls, FitHoweverOftenTheSessionsTruncate) {
  fill(SIZE_MAX, 6);
  for (uint32_t blocks = 6; blocks-- > 0; ++rebooted) {
    ASSERT_TRUE(repairs_a_reboot()) << blocks;
    truncate_all(blocks);
  }
}

TEST_F(CrowdedRolls, FitIfTheClusterIsFilledAgainAfterEachReboot) {
  fill(SIZE_MAX);
  for (; rebooted < 6; ++rebooted) {
    ASSERT_TRUE(repairs_a_reboot()) << rebooted;
    fill(SIZE_MAX);
  }
}

TEST_F(CrowdedRolls, FitBesideManyEmptySessions) {
  fill(75);
  for (; rebooted < 4; ++rebooted) ASSERT_TRUE(repairs_a_reboot()) << rebooted;
}

// Release 0.3.0 kept no room for rolls. A node that returns with less memory has none either.
TEST_F(CrowdedRolls, SayThatTheyLackMemoryAndGoOnOnceThereIsSome) {
  fill(SIZE_MAX);
  Node& node = cluster().nodes().front();
  node.crash();
  node.lose_witness();
  node.set_memory(Memory(256 * kKiB));
  node.start();
  ASSERT_FALSE(is_repaired());
  const wire::RepairReport report = status();
  EXPECT_GT(report.troubles_size(), 0);
  for (const auto& trouble : report.troubles())
    EXPECT_THAT(trouble.why(), testing::ContainsRegex("full|add racks or memory"));
  for (size_t i = 0; i < names.size(); i += 2)
    ASSERT_TRUE(ScriptedSession::remove(cluster().client("a"), names[i]).ok());
  EXPECT_TRUE(is_repaired());
}

}  // namespace
}  // namespace shardkeep::sim
