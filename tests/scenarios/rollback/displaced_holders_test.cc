// A displaced node is off the member list, but keeps its data. So a rollback awaits it (R8).
#include "tests/scenarios/rollback.h"

namespace shardkeep::sim {
namespace {

using testing::IsEmpty;

// All of the session's nodes are stopped, and new machines have their addresses.
class DisplacedAtARollback : public testing::Test {
 protected:
  static Shape three_racks() {
    Shape shape{.racks = 3};
    shape.server.founding.set_tolerance(1);
    return shape;
  }

  void SetUp() override {
    ASSERT_TRUE(s.create("a").append("kept", kCritical).ok());
    s.client("a").crash();
    stopped = s.holders();
    for (Node* old : stopped) old->crash();
    for (Node* old : stopped) {
      Node& successor = s.add_node(old->rack());
      successor.crash();
      successor.change_host(old->host().name, old->rack());
      successor.start();
    }
    s.wait(1min);
    for (Node* old : stopped) ASSERT_TRUE(s.member(old->name())->displaced());
    roll_etcd_back(s, s.etcd().keys().revision());
    s.wait(10s);
  }

  Scenario s{three_racks()};
  std::vector<Node*> stopped;
};

TEST_F(DisplacedAtARollback, AreAwaitedAlthoughNoNodeIsNewerThanTheSnapshot) {
  const epoch::Acceptance first = *accept_rollback(s, {.without_newer_nodes = true});
  EXPECT_THAT(first.lost, IsEmpty());
  for (Node* old : stopped) EXPECT_TRUE(first.silent_members.contains(old->name()));
  EXPECT_TRUE(is_put_off(s.resume("early")));

  for (Node* old : stopped) {
    old->change_host("elsewhere-" + old->name(), old->rack());
    old->start();
  }
  s.wait(10s);
  const epoch::Acceptance second = *accept_rollback(s);
  EXPECT_THAT(second.left, IsEmpty());
  EXPECT_THAT(listed_in(second), IsEmpty());
  EXPECT_THAT(recovered_blocks(s), ElementsAre("kept"));
}

TEST_F(DisplacedAtARollback, AreNotAwaitedOnceTheyAreForgotten) {
  ASSERT_TRUE(accept_rollback(s).ok());
  for (Node* old : stopped) {
    Request request;
    request.mutable_steer()->set_forget(old->name());
    ASSERT_EQ(ask(s.client("operator"), s.nodes().back(), request).status(), wire::Reply::OK);
  }
  const epoch::Acceptance acceptance = *accept_rollback(s, {.without_newer_nodes = true});
  EXPECT_THAT(acceptance.left, IsEmpty());
  EXPECT_THAT(acceptance.lost, ElementsAre(kName));
}

}  // namespace
}  // namespace shardkeep::sim
