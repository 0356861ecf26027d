// Writes that an owner answers from its own table, without writing a record.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

// Each is the first call of its handle since the session has changed hands, if it has.
std::vector<std::string> outcomes_of_refused_writes(bool is_deposed) {
  const auto nothing = [](Scenario& s, ScriptedSession& a) {
    const Future<uint32_t> done(s.world());
    a.handle().change({.kind = Change::Kind::kNothing}, kScriptTimeout, done.callback());
    return done;
  };
  const std::vector<std::function<Future<uint32_t>(Scenario&, ScriptedSession&)>> writes = {
      [](Scenario&, ScriptedSession& a) { return a.append("again", {.name = "taken"}); },
      [](Scenario&, ScriptedSession& a) { return a.write(2, "new"); },
      [](Scenario&, ScriptedSession& a) { return a.demote(2); },
      [](Scenario&, ScriptedSession& a) { return a.truncate(2); }, nothing};
  std::vector<std::string> outcomes;
  for (const auto& write : writes) {
    Scenario s;
    ScriptedSession a = s.create("a");
    EXPECT_TRUE(a.append("a0", {.name = "taken"}).ok());
    if (is_deposed) {
      ScriptedSession b = *s.resume("b");
      EXPECT_TRUE(b.truncate(0).ok());
      for (int i = 0; i < 3; ++i) EXPECT_TRUE(b.append("b").ok());
    }
    s.wait(2s);
    outcomes.push_back(write(s, a).outcome());
  }
  return outcomes;
}

TEST(Refusal, ADeposedOwnerIsToldThatItIsFencedAndNothingFromItsOldTable) {
  EXPECT_THAT(outcomes_of_refused_writes(true), testing::Each("fenced"));
}

TEST(Refusal, TheOwnerIsToldTheReason) {
  EXPECT_THAT(outcomes_of_refused_writes(false),
              ElementsAre("exists", "not_found", "not_found", "invalid", "ok"));
}

TEST(Refusal, AnOwnerThatIsCutOffIsToldOnlyWhatItsArgumentsShow) {
  Scenario s;
  ScriptedSession a = s.create("a");
  GatePtr partition = s.network().isolate({&a.host()});
  EXPECT_EQ(a.append("a0", {.name = std::string(1000, 'n')}).outcome(), "invalid");
  EXPECT_EQ(a.demote(0).outcome(), "unavailable");
  const Future<uint32_t> waiting = a.demote(0);
  s.wait(5s);
  partition.reset();
  EXPECT_EQ(waiting.outcome(), "not_found");
  EXPECT_EQ(*a.append("a0"), 0);
}

}  // namespace
}  // namespace shardkeep::sim
