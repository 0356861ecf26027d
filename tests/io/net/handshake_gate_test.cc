#include "io/net/handshake_gate.h"

#include <gmock/gmock.h>

#include "io/net/limits.h"
#include "sim/world/world.h"

namespace shardkeep::net {
namespace {

using testing::ElementsAre;

class Gate : public testing::Test {
 protected:
  Gate() {
    for (int i = 0; i < 6; ++i) {
      places_.push_back(gate_.enter(0s, 0s, [this, i] { begun_.push_back(i); }));
    }
    world_.run_for(kFirstWaitForTicket / 4);
  }

  sim::World world_{1};
  HandshakeGate gate_{world_.spawn("client")};
  std::vector<Pending> places_;
  std::vector<int> begun_;
};

TEST_F(Gate, LetsAllBeginOnceTheFirstHandshakeHasEnded) {
  places_[3] = nullptr;
  world_.run_for(kFirstWaitForTicket / 4);
  EXPECT_THAT(begun_, ElementsAre(0));
  places_[0] = nullptr;
  world_.run_for(kFirstWaitForTicket / 4);
  EXPECT_THAT(begun_, testing::UnorderedElementsAre(0, 1, 2, 4, 5));
}

TEST_F(Gate, LetsAConnectionOnALongPathBeginAtOnce) {
  const Pending far = gate_.enter(40ms, 40ms, [this] { begun_.push_back(6); });
  world_.run_for(kFirstWaitForTicket / 4);
  EXPECT_THAT(begun_, ElementsAre(0, 6));
}

TEST_F(Gate, LetsOneAfterAnotherBeginWhileNoHandshakeEnds) {
  world_.run_for(kFirstWaitForTicket);
  EXPECT_THAT(begun_, ElementsAre(0, 1));
  world_.run_for(2 * kLongestWaitForTicket);
  EXPECT_EQ(begun_.size(), places_.size());
}

}  // namespace
}  // namespace shardkeep::net
