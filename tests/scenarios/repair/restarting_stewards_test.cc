// The grace of a silent node runs from its failure, however often the others restart meanwhile.
#include "tests/scenarios/operated.h"

namespace shardkeep::sim {
namespace {

class Restarts : public Operated {
 protected:
  void SetUp() override {
    start({.racks = 18});
    leave("s", 0, 4);
    run_for(10s);
    steward_ = &steward("s");
    others_ = holders_but(*steward_);
  }

  // It is back with its memory before anybody takes it for down.
  void restart(Node& node) {
    node.crash();
    run_for(200ms);
    node.start();
  }

  void keep_restarting_the_steward(Duration span) {
    for (Duration passed{}; passed < span; passed += 15s) {
      restart(*steward_);
      run_for(15s);
    }
  }

  Node* steward_ = nullptr;
  std::vector<Node*> others_;
};

TEST_F(Restarts, OfTheStewardDoNotProlongAGrace) {
  others_[0]->power_off();
  keep_restarting_the_steward(60s);
  others_[1]->power_off();
  others_[2]->power_off();
  expect_intact("s");
}

TEST_F(Restarts, OfTheStewardDoNotShortenIt) {
  others_[0]->power_off();
  keep_restarting_the_steward(30s);
  EXPECT_EQ(count("repair.bytes_rebuilt"), 0);
}

TEST_F(Restarts, OfEveryNodeInTurnDoNotProlongIt) {
  others_[0]->power_off();
  run_for(5s);
  for (int round = 0; round < 3; ++round) {
    for (Node& node : cluster().nodes()) {
      if (!node.is_up()) continue;
      restart(node);
      run_for(1s);
    }
  }
  run_for(10s);
  others_[1]->power_off();
  others_[2]->power_off();
  expect_intact("s");
}

TEST_F(Restarts, DoNotCountAnOutageThatHasEnded) {
  ASSERT_EQ(steer([](wire::Steer& s) { s.set_paused(true); }).status(), wire::Reply::OK);
  others_[0]->crash();
  run_for(5min);
  others_[0]->start();
  run_for(10s);
  ASSERT_EQ(steer([](wire::Steer& s) { s.set_paused(false); }).status(), wire::Reply::OK);
  others_[0]->crash();
  keep_restarting_the_steward(30s);
  EXPECT_EQ(count("repair.bytes_rebuilt"), 0);
}

}  // namespace
}  // namespace shardkeep::sim
