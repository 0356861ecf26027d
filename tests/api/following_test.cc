// Following through the public C++ API, on a real cluster.
#include <future>

#include "tests/cluster/fixture.h"

namespace shardkeep::rig {
namespace {

using ApiFollowing = ClusterTest;
using Awaited = Result<std::optional<Changes>>;

TEST_F(ApiFollowing, ReportsWritesAndEndsWithTheSession) {
  start();
  Client client = cluster->connect();
  Session owner = must(client.create("followed"));
  Session reader = must(client.open("followed"));
  EXPECT_EQ(must(reader.await_changes(10ms)), std::nullopt);

  std::promise<Awaited> cancelled;
  reader.await_changes_async(1h, [&](Awaited end) { cancelled.set_value(end); }).cancel();
  EXPECT_THAT(cancelled.get_future().get(), FailsWith(ErrorCode::kUnavailable));

  std::promise<Awaited> woken;
  reader.await_changes_async(1h, [&](Awaited end) { woken.set_value(end); });
  must(owner.append({}));
  EXPECT_EQ(must(woken.get_future().get()), (Changes{1, {0}}));
  EXPECT_EQ(reader.size(), 1U);

  must(client.remove("followed"));
  EXPECT_THAT(reader.await_changes(), FailsWith(ErrorCode::kNotFound));
}

}  // namespace
}  // namespace shardkeep::rig
