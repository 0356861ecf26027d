#include "sim/etcd/exchange.h"
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using wire::Request;

class Rebuild : public RepairTest {
 protected:
  void power_off(const std::vector<Node*>& nodes, size_t first, size_t count) {
    for (size_t i = first; i < first + count; ++i) nodes[i]->power_off();
  }
};

TEST_F(Rebuild, ASessionWithNoClientGetsItsRedundancyBackFromOneReadOfEachBlock) {
  start();
  leave("s", 3, 5);
  const auto old = holders("s");
  power_off(old, 0, 2);
  ASSERT_TRUE(within(8s, [&] { return is_whole("s"); }));
  EXPECT_FALSE(names("s", *old[0]) || names("s", *old[1]));
  EXPECT_EQ(count("repair.bytes_decoded"), 8 * kBlockBytes);
  EXPECT_EQ(count("repair.bytes_rebuilt"), 2 * 8 * kFragmentBytes);
  EXPECT_EQ(count("repair.bytes_moved"), 8 * (kBlockBytes + kFragmentBytes));

  power_off(old, 2, 2);  // Now nothing can be read without the rebuilt fragments.
  expect_intact("s");
}

TEST_F(Rebuild, ALostFragmentIsNotLeftMissingForTheGraceOfASpareSlot) {
  start();
  leave("s", 2, 2);
  const auto old = holders("s");
  old.back()->crash();
  old[0]->power_off();
  old[0]->power_on();
  run_for(15s);
  EXPECT_THAT(copies("s"), ElementsAre(kCriticalCopies, kCriticalCopies, kBulkCopies, kBulkCopies));
  EXPECT_TRUE(names("s", *old.back()));
}

TEST_F(Rebuild, AnOwnerWritesOnThroughARepairAndReadsFromTheNewHolders) {
  start();
  ScriptedSession owner = fill("s", 2, 2);
  const auto old = holders("s");
  power_off(old, 0, 2);
  ASSERT_TRUE(within(8s, [&] { return is_whole("s"); }));
  power_off(old, 2, 2);
  written_["s"].push_back(text_of("later"));
  EXPECT_TRUE(owner.append(written_["s"].back()).ok());
  EXPECT_TRUE(owner.blocks() == written_["s"]);
}

TEST_F(Rebuild, ThreeWavesOfThreeRacksOutOfThirtyLoseNoCriticalBlock) {
  start({.racks = 30});
  for (int i = 0; i < 12; ++i) leave("s" + std::to_string(i), 4, 0);
  for (int wave = 0; wave < 3; ++wave) {
    // Each takes the first session's data slots, which after the first wave are rebuilt ones.
    power_off(holders_of(cluster(), manifest("s0").extents(0)), 0, 3);
    ASSERT_TRUE(within(15s, [&] { return all_are_whole(); })) << "wave " << wave;
  }
  for (const auto& [session, texts] : written_) expect_intact(session);
}

TEST_F(Rebuild, OnlyLiveRecordsAreRebuiltAndOnlyUpToTheirPresentClass) {
  start();
  ScriptedSession owner = fill("s", 2, 2);
  ASSERT_TRUE(owner.demote(1).ok());
  ASSERT_TRUE(owner.write(2, written_["s"][2] = text_of("newer")).ok());
  ASSERT_TRUE(owner.truncate(3).ok());
  written_["s"].pop_back();
  run_for(5s);
  power_off(holders("s"), 0, 2);
  run_for(10s);
  EXPECT_THAT(copies("s"), ElementsAre(kCriticalCopies, kBulkCopies, kBulkCopies));
  EXPECT_EQ(count("repair.bytes_rebuilt"), 2 * 3 * kFragmentBytes);
  expect_intact("s");
}

