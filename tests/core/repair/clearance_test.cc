// A node is taken out of a slot only on a proof that is gathered just before the swap (R13).
#include "tests/core/repair/rig.h"
#include "wire/extent.h"

namespace shardkeep::sim {
namespace {

using wire::Request;

Match verifications() {
  return [](const Packet& packet) { return packet.request && packet.request->list().verify(); };
}

// A bulk block has its ten fragments, and an eleventh on a spare slot whose node is down.
class SpareFragment : public RepairTest {
 protected:
  void SetUp() override {
    start();
    leave("s", 0, 1);
    run_for(1min);
    old = holders("s");
    spare = old[old[10] == &steward("s") ? 11 : 10];
    rebuild_on(*spare);
    spare->crash();
    ASSERT_GT(fragment_bytes(*spare), 0);
    for (int slot = 0; usual.size() < 8; ++slot) {
      if (old[slot] != &steward("s")) usual.push_back(old[slot]);
    }
  }

  void rebuild_on(Node& node) {
    const wire::Extent extent = manifest("s").extents(0);
    Request request;
    *request.mutable_list()->mutable_slot() = slot_ref(extent, 0);
    const wire::RecordHeader header = ask(*old[0], request).listing().entries(0).header();
    wire::Rebuild& rebuild = *request.mutable_rebuild();
    rebuild.set_extent(extent.id());
    rebuild.set_slot(std::ranges::find(old, &node) - old.begin());
    rebuild.set_k(extent.code().k());
    *rebuild.mutable_header() = header;
    for (int slot = 0; slot < 8; ++slot) {
      wire::Rebuild::Site& source = *rebuild.add_sources();
      source.set_slot(slot);
      source.set_node(raw(old[slot]->id()));
    }
    ASSERT_EQ(ask(node, request).status(), wire::Reply::OK);
  }

  void drain(const Node& node) {
    steer([&](wire::Steer& s) { s.set_drain(node.name()); });
  }

  void expect_the_spare_to_save_the_block() {
    run_for(1min);
    spare->start();
    run_for(1min);
    expect_intact("s");
  }

