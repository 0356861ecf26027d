// The rolls that replace cold votes (R28), and power cuts in the middle of rolls and deletions.
#include "tests/scenarios/cold_votes/cold.h"
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

class ColdFleet : public Operated {
 protected:
  void start_with(int sessions, int racks = 14) {
    start({.racks = racks, .disk_bytes = 16 * kMiB});
    for (Node& node : cluster().nodes()) nodes_.push_back(&node);
    for (int i = 0; i < sessions; ++i) fill(names_.emplace_back(std::to_string(i)), 1, 0).close();
    run_for(5s);
  }
  int rolled(size_t first = 0, size_t count = SIZE_MAX) {
    int found = 0;
    for (size_t i = first; i < names_.size() && i - first < count; ++i)
      found += open_extent(manifest(names_[i])).position() > 0;
    return found;
  }
  Future<ScriptedSession> resume(const std::string& name) {
    return ScriptedSession::resume(cluster().client("resumer"), name);
  }

  Nodes nodes_;
  std::vector<std::string> names_;
};

TEST_F(ColdFleet, IsReadyBeforeItsRollsAndCountsThem) {
  start_with(30);
  ASSERT_EQ(steer([](wire::Steer& s) { s.set_paused(true); }).status(), wire::Reply::OK);
  power_cycle(nodes_);
  ASSERT_TRUE(within(30s, [&] { return std::ranges::all_of(nodes_, &Node::is_caught_up); }));
  run_for(1min);
  EXPECT_EQ(RepairTotals(report()).cold_sessions, 30);
  EXPECT_EQ(report().safety.margin(), 3);
  EXPECT_TRUE(may_stop(*nodes_[0]));
  nodes_[0]->power_off();
  run_for(10s);
  EXPECT_FALSE(may_stop(*nodes_[1]));
  nodes_[0]->power_on();
  ASSERT_EQ(steer([](wire::Steer& s) { s.set_paused(false); }).status(), wire::Reply::OK);
  EXPECT_TRUE(
      within(1min, [&] { return RepairTotals(report()).cold_sessions == 0 && rolled() == 30; }));
}

TEST_F(ColdFleet, RollsAtItsPaceAndSessionsInUseFirst) {
  start_with(280);
  power_cycle(nodes_);
  run_for(2s);
  for (int i = 0; i < 14; ++i) ASSERT_TRUE(resume(names_[i]).ok());
  ASSERT_TRUE(cluster().world().run_until([&] { return count("repair.cold_rolls") > 0; }));
  const Duration began = cluster().world().now();
  ASSERT_TRUE(within(1min, [&] { return rolled(0, 14) == 14; }));
  EXPECT_LT(rolled(), 140);
  ASSERT_TRUE(within(1min, [&] { return rolled() == 280; }));
  EXPECT_GT(cluster().world().now() - began, 1s);
  EXPECT_EQ(count("repair.rolls"), 280);
}

TEST_F(ColdFleet, LetsNodesStopWhileItsRollsGoOn) {
  start_with(600, /*racks=*/18);
  power_cycle(nodes_);
  ASSERT_TRUE(cluster().world().run_until([&] { return count("repair.rolls") > 50; }));
  EXPECT_TRUE(may_stop(*nodes_[0]));
  EXPECT_LT(count("repair.rolls"), 500);
}

// The main job: three racks fail, and every session is resumed at once.
TEST_F(ColdFleet, OutlastsTheStormThatFollowsAPowerCut) {
  start_with(40, /*racks=*/18);
  power_cycle(nodes_);
  run_for(2s);
  ASSERT_EQ(rolled(), 0);
  for (int i = 0; i < 3; ++i) nodes_[i]->power_off();
  std::vector<Future<ScriptedSession>> resumes;
  for (const std::string& name : names_) resumes.push_back(resume(name));
  for (size_t i = 0; i < names_.size(); ++i) {
    ASSERT_EQ(resumes[i].outcome(), "ok");
    ScriptedSession session = *resumes[i];
    EXPECT_EQ(session.blocks(), written_[names_[i]]);
    EXPECT_EQ(session.append("more", kCritical).outcome(), "ok");
  }
  EXPECT_TRUE(within(30s, [&] { return rolled() == 40; }));
}