TEST_F(Rebuild, BlocksOfAnySizeAreRebuiltEmptyOnesIncluded) {
  start({.racks = 20, .arena_bytes = kMiB});
  ScriptedSession owner = fill("s", 0, 0);
  for (const size_t bytes : {0, 1, 7, 9, 300'001}) {
    ASSERT_TRUE(owner.append(written_["s"].emplace_back(text_of("x", bytes))).ok());
  }
  const auto old = holders("s");
  power_off(old, 0, 2);
  run_for(10s);
  EXPECT_EQ(status().degraded_blocks(), 0);
  power_off(old, 2, 2);
  expect_intact("s");
}

TEST_F(Rebuild, ACriticalBlockThatWasWrittenWithElevenFragmentsGetsItsTwelfthInPlace) {
  start();
  ScriptedSession owner = fill("s", 0, 0);
  const wire::Manifest before = manifest("s");
  GatePtr gate = cluster().network().hold(requests(Request::kPut) & to(hosts_of(holders("s"), 11)));
  ASSERT_TRUE(owner.append(text_of("x"), {.critical = true}).ok());
  gate->drop();
  ASSERT_THAT(copies("s"), ElementsAre(11));
  run_for(3s);
  EXPECT_THAT(copies("s"), ElementsAre(kCriticalCopies));
  EXPECT_EQ(manifest("s").SerializeAsString(), before.SerializeAsString());
}

// A superseded record's header is what shows that nothing is missing from the log (R9).
TEST_F(Rebuild, HeadersOfSupersededRecordsOutliveTheReplacementOfEveryHolder) {
  start({.racks = 30});
  ScriptedSession owner = fill("s", 1, 2);
  ASSERT_TRUE(owner.write(1, written_["s"][1] = text_of("newer")).ok());
  ASSERT_TRUE(owner.demote(2).ok());
  owner.client().crash();
  const auto old = holders("s");
  for (size_t first = 0; first < old.size(); first += 2) {
    const size_t last = std::min(first + 1, old.size() - 1);
    power_off(old, first, last - first + 1);
    ASSERT_TRUE(within(15s, [&] { return !names("s", *old[first]) && !names("s", *old[last]); }));
  }
  expect_intact("s");
}

TEST_F(Rebuild, AProofThatWasReadBeforeTheSwapDoesNotFreeARebuiltFragment) {
  start({.racks = 15});
  leave("s", 2, 2);
  Node* const first = holders("s")[0];
  Node& spare = *std::ranges::find_if(cluster().nodes(), [&](Node& n) { return !names("s", n); });
  const auto move_off = [&](const Node& node, const Node& to) {
    steer([&](wire::Steer& s) { s.set_undrain(to.name()); });
    steer([&](wire::Steer& s) { s.set_drain(node.name()); });
    return within(20s, [&] { return !names("s", node) && names("s", to) && is_whole("s"); });
  };
  // The first node is retired, reads a proof that the slot is garbage, and is slow to get it.
  const Match is_proof = [](const Packet& packet) {
    return dynamic_cast<const EtcdExchange&>(packet).txn().writes[0].key.ends_with("proof");
  };
  GatePtr asking = cluster().network().hold(etcd_writes() & from(first->host()) & is_proof);
  GatePtr proofs = cluster().network().hold(etcd_write_replies() & to(first->host()) & is_proof);
  ASSERT_TRUE(move_off(*first, spare));
  asking = nullptr;
  ASSERT_TRUE(within(1s, [&] { return !proofs->held().empty(); }));
  ASSERT_TRUE(move_off(spare, *first));
  proofs = nullptr;
  run_for(100ms);  // No longer, or a steward might make up for the loss.
  EXPECT_GT(count("collector.outdated_proofs"), 0);
  EXPECT_TRUE(is_whole("s"));
  run_for(20s);
  EXPECT_TRUE(is_whole("s"));
}

TEST_F(Rebuild, ARetiredHolderThatReturnsToARackWithAnotherSlotCountsForNothing) {
  start({.racks = 15, .nodes_per_rack = 2});
  leave("s", 2, 2);
  const auto old = holders("s");
  const auto rack_of = [&](const Node* node) {
    std::vector<Node*> nodes;
    for (Node& other : cluster().nodes()) {
      if (other.rack() == node->rack()) nodes.push_back(&other);
    }
    return nodes;
  };
  for (Node* node : rack_of(old[0])) node->crash();
  ASSERT_TRUE(within(60s, [&] { return is_whole("s") && !names("s", *old[0]); }));
  // Its neighbour returns first, and takes over another slot.
  Node* neighbour = rack_of(old[0])[rack_of(old[0])[0] == old[0] ? 1 : 0];
  neighbour->start();
  power_off(rack_of(old[1]), 0, 2);
  // The open extent may go on naming the old node: it is empty, so nothing hurries its roll.
  ASSERT_TRUE(within(60s, [&] {
    return is_whole("s") &&
           manifest("s").extents(0).slots(1).holder().node() == raw(neighbour->id());
  }));

  corrupt(*old[2]);
  old[0]->start();
  run_for(60s);
  EXPECT_FALSE(names("s", *old[1]));
  EXPECT_EQ(fragment_bytes(*old[0]), 0);
  EXPECT_TRUE(is_whole("s"));
  expect_intact("s");
}

TEST_F(Rebuild, AHolderWhoseReturnWouldBringABlockBackIsNotRetired) {
  start();
  leave("s", 2, 3);
  leave("other", 2, 0);
  const auto old = holders("s");
  for (int i = 0; i < 3; ++i) old[i]->crash();
  run_for(30min);
  EXPECT_THAT(copies("s"), ElementsAre(kCriticalCopies, kCriticalCopies, 7, 7, 7));
  EXPECT_TRUE(is_whole("other"));
  const wire::Slot slot = manifest("s").extents(0).slots(0);
  EXPECT_TRUE(cluster().find_node(NodeId{slot.holder().node()})->is_up());  // Readers ask it first.
  EXPECT_EQ(slot.incoming().node(), raw(old[0]->id()));
  ASSERT_EQ(status().troubles_size(), 1);
  EXPECT_EQ(status().troubles(0).session(), "s");
  EXPECT_EQ(status().troubles(0).lost_blocks(), 3);
  EXPECT_EQ(status().busy_sessions(), 0);

  old[1]->start();
  ASSERT_TRUE(within(10s, [&] { return is_whole("s"); }));
  EXPECT_THAT(status().troubles(), IsEmpty());
  expect_intact("s");
}

TEST_F(Rebuild, OnceItsLostBlocksAreWrittenAgainASessionLetsGoOfItsDeadHolders) {
  start();
  ScriptedSession owner = fill("s", 1, 1);
  const auto old = holders("s");
  power_off(old, 0, 3);
  run_for(20s);
  ASSERT_TRUE(names("s", *old[0]));
  ASSERT_TRUE(owner.write(1, written_["s"][1] = text_of("again")).ok());
  EXPECT_TRUE(within(40s, [&] { return is_whole("s") && status().lost_blocks() == 0; }));
}

TEST_F(Rebuild, GoesOnWhenTheStewardAndAnIncomingHolderDieHalfWay) {
  start();
  leave("s", 6, 0);
  GatePtr gate = cluster().network().hold(requests(Request::kRebuild));
  power_off(holders("s"), 0, 2);
  ASSERT_TRUE(within(10s, [&] { return !gate->held().empty(); }));
  steward("s").power_off();
  cluster().find_node(NodeId{manifest("s").extents(0).slots(0).incoming().node()})->power_off();
  gate = nullptr;
  EXPECT_TRUE(within(15s, [&] { return is_whole("s"); }));
  expect_intact("s");
}

TEST_F(Rebuild, ARollWhoseStewardDiedAfterClosingIsFinishedByTheNext) {
  start();
  leave("s", 1, 1);
  Node& first = steward("s");
  GatePtr gate = cluster().network().hold(requests(Request::kSeal) & from(first.host()));
  Node* restarted = holders("s")[holders("s")[0] == &first ? 1 : 0];
  restart_without_witness(*restarted);
  ASSERT_TRUE(within(5s, [&] { return !gate->held().empty(); }));
  first.power_off();
  EXPECT_TRUE(within(10s, [&] { return manifest("s").extents_size() == 2; }));
  expect_intact("s");
}

TEST_F(Rebuild, WaitsASecondForABusyHolderBeforeItAsksAnother) {
  start();
  leave("s", 1, 0);
  const auto old = holders("s");
  GatePtr busy = cluster().network().hold(requests(Request::kGet) & to(old[2]->host()));
  power_off(old, 0, 2);
  ASSERT_TRUE(within(10s, [&] { return !busy->held().empty(); }));
  run_for(700ms);
  EXPECT_EQ(count("read.hedges"), 0);
  EXPECT_TRUE(within(2s, [&] { return is_whole("s"); }));
}

TEST_F(Rebuild, AStewardChecksASuccessorWhoseReservationTookLong) {
  start();
  leave("s", 1, 0);
  GatePtr reserving = cluster().network().hold(replies(Request::kPrepare));
  power_off(holders("s"), 0, 2);
  ASSERT_TRUE(within(10s, [&] { return !reserving->held().empty(); }));
  const uint64_t successor = manifest("s").successors(0).id();
  GatePtr checks = cluster().network().hold([=](const Packet& packet) {
    return packet.request && packet.request->peek().slot().extent() == successor;
  });
  run_for(600ms);
  reserving = nullptr;
  run_for(200ms);
  EXPECT_EQ(count("repair.rolls"), 0);
  checks = nullptr;
  EXPECT_TRUE(within(5s, [&] { return is_whole("s"); }));
}

TEST_F(Rebuild, ADrainedHolderIsNotRetiredWhileOneOfItsCopiesFails) {
  start();
  leave("s", 3, 0);
  Node& drained = *holders("s")[0];
  GatePtr gate = cluster().network().hold(
      requests(Request::kGet) & to(drained.host()) & [](const Packet& packet) {
        const wire::Get& get = packet.request->get();
        return get.number() == 1 || std::ranges::count(get.further(), 1) > 0;
      });
  steer([&](wire::Steer& s) { s.set_drain(drained.rack()); });
  run_for(20s);
  ASSERT_FALSE(gate->held().empty());
  EXPECT_EQ(manifest("s").extents(0).slots(0).holder().node(), raw(drained.id()));
  gate = nullptr;
  EXPECT_TRUE(within(40s, [&] { return is_whole("s") && !names("s", drained); }));
}

TEST_F(Rebuild, WithNoRackToSpareItUsesTheSpareSlotsAndSaysWhatItLacks) {
  start({.racks = 14});
  leave("s", 1, 1);
  power_off(holders("s"), 0, 3);
  ASSERT_TRUE(within(15s, [&] { return copies("s")[0] == 11; }));
  run_for(1s);
  ASSERT_EQ(status().troubles_size(), 1);
  EXPECT_THAT(status().troubles(0).why(), HasSubstr("add racks"));

  for (const char* rack : {"new-a", "new-b", "new-c"}) cluster().add_node(rack);
  EXPECT_TRUE(within(15s, [&] { return copies("s")[0] == kCriticalCopies; }));
}

TEST_F(Rebuild, WithoutEtcdItRegainsRedundancyOnTheSpareSlots) {
  start();
  leave("s", 2, 2);
  cluster().etcd().freeze(0);
  cluster().etcd().freeze(1);
  power_off(holders("s"), 0, 2);
  EXPECT_TRUE(within(30s, [&] { return is_whole("s"); }));
  ASSERT_EQ(status().troubles_size(), 1);
  EXPECT_THAT(status().troubles(0).why(), HasSubstr("etcd"));
  cluster().etcd().thaw(0);
  EXPECT_TRUE(within(60s, [&] { return status().troubles().empty() && is_whole("s"); }));
}

// One holder comes back with too little memory for its fragment.
struct FullHolder : RepairTest {
  void SetUp() override {
    Shape shape{.racks = 5, .arena_bytes = kMiB};
    shape.server.founding.set_tolerance(1);
    shape.server.founding.set_max_k(1);  // So a critical block needs all three slots.
    start(shape);
    owner.emplace(*ScriptedSession::create(cluster().client("owner"), "s"));
    ASSERT_TRUE(owner->append(std::string(100'000, 'x'), {.critical = true}).ok());
    shrunk = holders("s")[0];
    shrunk->crash();
    shrunk->set_memory(Memory(64 * kKiB));
    shrunk->start();
  }

  std::optional<ScriptedSession> owner;
  Node* shrunk = nullptr;
};

TEST_F(FullHolder, IsLeftByTheSession) {
  run_for(5s);
  ASSERT_EQ(status().degraded_blocks(), 1);
  EXPECT_TRUE(
      within(5min, [&] { return !names("s", *shrunk) && status().degraded_blocks() == 0; }));
}

// The other nodes are empty, and so look better than the holder by every measure but one.
TEST_F(FullHolder, IsKeptIfNoOtherNodeCouldTakeWhatItLacks) {
  const std::vector<Node*> named = holders("s");
  for (Node& node : cluster().nodes()) {
    if (std::ranges::count(named, &node) > 0) continue;
    node.crash();
    node.set_memory(Memory(64 * kKiB));
    node.start();
  }
  run_for(1h);
  EXPECT_EQ(count("repair.balancings"), 0);
  EXPECT_LE(count("repair.rolls"), 1);
  ASSERT_EQ(status().troubles_size(), 1);

  cluster().add_node("new");
  EXPECT_TRUE(within(5min, [&] { return status().degraded_blocks() == 0; }));
}

TEST_F(FullHolder, IsNotLeftWhileTheEndOfTheLogIsUnknown) {
  ASSERT_TRUE(cluster().world().run_until([&] { return manifest("s").extents_size() > 1; }, 1min));
  GatePtr votes = cluster().network().hold(requests(Request::kPeek) | requests(Request::kPromise));
  run_for(3min);
  EXPECT_TRUE(names("s", *shrunk));
  votes = nullptr;
  EXPECT_TRUE(
      within(5min, [&] { return !names("s", *shrunk) && status().degraded_blocks() == 0; }));
}

TEST_F(Rebuild, WithTooLittleMemoryItSaysSoAndFinishesWhenThereIsRoom) {
  start({.racks = 14, .arena_bytes = 128 * kKiB, .server = {.repair_reserve = 0}});
  leave("s", 4, 0);
  std::vector<ScriptedSession> fillers;
  for (int i = 0; i < 14; ++i)
    fillers.push_back(*ScriptedSession::create(cluster().client("filler"), std::to_string(i)));
  const auto takes_more = [](ScriptedSession& filler) {
    return filler.append(text_of("filler"), {.critical = true, .timeout = 2s}).ok();
  };
  while (std::ranges::count_if(fillers, takes_more) > 0) {
  }
  power_off(holders("s"), 0, 2);
  run_for(20s);
  EXPECT_GT(status().degraded_blocks(), 0);
  ASSERT_THAT(status().troubles(), testing::Not(IsEmpty()));
  EXPECT_THAT(status().troubles(0).why(), HasSubstr("memory"));

  for (int i = 0; i < 14; ++i) {
    ASSERT_TRUE(ScriptedSession::remove(cluster().client("filler"), std::to_string(i)).ok());
  }
  EXPECT_TRUE(within(90s, [&] { return is_whole("s"); }));
}

TEST_F(Rebuild, ScrubbingFindsAndRebuildsCorruptFragments) {
  start();
  leave("s", 2, 2);
  run_for(2min);
  corrupt(*holders("s")[0]);
  corrupt(*holders("s")[9]);
  EXPECT_TRUE(within(50s, [&] { return is_whole("s"); }));
  EXPECT_EQ(count("store.corrupt_fragments"), 8);
}

TEST_F(Rebuild, AReadThatMeetsACorruptFragmentHasItRebuiltBeforeTheScrubberComes) {
  start();
  ScriptedSession owner = fill("s", 0, 1);
  run_for(3s);
  corrupt(*holders("s")[0]);
  EXPECT_TRUE(owner.blocks() == written_["s"]);
  EXPECT_TRUE(within(2s, [&] { return is_whole("s"); }));
  EXPECT_EQ(count("scrub.bytes"), 0);
}

TEST_F(Rebuild, ACorruptSourceIsNeitherDecodedFromNorCopied) {
  start();
  leave("s", 3, 0);
  const auto old = holders("s");
  corrupt(*old[2]);
  steer([&](wire::Steer& s) { s.set_drain(old[2]->name()); });
  corrupt(*old[3]);
  power_off(old, 0, 2);
  EXPECT_TRUE(within(15s, [&] { return is_whole("s"); }));
  expect_intact("s");
}

TEST_F(Rebuild, IsNotNeededAfterHoldersRestartBetweenThePiecesOfAWrite) {
  start({.racks = 14, .arena_bytes = 4 * kMiB});
  ScriptedSession owner = fill("s", 0, 0);
  steer([](wire::Steer& steer) { steer.set_paused(true); });
  GatePtr later_pieces = cluster().network().hold(
      requests(Request::kPut) & [](const Packet& p) { return p.request->put().offset() > 0; });
  const auto appended = owner.append(text_of("block", 8 * 96 * kKiB));
  ASSERT_TRUE(cluster().world().run_until([&] { return !later_pieces->held().empty(); }));
  run_for(1ms);
  for (Node* holder : holders("s")) {
    holder->crash();
    holder->start();
  }
  run_for(500ms);
  later_pieces.reset();
  ASSERT_TRUE(appended.ok());
  EXPECT_THAT(copies("s"), testing::ElementsAre(testing::Ge(kBulkCopies)));
}

TEST_F(Rebuild, MalformedOrdersAreInvalid) {
  start();
  Request request;
  request.mutable_rebuild()->set_k(0);
  EXPECT_EQ(ask(cluster().nodes()[0], request).status(), wire::Reply::INVALID);
  request.mutable_rebuild()->set_k(8);
  request.mutable_rebuild()->add_others()->set_slot(4000);
  EXPECT_EQ(ask(cluster().nodes()[0], request).status(), wire::Reply::INVALID);
  request.mutable_rebuild()->clear_others();
  EXPECT_EQ(ask(cluster().nodes()[0], request).status(), wire::Reply::NO_SLOT);
  request.mutable_adopt();
  EXPECT_EQ(ask(cluster().nodes()[0], request).status(), wire::Reply::INVALID);
}

}  // namespace
}  // namespace shardkeep::sim
