#include "tests/cluster/fixture.h"

namespace shardkeep::rig {
namespace {

class EtcdOutage : public ClusterTest, public testing::WithParamInterface<Fault> {
 protected:
  Session fill() {
    Session session = start({.etcd_members = 3});
    append_mixed(session, 6);
    return session;
  }
};

TEST_P(EtcdOutage, OfEveryMemberLetsOpenSessionsReadAndAppend) {
  Session owner = fill();
  Session reader = must(cluster->connect().open("s"));
  cluster->inflict(GetParam(), {"etcd-0", "etcd-1", "etcd-2"});
  append_mixed(owner, 6);
  overwrite(owner, 0);
  expect_whole(owner);
  must(reader.refresh());
  expect_whole(reader);
}

TEST_P(EtcdOutage, OfTheQuorumLetsASessionWithThreeSlotsDownResume) {
  Session old = fill();
  const Names racks = cluster->first_racks("s", 3);
  cluster->await_catching_up("etcd-2");  // The other two alone may have acknowledged the create.
  cluster->inflict(GetParam(), {"etcd-0", "etcd-1", racks[0], racks[1], racks[2]});
  Session resumed = resume();
  append(resumed, kMiB, /*critical=*/true);
  append(resumed, kMiB);
  ASSERT_EQ(resumed.size(), written.size());
  for (const uint32_t index : {0, 3, 6, 7}) expect_exact(must(resumed.read(index)));
  // The older bulk blocks are beyond their tolerance, and a read needs etcd to report "lost" (R11).
  for (const uint32_t index : {1, 2, 4, 5}) {
    // The first read waits longer than the silence that "lost" takes, which counts for the rest
    // too.
    const auto block = resumed.read(index, index == 1 ? 8s : 1s);
    if (block) {
      expect_exact(*block);
    } else {
      EXPECT_THAT(block, FailsWith(ErrorCode::kUnavailable));
    }
  }
  EXPECT_THAT(old.read(0), FailsWith(ErrorCode::kFenced));
  cluster->revive({"etcd-0", "etcd-1", racks[0], racks[1], racks[2]});
  expect_whole(resume());
}

TEST_P(EtcdOutage, OfTheQuorumDefersNewSessionsUntilItIsBack) {
  Session owner = fill();
  cluster->inflict(GetParam(), {"etcd-1", "etcd-2"});
  EXPECT_THAT(cluster->connect(2s).create("new"), FailsWith(ErrorCode::kUnavailable));
  EXPECT_FALSE(cluster->report().catalog_answers);
  cluster->revive({"etcd-1", "etcd-2"});
  must(cluster->connect().create("new"));
  expect_whole(owner);
}

INSTANTIATE_TEST_SUITE_P(Members, EtcdOutage, testing::Values(Fault::kKill, Fault::kFreeze),
                         [](const auto& info) { return info.index == 0 ? "Killed" : "Frozen"; });

}  // namespace
}  // namespace shardkeep::rig