TEST_F(Cold, IsRolledByAStandInIfItsStewardHasForgottenIt) {
  drop(no_roll);
  ignore_flushes(slots(0, 3));
  std::vector<std::string> names;
  for (int i = 0; i < 20; ++i)
    ASSERT_TRUE(ScriptedSession::create(s.client("b"), names.emplace_back(std::to_string(i))).ok());
  cut(all);
  s.wait(1min);
  for (const std::string& name : names) EXPECT_GT(open_extent(*s.manifest(name)).position(), 0);
  EXPECT_GT(s.world().count("repair.rolls_by_stand_ins"), 0);
}

TEST_F(Cold, LeavesFourSuccessorsThatAreColdToo) {
  drop(no_roll);
  for (int known = 0; known < kMaxSuccessors; ++known)
    ASSERT_TRUE(ask(s.client("operator"), *all[0], prepare_successor(s, {}, known)).has_view());
  cut(all);
  EXPECT_TRUE(owner.append("second", kCritical).ok());
  ASSERT_TRUE(s.until_rolled_to(2));
  EXPECT_TRUE(owner.append("third", kCritical).ok());
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("first", "second", "third"));
}

// The power fails again when so many slots have got a request of that kind.
class CutAgain : public Cold,
                 public testing::WithParamInterface<std::pair<Request::BodyCase, int>> {
 protected:
  void cut_at_that_step() {
    const auto [kind, reached] = GetParam();
    GatePtr step =
        s.hold(requests(kind) & (kind == Request::kAccept ? closed_marks() : requests(kind)));
    ASSERT_TRUE(s.until_held(step));
    s.wait(10ms);
    if (reached > 0) step->release(to_slots(0, reached));
    s.wait(10ms);
    s.client("b").crash();
    for (Node* node : all) node->power_off();
    step->break_off();
    step.reset();
    cut(all);
  }
};

class CutInARoll : public CutAgain {};

TEST_P(CutInARoll, LosesNothingAndFencesNobody) {
  cut(all);
  ASSERT_TRUE(owner.append("second", kCritical).ok());
  drop(no_roll);
  cut_at_that_step();
  EXPECT_TRUE(owner.append("third", kCritical).ok());
  s.wait(1min);
  const wire::Extent open = open_extent(*s.manifest(kName));
  for (const wire::Slot& slot : open.slots())
    EXPECT_EQ(slot.holder().incarnation(),
              raw(s.find_node(NodeId{slot.holder().node()})->incarnation()));
  EXPECT_THAT((*s.resume("c")).blocks(), ElementsAre("first", "second", "third"));
}

INSTANTIATE_TEST_SUITE_P(
    Steps, CutInARoll,
    testing::Values(std::pair(Request::kAgree, 7), std::pair(Request::kPromise, 11),
                    std::pair(Request::kAccept, 1), std::pair(Request::kAccept, 8),
                    std::pair(Request::kAccept, 11), std::pair(Request::kSeal, 0)));

class CutInADeletion : public CutAgain {};

TEST_P(CutInADeletion, LeavesTheSessionWholeOrGoneForAll) {
  cut(all);
  ScriptedSession::remove(s.client("b"), kName);
  cut_at_that_step();
  const Future<ScriptedSession> resumed = s.resume("c");
  const auto [kind, reached] = GetParam();
  if (kind == Request::kRemove || (kind == Request::kAccept && reached > 3)) {
    EXPECT_EQ(resumed.outcome(), "not_found");
  }
  if (kind == Request::kPromise) {
    EXPECT_EQ(resumed.outcome(), "ok");
  }
  cut(all);
  EXPECT_EQ(s.resume("d").outcome(), resumed.outcome());
  if (resumed.ok()) {
    EXPECT_THAT((*s.resume("d")).blocks(), ElementsAre("first"));
  }
  EXPECT_EQ(owner.append("late").outcome(), "fenced");
}

INSTANTIATE_TEST_SUITE_P(Steps, CutInADeletion,
                         testing::Values(std::pair(Request::kPromise, 7),
                                         std::pair(Request::kAccept, 1),
                                         std::pair(Request::kAccept, 8),
                                         std::pair(Request::kRemove, 0)));

}  // namespace
}  // namespace shardkeep::sim
