// A slot moves while the header that links two owners' records is only on silent nodes. Nobody can
// tell then whether the first owner's records are in the log, so they have to move with the slot.
#include "tests/scenarios/procedures.h"

namespace shardkeep::sim {
namespace {

class DrainBesideAGap : public testing::Test {
 protected:
  static Shape shape() {
    Shape shape{.racks = 8, .nodes_per_rack = 4, .limits = {.extent_records = 2}};
    shape.server.founding.set_tolerance(1);
    shape.server.founding.set_max_k(2);
    shape.server.founding.set_critical_parity(2);
    return shape;
  }

  // The critical block is on the first four slots, and the bulk one, with the link, on three.
  void write(bool changes_owner) {
    ScriptedSession owner = s.create("a");
    first = s.holders();
    ASSERT_TRUE(owner.append("critical", kCritical).ok());
    if (changes_owner) owner = *s.resume("b");
    const auto uses_the_first = [&] {
      const std::vector<Node*> open = s.holders();
      return std::ranges::find_first_of(open, first) != open.end();
    };
    for (int i = 0; i < 200 && uses_the_first(); ++i) {
      ASSERT_TRUE(owner.append("bulk").ok());
      s.wait(10ms);
    }
    ASSERT_FALSE(uses_the_first());
    owner.close();
    s.wait(10s);
  }

  void drain_the_fourth_while_the_first_is_away() {
    first[0]->crash();
    first[1]->power_off();
    first[2]->power_off();
    s.wait(30s);
    Request request;
    request.mutable_steer()->set_drain(first[3]->name());
    ASSERT_EQ(ask(s.client("operator"), *first[3], request).status(), wire::Reply::OK);
    s.wait(2min);
    ASSERT_TRUE(RepairTotals(status(s)).drains.at(first[3]->name()).is_empty());
    first[3]->power_off();
    first[0]->start();
    s.wait(30s);
  }

  Scenario s{shape()};
  std::vector<Node*> first;
};

TEST_F(DrainBesideAGap, KeepsTheRecordsOfAnEarlierOwner) {
  write(/*changes_owner=*/true);
  drain_the_fourth_while_the_first_is_away();
  EXPECT_EQ((*s.open("reader")).read(0).outcome(), "ok");
}

TEST_F(DrainBesideAGap, ControlKeepsTheRecordsOfTheOnlyOwner) {
  write(/*changes_owner=*/false);
  drain_the_fourth_while_the_first_is_away();
  EXPECT_EQ((*s.open("reader")).read(0).outcome(), "ok");
}

}  // namespace
}  // namespace shardkeep::sim
