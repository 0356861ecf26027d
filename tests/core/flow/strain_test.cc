#include "core/flow/strain.h"

#include "tests/core/store/rig.h"

namespace shardkeep {
namespace {

class StrainTest : public testing::Test {
 protected:
  static wire::Request piece(wire::Priority priority = wire::PACED, bool last_resort = false) {
    wire::Request request;
    request.set_priority(priority);
    request.mutable_get()->set_length(1000);
    request.mutable_get()->set_last_resort(last_resort);
    return request;
  }

  void complain(int times) {
    wire::Request request;
    request.mutable_ping()->set_complaint(true);
    while (times-- > 0) EXPECT_TRUE(strain_.admit(request));
  }

  wire::Reply hints_for(const wire::Request& request) const {
    wire::Reply reply;
    strain_.annotate(request, reply);
    return reply;
  }

  sim::World world_;
  sim::Process& process_ = world_.spawn("node");
  Strain strain_{process_.runtime()};
};

TEST_F(StrainTest, ANodeThatManyFindSlowServesOnlyThoseWithNoChoiceForAWhile) {
  complain(3);
  EXPECT_FALSE(hints_for(piece()).crawling());
  complain(1);
  EXPECT_TRUE(hints_for(piece()).crawling());
  EXPECT_FALSE(strain_.admit(piece()));
  EXPECT_TRUE(strain_.admit(piece(wire::PACED, true)));
  world_.run_for(2s);
  EXPECT_FALSE(strain_.admit(piece()));
  world_.run_for(2s);
  EXPECT_FALSE(hints_for(piece()).crawling());
  EXPECT_TRUE(strain_.admit(piece()));
}

TEST_F(StrainTest, EachRelapseIsBelievedForLongerUpToALimit) {
  for (const Duration term : {3s, 9s, 20s, 20s}) {
    complain(4);
    world_.run_for(term - 100ms);
    EXPECT_FALSE(strain_.admit(piece()));
    world_.run_for(200ms);
    EXPECT_TRUE(strain_.admit(piece()));
  }
}

TEST_F(StrainTest, OneCallerThatKeepsComplainingIsNotBelieved) {
  for (int second = 0; second < 60; ++second) {
    complain(1);
    EXPECT_TRUE(strain_.admit(piece()));
    world_.run_for(1s);
  }
}

TEST_F(StrainTest, AFewComplaintsAboutABusyNodeAreNotBelieved) {
  for (int i = 0; i < 1000; ++i) EXPECT_TRUE(strain_.admit(piece()));
  complain(10);
  EXPECT_TRUE(strain_.admit(piece()));
}

TEST_F(StrainTest, ABulkStreamHearsOfACriticalOneWhileThatLasts) {
  EXPECT_FALSE(hints_for(piece(wire::RESUME_BULK)).contended());
  EXPECT_TRUE(strain_.admit(piece(wire::RESUME_CRITICAL)));
  EXPECT_TRUE(hints_for(piece(wire::RESUME_BULK)).contended());
  EXPECT_FALSE(hints_for(piece(wire::RESUME_CRITICAL)).contended());
  world_.run_for(100ms);
  EXPECT_FALSE(hints_for(piece(wire::RESUME_BULK)).contended());
}

}  // namespace
}  // namespace shardkeep
