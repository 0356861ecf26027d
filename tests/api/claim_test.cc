// Claims through the public C++ API, on a real cluster.
#include "tests/cluster/fixture.h"

namespace shardkeep::rig {
namespace {

using ApiClaim = ClusterTest;

TEST_F(ApiClaim, TakesASessionOnce) {
  start();
  Client client = cluster->connect();
  const Session first = must(client.resume("s", {.owner = "host-7"}));
  const Claim claim{"s", "host-7", first.generation()};
  EXPECT_THAT(must(client.owned_by({"host-7"})), testing::ElementsAre(claim));

  const ResumeOptions options{.owner = "host-9", .if_generation = claim.generation};
  Session mine = must(client.resume("s", options));
  const Result<Session> late = client.resume("s", options);
  ASSERT_THAT(late, FailsWith(ErrorCode::kConflict));
  EXPECT_EQ(*late.error().claim, (Claim{"s", "host-9", mine.generation()}));
  must(mine.release());
  EXPECT_EQ(mine.owner(), "");
  EXPECT_EQ(first.owner(), "host-7");
  EXPECT_EQ(must(client.resume("s", {})).generation(), mine.generation() + 1);
}

}  // namespace
}  // namespace shardkeep::rig
