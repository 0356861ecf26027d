// Labels that sessions get only once the nodes are full of them (R22).
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

Shape three_small_nodes() {
  Shape shape{.racks = 3, .arena_bytes = 512 * kKiB};
  shape.server.founding.set_tolerance(1);
  return shape;
}

class LateLabels : public testing::Test {
 protected:
  LateLabels() {
    for (bool has_room = true; has_room;) {
      const std::string name = fmt::format("s{}", generations.size());
      const auto created = ScriptedSession::create(client, name);
      if (!created.ok()) break;
      has_room = (*created).append("x").ok();
      generations[name] = (*created).handle().generation();
      (*created).close();
    }
  }

  bool claim_all(size_t label_bytes) {
    return std::ranges::all_of(generations, [&](auto& entry) {
      const ResumeOptions options{std::string(label_bytes, 'x'), entry.second++, 2s};
      const auto claimed = ScriptedSession::resume(client, entry.first, options);
      if (claimed.ok()) (*claimed).close();
      return claimed.ok();
    });
  }

  bool fit_again_after_a_reboot(size_t label_bytes) {
    EXPECT_TRUE(claim_all(label_bytes));
    power_cycle({&s.nodes().front()});
    s.wait(3min);
    return claim_all(label_bytes);
  }

  Scenario s{three_small_nodes()};
  Client& client = s.client("a");
  std::map<std::string, uint64_t> generations;
};

TEST_F(LateLabels, ControlThatAreShortFitAgainAfterAReboot) {
  EXPECT_TRUE(fit_again_after_a_reboot(6));
}

TEST_F(LateLabels, ThatDoNotFitAreRefusedAtOnceAsFullAndChangeNothing) {
  ASSERT_TRUE(claim_all(kMaxOwnerBytes));
  power_cycle({&s.nodes().front()});
  s.wait(3min);
  std::vector<std::string> refused;
  for (const auto& [name, generation] : generations) {
    const ResumeOptions options{std::string(kMaxOwnerBytes, 'y'), generation, 2s};
    const auto claimed = ScriptedSession::resume(client, name, options);
    ASSERT_THAT(claimed.outcome(), testing::AnyOf("ok", "full")) << name;
    claimed.ok() ? (*claimed).close() : refused.push_back(name);
  }
  ASSERT_FALSE(refused.empty());
  for (const std::string& name : refused) {
    ScriptedSession reader = *ScriptedSession::open(client, name);
    EXPECT_EQ(reader.handle().label(), std::string(kMaxOwnerBytes, 'x'));
    const ResumeOptions without_a_label{.if_generation = generations[name]};
    EXPECT_EQ(ScriptedSession::resume(client, name, without_a_label).outcome(), "ok") << name;
  }
}

TEST_F(LateLabels, LeaveRoomForPlainResumesAndDeletions) {
  fit_again_after_a_reboot(kMaxOwnerBytes);
  for (auto at = generations.rbegin(); at != generations.rend(); ++at) {
    const std::string& name = at->first;
    if (name.ends_with('7')) {
      ASSERT_EQ(ScriptedSession::resume(client, name).outcome(), "ok") << name;
    }
    ASSERT_EQ(ScriptedSession::remove(client, name).outcome(), "ok") << name;
  }
}

}  // namespace
}  // namespace shardkeep::sim
