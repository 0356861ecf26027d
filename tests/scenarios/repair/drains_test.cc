// Drains in small clusters.
#include "core/store/storage.h"
#include "io/monitor/cluster_report.h"
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

using testing::Ge;

class DrainWithoutANewRack : public RepairTest {
 protected:
  Node& drain(int racks, uint32_t tolerance = 3) {
    const bool has_shrunk = racks == 8 && tolerance == 3;
    Shape shape{.racks = has_shrunk ? 9 : racks};
    shape.server.founding.set_tolerance(tolerance);
    start(shape);
    if (has_shrunk) remove(cluster().nodes()[0]);
    leave("s", 2, 2);
    Node& old = *holders("s")[0];
    steer([&](wire::Steer& s) { s.set_drain(old.name()); });
    return old;
  }

  void remove(Node& node) {
    node.power_off();
    run_for(30s);
    steer([&](wire::Steer& s) { s.set_forget(node.name()); });
    steer([&](wire::Steer& s) { s.set_undrain(node.name()); });
    run_for(5s);
  }

  bool ends(int racks) {
    const Node& old = drain(racks);
    return within(6min, [&] { return !names("s", old); });
  }
};

// The open extent has to roll into eight racks, which are too few for three data fragments.
TEST_F(DrainWithoutANewRack, EndsAtTheFewestRacks) { EXPECT_TRUE(ends(9)); }

TEST_F(DrainWithoutANewRack, ControlEndsWithOneRackMoreThanTheFewest) { EXPECT_TRUE(ends(10)); }

class EightRacksLeft : public DrainWithoutANewRack {
 protected:
  void SetUp() override {
    Node& old = drain(9);
    ASSERT_TRUE(within(6min, [&] {
      EXPECT_THAT(copies("s"), testing::ElementsAre(Ge(7), Ge(7), Ge(5), Ge(5)));
      return !old.server().store().holding_from({});
    }));
    remove(old);
  }

  void expect_to_survive(int racks, size_t blocks) {
    std::vector<Node*> failing = holders("s");
    failing.resize(racks);
    for (Node* node : failing) node->power_off();
    for (const auto& [session, texts] : written_) {
      const Texts read = resume_and_read(session);
      ASSERT_EQ(read.size(), texts.size()) << session;
      for (size_t i = 0; i < blocks; ++i) EXPECT_EQ(read[i], texts[i]) << session;
    }
  }
};

TEST_F(EightRacksLeft, TakeNewSessionsWhoseCriticalBlocksOutlastThree) {
  leave("new", 2, 2);
  expect_to_survive(3, 2);
}

TEST_F(EightRacksLeft, KeepBulkBlocksThroughTheLossOfTwo) {
  leave("new", 2, 2);
  expect_to_survive(2, 4);
}

TEST_F(EightRacksLeft, CanBeRebootedOneAfterAnother) {
  for (Node* node : holders("s")) {
    node->power_off();
    node->power_on();
    run_for(30s);
  }
  expect_to_survive(3, 2);
}

TEST_F(EightRacksLeft, RaiseNoAlarm) {
  wire::Request request;
  request.mutable_list_members();
  const wire::Members members = ask(*holders("s")[0], request).members();
  Process& process = cluster().client("operator").process();
  std::optional<ClusterReport> seen;
  const Pending collecting = collect_report(process.runtime(), process.transport(), members,
                                            [&](ClusterReport all) { seen = std::move(all); });
  cluster().world().run_until([&] { return seen.has_value(); });
  EXPECT_THAT(seen->alarms, testing::IsEmpty());
  EXPECT_GT(seen->room.critical_bytes, 0);
}

TEST_F(EightRacksLeft, GetTheUsualCodeAgainWithANinth) {
  cluster().add_node("ninth");
  run_for(30s);
  leave("new", 1, 1);
  EXPECT_EQ(open_extent(manifest("new")).code().k(), 3);
}

TEST_F(DrainWithoutANewRack, CostsNoMemoryIfOneComesSoon) {
  const Node& old = drain(9);
  run_for(1min);
  cluster().add_node("new-rack");
  ASSERT_TRUE(within(1min, [&] { return !names("s", old); }));
  EXPECT_EQ(open_extent(manifest("s")).code().k(), 3);
}

TEST_F(DrainWithoutANewRack, EightRacksAreStillTooFewForANewCluster) {
  start({.racks = 0});
  for (int rack = 0; rack < 8; ++rack) cluster().add_node(fmt::format("rack-{}", rack));
  run_for(30s);
  EXPECT_EQ(ScriptedSession::create(cluster().client("a"), "s").outcome(), "unavailable");
}

// The parameters are the fewest racks, and their tolerance. The other racks cannot hold an extent,
// so the drain waits. These show that it does so safely. Eight racks are what a drain has left of
// nine.
class DrainAtTheFewestRacks : public DrainWithoutANewRack,
                              public testing::WithParamInterface<std::pair<int, uint32_t>> {
 protected:
  void expect_to_survive_its_tolerance() {
    std::vector<Node*> failing = holders("s");
    std::ranges::reverse(failing);
    failing.resize(GetParam().second);
    for (Node* node : failing) node->power_off();
    const Texts read = resume_and_read("s");
    ASSERT_EQ(read.size(), 4);
    EXPECT_EQ(read[0], written_["s"][0]);
    EXPECT_EQ(read[1], written_["s"][1]);
  }
};

TEST_P(DrainAtTheFewestRacks, SaysWhatItLacksAndKeepsTheFullTolerance) {
  const Node& old = drain(GetParam().first, GetParam().second);
  EXPECT_FALSE(within(6min, [&] { return !names("s", old); }));
  const wire::RepairReport report = status();
  ASSERT_EQ(report.troubles_size(), 1);
  EXPECT_THAT(report.troubles(0).why(), testing::HasSubstr("add racks"));
  expect_to_survive_its_tolerance();
}

TEST_P(DrainAtTheFewestRacks, EndsOnceANewRackHasStarted) {
  Node& old = drain(GetParam().first, GetParam().second);
  run_for(6min);
  cluster().add_node("new-rack");
  ASSERT_TRUE(within(2min, [&] { return !names("s", old); }));
  old.power_off();
  expect_to_survive_its_tolerance();
}

INSTANTIATE_TEST_SUITE_P(Tolerances, DrainAtTheFewestRacks,
                         testing::Values(std::pair(3, 1U), std::pair(5, 2U), std::pair(8, 3U)));

}  // namespace
}  // namespace shardkeep::sim
