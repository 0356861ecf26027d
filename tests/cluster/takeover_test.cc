#include <future>
#include <thread>

#include "tests/cluster/fixture.h"
#include "tests/cluster/writer.h"
#include "tests/cluster/writer/blocks.h"

namespace shardkeep::rig {
namespace {

using testing::AnyOf;

class Takeover : public ClusterTest {
 protected:
  // The log has all that the writer was told, and perhaps more of what it sent, in its order.
  void expect_kept(const Writer& writer, uint64_t life, const Session& resumed) {
    for (size_t i = 0; i < writer.acknowledged.size(); ++i) {
      ASSERT_EQ(writer.acknowledged[i], written.size() + i);
    }
    ASSERT_GE(resumed.size(), written.size() + writer.acknowledged.size());
    for (auto index = static_cast<uint32_t>(written.size()); index < resumed.size(); ++index) {
      written.push_back({writer_seed(life, index), writer_size(index), index % 3 == 0});
    }
  }
};

TEST_F(Takeover, TheOldOwnerCanNeitherWriteNorRead) {
  const std::vector<std::function<std::optional<Error>(Session&)>> first_acts = {
      [](Session& old) { return old.read(0).error(); },
      [](Session& old) { return old.blocks().next().error(); },
      [](Session& old) { return old.refresh().error(); },
      [](Session& old) { return old.append(content(0, kMiB)).error(); },
      [](Session& old) { return old.write(0, content(0, 10)).error(); },
      [](Session& old) { return old.truncate(0).error(); },
      [](Session& old) { return old.demote(0).error(); },
  };
  Session owner = start();
  append_mixed(owner, 3);
  for (const auto& act : first_acts) {
    Session old = std::exchange(owner, resume());
    EXPECT_EQ(act(old)->code, ErrorCode::kFenced);
    EXPECT_THAT(old.read(0), FailsWith(ErrorCode::kFenced));
    EXPECT_THAT(old.append({}), FailsWith(ErrorCode::kFenced));
    overwrite(owner, 0);
  }
  expect_whole(resume());
}

TEST_F(Takeover, SlotsThatSleptThroughItDoNotReviveTheOldOwner) {
  Session old = start();
  append_mixed(old, 3);
  const Names racks = cluster->first_racks("s", 3);
  cluster->inflict(Fault::kFreeze, racks);
  Session owner = resume();
  overwrite(owner, 0);
  cluster->revive(racks);
  EXPECT_THAT(old.read(0), FailsWith(ErrorCode::kFenced));
  EXPECT_THAT(old.append({}), FailsWith(ErrorCode::kFenced));
  expect_whole(owner);
}

TEST_F(Takeover, OfManyAtOnceLeavesExactlyOneOwner) {
  Session first = start();
  append_mixed(first, 3);
  std::vector<std::future<Result<Session>>> races(6);
  for (auto& race : races) {
    race = std::async(std::launch::async, [&] { return cluster->connect().resume("s"); });
  }
  for (const auto& race : races) race.wait();
  int owners = 0;
  for (auto& race : races) {
    auto rival = race.get();
    if (rival && try_append(*rival, 1000)) ++owners;
  }
  EXPECT_EQ(owners, 1);
  expect_whole(resume());
}

TEST_F(Takeover, AReaderFencesNobodyAndSeesTheLatestWrites) {
  Session owner = start();
  append_mixed(owner, 2);
  Session reader = must(cluster->connect().open("s"));
  overwrite(owner, 1);
  append(owner, 5000);
  expect_exact(must(reader.read(1)));
  expect_exact(must(reader.read(2)));
  EXPECT_THAT(reader.append({}),
              AnyOf(FailsWith(ErrorCode::kInvalid), FailsWith(ErrorCode::kDenied)));
  append(owner, 1);
}

TEST_F(Takeover, DeletingFencesTheOwnerAlsoFromANewSessionOfThatName) {
  Session old = start();
  append_mixed(old, 2);
  Client client = cluster->connect();
  must(client.remove("s"));
  EXPECT_THAT(client.resume("s"), FailsWith(ErrorCode::kNotFound));
  must(client.create("s"));
  EXPECT_THAT(old.append({}), FailsWith(ErrorCode::kFenced));
  EXPECT_THAT(old.read(0), FailsWith(ErrorCode::kFenced));
  EXPECT_EQ(resume().size(), 0);
}

TEST_F(Takeover, AWriterKilledAtAnyPointLeavesEveryAcknowledgedAppendInOrder) {
  start({.memory_mib = 48});
  Random random(1);
  for (uint64_t life = 1; life <= 40; ++life) {
    Writer writer(*cluster, life);
    // Every fourth dies while it is still taking over, or just after.
    if (life % 4 != 0) writer.await_acknowledgements(1 + random.below(20));
    std::this_thread::sleep_for(1us * random.below(life % 4 == 0 ? 20'000 : 1000));
    writer.send(SIGKILL);
    writer.await_end();
    EXPECT_THAT(writer.errors, testing::IsEmpty());
    expect_kept(writer, life, resume());
  }
  expect_whole(resume());
}

TEST_F(Takeover, AFrozenWriterWakesUpFencedAndAddsNothing) {
  start({.memory_mib = 48});
  for (uint64_t life = 1; life <= 10; ++life) {
    Writer writer(*cluster, life);
    writer.await_acknowledgements(3 * life);
    writer.send(SIGSTOP);
    Session owner = resume();
    writer.send(SIGCONT);
    writer.await_end();
    EXPECT_THAT(writer.errors, testing::Each(AnyOf("fenced", "in_doubt")));
    expect_kept(writer, life, owner);
    append(owner, 1000);
  }
  expect_whole(resume());
}

}  // namespace
}  // namespace shardkeep::rig
