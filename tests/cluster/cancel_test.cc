// Calls that are cancelled, or whose client is closed, while every node is frozen.
#include <future>

#include "tests/cluster/fixture.h"

namespace shardkeep::rig {
namespace {

template <typename T>
struct Answer {
  Callback<T> callback() {
    return [this](Result<T> result) { promise.set_value(std::move(result)); };
  }
  Result<T> get() { return promise.get_future().get(); }

  std::promise<Result<T>> promise;
};

class Cancel : public ClusterTest {
 protected:
  Names racks() {
    Names names;
    for (const auto& node : cluster->nodes()) names.push_back(node.rack);
    return names;
  }
};

TEST_F(Cancel, AWriteTakesOnlyThoseBehindItAlong) {
  Session session = start();
  cluster->inflict(Fault::kFreeze, racks());
  const Content data = content(1, 100 * kKiB);
  Content into(data.size());
  Answer<uint32_t> ahead, cancelled, behind;
  Answer<Block> read;
  const Pipeline pipeline = session.pipeline();
  session.append_async(data, {.pipeline = pipeline}, ahead.callback());
  const Call extension =
      session.extend_async(data, {.pipeline = pipeline}, kKiB, cancelled.callback());
  session.append_async(data, {.pipeline = pipeline}, behind.callback());
  session.read_into_async(0, into, {}, read.callback()).cancel();
  extension.cancel();
  EXPECT_THAT(read.get(), FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(cancelled.get(), FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(behind.get(), FailsWith(ErrorCode::kUnavailable));

  cluster->revive(racks());
  EXPECT_EQ(must(ahead.get()), 0);
  extension.cancel();  // It has ended, so this does nothing.
  EXPECT_EQ(must(session.append(data)), 1);
  EXPECT_EQ(resume().size(), 2);
}

TEST_F(Cancel, AClosedHandleDescribesNoBlock) {
  Session session = start();
  append(session, 100);
  ASSERT_TRUE(session.list().ok());
  session.close();
  EXPECT_THAT(session.list(), FailsWith(ErrorCode::kInvalid));
  EXPECT_THAT(session.info(0), FailsWith(ErrorCode::kInvalid));
  EXPECT_THAT(session.find("name"), FailsWith(ErrorCode::kInvalid));
}

TEST_F(Cancel, ClosingAClientEndsItsCallsAndHandles) {
  Session owner = start();
  Client client = cluster->connect();
  Session reader = must(client.open("s"));
  cluster->inflict(Fault::kFreeze, racks());
  Answer<Ok> removed, refreshed;
  Answer<Session> resumed, opened;
  client.remove_async("s", {}, removed.callback());
  client.resume_async("s", {}, resumed.callback());
  reader.refresh_async({}, refreshed.callback());
  client.open_async("s", {}, opened.callback()).cancel();
  EXPECT_THAT(opened.get(), FailsWith(ErrorCode::kUnavailable));
  client.close();
  EXPECT_THAT(removed.get(), FailsWith(ErrorCode::kUnavailable));  // It has only asked.
  EXPECT_THAT(resumed.get(), FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(refreshed.get(), FailsWith(ErrorCode::kUnavailable));

  cluster->revive(racks());
  EXPECT_THAT(client.sessions(), FailsWith(ErrorCode::kInvalid));
  EXPECT_THAT(reader.refresh(), FailsWith(ErrorCode::kInvalid));
  append(owner, 10);
}

}  // namespace
}  // namespace shardkeep::rig