  std::vector<Node*> old;
  Node* spare = nullptr;
  std::vector<Node*> usual;  // They have a fragment, and are not the steward.
};

TEST_F(SpareFragment, IsKeptIfOthersLoseTheirMemoryWhileOneIsSlowToVerify) {
  GatePtr slow =
      cluster().network().hold(verifications() & from(usual[0]->host()) & replies(Request::kList));
  drain(*spare);
  ASSERT_TRUE(within(1min, [&] { return !slow->held().empty(); }));
  for (const int i : {1, 2, 3}) usual[i]->power_off();
  run_for(100ms);
  slow.reset();
  expect_the_spare_to_save_the_block();
}

TEST_F(SpareFragment, IsKeptIfOthersBecomeCorruptWhileOneIsSlowToVerify) {
  GatePtr slow =
      cluster().network().hold(verifications() & from(usual[0]->host()) & replies(Request::kList));
  drain(*spare);
  ASSERT_TRUE(within(1min, [&] { return !slow->held().empty(); }));
  for (const int i : {1, 2, 3}) corrupt(*usual[i]);
  run_for(500ms);
  slow.reset();
  expect_the_spare_to_save_the_block();
}

// Two racks fail together, so both slots move in one pass, which reads and checks the block.
TEST_F(SpareFragment, IsKeptIfOthersBecomeCorruptAfterThePassHasRebuiltTheBlock) {
  // A node that has yet to hear of the pause's end refuses the task.
  GatePtr rebuilt = cluster().network().hold(replies(Request::kRebuild) & [](const Packet& packet) {
    return packet.reply->status() == wire::Reply::OK;
  });
  steer([](wire::Steer& s) { s.set_paused(true); });
  usual[0]->power_off();
  run_for(10s);
  steer([](wire::Steer& s) { s.set_paused(false); });
  ASSERT_TRUE(within(2min, [&] { return !rebuilt->held().empty(); }));
  for (const int i : {1, 2, 3}) corrupt(*usual[i]);
  rebuilt.reset();
  expect_the_spare_to_save_the_block();
}

TEST_F(SpareFragment, ControlIsGivenUpIfNothingHappens) {
  drain(*spare);
  EXPECT_TRUE(within(1min, [&] { return !names("s", *spare) && is_whole("s"); }));
}

// The swap loses to another write after a long wait, and would be sent again as it is.
TEST_F(RepairTest, ASwapThatHasWaitedDoesNotRetireAHolderForOneThatHasDiedSince) {
  start();
  leave("s", 0, 1);
  run_for(1min);
  KvWrite last_swap;
  cluster().etcd().tap([&](const KvTxn& txn) {
    for (const KvWrite& write : txn.writes) {
      if (write.key.ends_with("/sessions/s")) last_swap = write;
    }
  });
  const int slot = holders("s")[0] == &steward("s") ? 1 : 0;
  Node& old = *holders("s")[slot];
  GatePtr copied = cluster().network().hold(replies(Request::kRebuild));
  steer([&](wire::Steer& s) { s.set_drain(old.name()); });
  ASSERT_TRUE(within(10s, [&] { return !copied->held().empty(); }));
  Node& incoming =
      *cluster().find_node(NodeId{manifest("s").extents(0).slots(slot).incoming().node()});
  ASSERT_NE(&incoming, &steward("s"));
  GatePtr retirement = cluster().network().hold(etcd_writes(last_swap.key));
  copied.reset();
  ASSERT_TRUE(within(1s, [&] { return !retirement->held().empty(); }));
  run_for(1500ms);
  incoming.power_off();
  cluster().etcd().commit({.writes = {last_swap}});
  retirement.reset();
  for (int ms = 0; ms < 1000; ++ms, run_for(1ms)) ASSERT_EQ(copies("s")[0], kBulkCopies);
  EXPECT_TRUE(within(5min, [&] { return is_whole("s") && !names("s", old); }));
}

// A slot's new nodes fall silent one after another, and only the last has got its fragment.
TEST_F(RepairTest, ASlotWithAFullListOfParkedNodesDropsNoFurtherSilentOne) {
  start({.racks = 30});
  leave("s", 0, 1);
  run_for(1min);
  std::vector<Node*> old = holders("s");
  const auto first_slot = [&] { return manifest("s").extents(0).slots(0); };
  GatePtr restores = cluster().network().hold(requests(Request::kRebuild));
  GatePtr answers = cluster().network().hold(replies(Request::kRebuild));
  old[0]->power_off();
  Node* last = nullptr;
  for (int parked = 0; parked <= kMaxParked; ++parked) {
    const auto has_a_new_node = [&] {
      return first_slot().parked_size() == parked && first_slot().has_incoming();
    };
    ASSERT_TRUE(within(10min, has_a_new_node));
    last = cluster().find_node(NodeId{first_slot().incoming().node()});
    run_for(1s);
    if (parked == kMaxParked) restores->release(to(last->host()));
    run_for(100ms);
    last->crash();
  }
  ASSERT_GT(fragment_bytes(*last), 0);
  run_for(10min);
  EXPECT_TRUE(names("s", *last));
  old[1]->power_off();
  old[2]->power_off();
  restores->drop();
  restores.reset();
  answers.reset();
  last->start();
  run_for(1min);
  expect_intact("s");
}

// A move into a zone that has its share stays open, so that a block outlasts that zone. The slot's
// parked node has the eighth fragment of another block.
TEST_F(RepairTest, AMoveThatIsHeldOpenForAZoneEndsIfALostBlockNeedsAParkedNode) {
  start({.racks = 24, .zones = 8});
  leave("s", 0, 2);
  KvWrite last_swap;
  cluster().etcd().tap([&](const KvTxn& txn) {
    for (const KvWrite& write : txn.writes) {
      if (write.key.ends_with("/sessions/s")) last_swap = write;
    }
  });
  const wire::Extent placed = manifest("s").extents(0);
  const std::vector<Node*> old = holders("s");
  const auto usual_in = [&](const std::string& zone) {
    return std::count_if(old.begin(), old.begin() + kBulkCopies,
                         [&](const Node* node) { return node->zone() == zone; });
  };
  old[0]->crash();
  ASSERT_TRUE(within(5min, [&] { return !names("s", *old[0]) && is_whole("s"); }));
  wire::Manifest edited = manifest("s");
  const std::vector<Node*> now = holders_of(cluster(), edited.extents(0));
  const auto crowding = std::ranges::find_if(cluster().nodes(), [&](Node& node) {
    return usual_in(node.zone()) == 2 && node.zone() != old[0]->zone() &&
           node.zone() != now[0]->zone() && std::ranges::count(now, &node) == 0;
  });
  ASSERT_NE(crowding, cluster().nodes().end());

  for (int slot = 0; slot < 3; ++slot) {
    Request release;
    *release.mutable_release()->mutable_slot() = slot_ref(placed, slot);
    release.mutable_release()->add_superseded()->set_number(1);
    ASSERT_EQ(ask(*now[slot], release).status(), wire::Reply::OK);
  }
  // As on full nodes, the first block gets no further fragment outside that zone.
  const GatePtr no_room = cluster().network().hold(requests(Request::kRebuild) & [](auto& packet) {
    return packet.request->rebuild().header().number() == 0 && packet.request->rebuild().slot() > 0;
  });
  wire::Slot& slot = *edited.mutable_extents(0)->mutable_slots(0);
  *slot.add_parked() = placed.slots(0).holder();
  slot.mutable_incoming()->set_node(raw(crowding->id()));
  slot.mutable_incoming()->set_rack(cluster().member(crowding->name())->rack());
  slot.set_move(1);
  slot.set_balances(true);
  wire::Stored stored;
  ASSERT_TRUE(stored.ParseFromString(*last_swap.value));
  stored.set_value(edited.SerializeAsString());
  cluster().etcd().commit({.writes = {{last_swap.key, stored.SerializeAsString()}}});
  run_for(5min);
  ASSERT_EQ(copies("s"), (Counts{kBulkCopies, 7}));
  ASSERT_EQ(named_in(manifest("s").extents(0).slots(0)).size(), 3);

  old[0]->start();
  EXPECT_TRUE(within(5min, [&] { return copies("s")[1] >= kBulkCopies; }));
  expect_intact("s");
}

}  // namespace
}  // namespace shardkeep::sim
