// A forced deletion of a session whose nodes are alive behind a partition.
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

// The session's nodes, a client and one of etcd's three members are cut off together.
std::string resume_after_a_forced_deletion(bool heals) {
  Scenario s;
  EXPECT_TRUE(s.create("a").append("a0").ok());
  std::vector<Host*> behind = hosts_of(s.holders());
  behind.insert(behind.end(), {&s.client("behind").host(), &s.etcd().host(2)});
  Pending stale = s.etcd().hold_back_copy(2);
  GatePtr partition = s.network().isolate(behind);
  s.wait(30s);
  EXPECT_TRUE(ScriptedSession::remove(s.client("operator"), kName, {.force = true}).ok());
  if (heals) {
    stale = nullptr;
    partition.reset();
  }
  s.wait(30s);
  return s.resume("behind").outcome();
}

TEST(DeletionAcrossAPartition, LetsNobodyResumeTheSession) {
  KNOWN_BUG("W60", "resume_after_a_forced_deletion.*actual: .ok");
  EXPECT_NE(resume_after_a_forced_deletion(false), "ok");
}

TEST(DeletionAcrossAPartition, ControlThatHasHealed) {
  EXPECT_EQ(resume_after_a_forced_deletion(true), "not_found");
}

}  // namespace
}  // namespace shardkeep::sim
