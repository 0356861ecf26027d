// An owner's request with `keep_last` is on its way to etcd while another worker resumes.
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/forks/family.h"

namespace shardkeep::sim {
namespace {

std::string fork_of_what_the_successor_found(std::optional<uint32_t> keep_last) {
  Family s;
  ScriptedSession old = s.parent({"a"});
  EXPECT_TRUE(old.snapshot().ok());
  GatePtr late = s.hold(requests(Request::kTakeSnapshot));
  const Future<Snapshot> stale = old.snapshot({.keep_last = keep_last});
  EXPECT_TRUE(s.until_held(late));
  EXPECT_TRUE(s.resume("next").ok());
  const Snapshot found = s.snapshots().back();
  late.reset();
  EXPECT_THAT(stale.outcome(), testing::AnyOf("ok", "fenced", "in_doubt"));
  return s.fork(found, "child").outcome();
}

TEST(LateKeepLast, DropsNothingThatTheNextOwnerHasFound) {
  KNOWN_BUG("L4000", "not_found");
  EXPECT_EQ(fork_of_what_the_successor_found(1), "ok");
}

TEST(LateKeepLast, ControlWithoutIt) { EXPECT_EQ(fork_of_what_the_successor_found({}), "ok"); }

}  // namespace
}  // namespace shardkeep::sim
