// A tenant's quota of slots, and the recoveries that it asks for.
#include <gmock/gmock.h>

#include "tests/io/access/secure_cluster.h"
#include "wire/extent.h"

namespace shardkeep::sim {
namespace {

class AtTheQuotaOfSlots : public testing::Test {
 protected:
  AtTheQuotaOfSlots() {
    for (int i = 0; i < 130; ++i) {
      (*ScriptedSession::create(cluster_.client("a"), "acme/" + std::to_string(i))).close();
    }
    EXPECT_TRUE((*ScriptedSession::create(cluster_.client("a"), "acme/s")).append("state").ok());
    cluster_.set_quota(4 * kMiB);  // It allows 128 slots on a node.
    cluster_.world().run_for(1min);
  }

  static Shape with_disks() {
    Shape shape{.racks = 9};
    shape.disk_bytes = 32 * kMiB;
    return shape;
  }

  SecureCluster cluster_{with_disks(), 1024 * kMiB};
};

TEST_F(AtTheQuotaOfSlots, ATenantResumesAfterAPowerCutWithoutTheSteward) {
  Client& client = cluster_.client("b");
  const GatePtr no_steward =
      cluster_.network().hold(requests(wire::Request::kPrepare) & ~from(client.host()));
  for (Node& node : cluster_.nodes()) node.power_off();
  for (Node& node : cluster_.nodes()) {
    node.power_on();
    cluster_.guard(node);
  }
  const auto resumed = ScriptedSession::resume(client, "acme/s");
  ASSERT_EQ(resumed.outcome(), "ok");
  EXPECT_THAT((*resumed).blocks(), testing::ElementsAre("state"));
}

TEST_F(AtTheQuotaOfSlots, AFalseRecoveryGetsNoSlots) {
  const wire::Manifest manifest = *cluster_.manifest("acme/s");
  wire::Request request;
  wire::Prepare& prepare = *request.mutable_prepare();
  prepare.set_session(manifest.name());
  prepare.set_session_id(manifest.id());
  prepare.set_position(open_extent(manifest).position() + 1);
  prepare.mutable_recovery()->set_extent(open_extent(manifest).id());
  prepare.mutable_recovery()->mutable_final_mark()->set_closed(true);
  EXPECT_EQ(cluster_.ask(request).status(), wire::Reply::FULL);
}

TEST_F(AtTheQuotaOfSlots, ATenantsRequestsMakeNodesTakeTheirAbsentSlots) {
  Client& client = cluster_.client("b");
  const auto switch_on = [&](size_t first, size_t end) {
    for (size_t i = first; i < end; ++i) {
      cluster_.nodes()[i].power_on();
      cluster_.guard(cluster_.nodes()[i]);
    }
  };
  for (Node& node : cluster_.nodes()) node.power_off();
  switch_on(0, 6);
  ASSERT_TRUE((*ScriptedSession::resume(client, "acme/s")).append("more").ok());
  const GatePtr no_steward =
      cluster_.network().hold(~from(client.host()) & ~to(client.host()) & [](const Packet& packet) {
        return packet.request && absent_slot_of(*packet.request);
      });
  for (size_t i = 0; i < 6; ++i) cluster_.nodes()[i].power_off();
  switch_on(2, 9);
  const auto resumed = ScriptedSession::resume(client, "acme/s");
  ASSERT_EQ(resumed.outcome(), "ok");
  EXPECT_THAT((*resumed).blocks(), testing::ElementsAre("state", "more"));
}

}  // namespace
}  // namespace shardkeep::sim
