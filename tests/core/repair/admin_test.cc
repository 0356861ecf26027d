// Operators' commands that arrive late, and what nodes report about themselves for operators.
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

class Admin : public RepairTest {
 protected:
  void SetUp() override { start({.racks = 14}); }
  Node& node(int index) { return cluster().nodes()[index]; }

  wire::Members members() {
    wire::Request request;
    request.mutable_list_members();
    return ask(node(0), request).members();
  }

  int64_t registration_of(const Node& which) {
    const wire::Members all = members();
    for (const auto& entry : all.entries()) {
      if (entry.member().name() == which.name()) return entry.registered_at();
    }
    return 0;
  }

  wire::Reply pause(Node& at, bool paused, int64_t after) {
    wire::Request request;
    request.mutable_steer()->set_paused(paused);
    request.mutable_steer()->set_unless_changed_after(after);
    return ask(at, request);
  }

  wire::Reply::Status forget(const Node& which, int64_t after) {
    return steer([&](wire::Steer& s) {
             s.set_forget(which.name());
             s.set_unless_changed_after(after);
           })
        .status();
  }

  void crash_for_a_while(Node& which) {
    which.crash();
    run_for(15s);
  }
};

TEST_F(Admin, ALateCopyOfACommandChangesNothingAndTellsWhatToFollow) {
  const int64_t first = members().settings_revision();
  const wire::Reply paused = pause(node(0), true, first);
  ASSERT_EQ(paused.status(), wire::Reply::OK);
  ASSERT_EQ(pause(node(0), false, paused.members().settings_revision()).status(), wire::Reply::OK);

  const wire::Reply late = pause(node(1), true, first);
  EXPECT_EQ(late.status(), wire::Reply::CONFLICT);
  EXPECT_FALSE(cluster().settings().repair().paused());

  EXPECT_EQ(pause(node(1), true, late.members().settings_revision()).status(), wire::Reply::OK);
  EXPECT_TRUE(cluster().settings().repair().paused());
}

TEST_F(Admin, ACommandThatChangesNothingStillOutdatesEarlierOnes) {
  const int64_t first = members().settings_revision();
  ASSERT_EQ(pause(node(0), false, first).status(), wire::Reply::OK);
  EXPECT_EQ(pause(node(1), true, first).status(), wire::Reply::CONFLICT);
}

TEST_F(Admin, ALateForgetSparesANodeThatHasRunSince) {
  crash_for_a_while(node(5));
  const int64_t first = registration_of(node(5));
  node(5).start();
  run_for(15s);
  crash_for_a_while(node(5));
  EXPECT_EQ(forget(node(5), first), wire::Reply::CONFLICT);
  EXPECT_EQ(node(0).server().fleet_size(), 14);

  EXPECT_EQ(forget(node(5), registration_of(node(5))), wire::Reply::OK);
  EXPECT_EQ(node(0).server().fleet_size(), 13);
}

TEST_F(Admin, EtcdIsOutOfReachWhileItIsDownAndNotDuringAnElection) {
  const auto is_out_of_reach = [&] { return node(0).server().report().etcd_out_of_reach(); };
  cluster().etcd().hold_election(2s);
  EXPECT_FALSE(within(1min, is_out_of_reach));
  for (int member = 0; member < 3; ++member) cluster().etcd().stop(member);
  EXPECT_TRUE(within(1min, is_out_of_reach));
  for (int member = 0; member < 3; ++member) cluster().etcd().start(member);
  EXPECT_TRUE(within(30s, [&] { return !is_out_of_reach(); }));
}

}  // namespace
}  // namespace shardkeep::sim
