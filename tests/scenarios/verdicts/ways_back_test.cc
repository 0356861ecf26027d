// A block is not called lost while somebody other than its holders can bring it back (R11).
#include "core/session/read/loss_proof.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

std::string read_block(Scenario& s) {
  s.client("reader").restart();
  return (*s.open("reader")).read(0).outcome();
}

// The slot keeps its node, its vote and its other records.
void drop_first_record(Scenario& s, const wire::Extent& extent, int slot,
                       bool with_header = false) {
  Request request;
  wire::Release& release = *request.mutable_release();
  *release.mutable_slot() = slot_ref(extent, slot);
  with_header ? release.add_abandoned() : release.add_superseded();
  release.set_overrules_below(UINT64_MAX);
  holders_of(s, extent)[slot]->server().handle(request, {}, [](auto&&...) {});
}

// The owner has read block 0 to move it out of a sparse extent, and its copy is on the way.
class CompactedBlock : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(owner.append(kept).ok() && owner.append("passing").ok());
    first = s.manifest(kName)->extents(0);
    copy = s.hold(requests(Request::kPut) & [](const Packet& packet) {
      return std::ranges::any_of(headers_in(*packet.request), [](const auto& header) {
        return header.block().has_origin() && header.block().index() == 0;
      });
    });
  }
  void fill_the_extent() {
    for (int i = 3; i < 32; ++i) ASSERT_TRUE(owner.write(1, "passing").ok());
    ASSERT_TRUE(owner.truncate(1).ok());
  }
  void lose_it(bool with_headers = false) {
    for (int slot = 0; slot < first.slots_size(); ++slot) {
      drop_first_record(s, first, slot, with_headers);
    }
  }
  void until_it_is_read() {
    fill_the_extent();
    ASSERT_TRUE(s.until_held(copy));
  }
  void expect_it_to_come_back(bool with_headers) {
    owner.client().process().pause();
    lose_it(with_headers);
    EXPECT_EQ(read_block(s), "lost_for_now");
    copy.reset();
    owner.client().process().resume();
    s.wait(10s);
    EXPECT_EQ(read_block(s), "ok");
  }

  Scenario s{{.limits = {.extent_records = 32, .sparse_extents = 0}}};
  ScriptedSession owner = s.create("owner");
  std::string kept = "kept";
  wire::Extent first;
  GatePtr copy;
};

class CompactedEmptyBlock : public CompactedBlock {
 protected:
  CompactedEmptyBlock() { kept.clear(); }
};

TEST_F(CompactedEmptyBlock, StaysLostAlthoughItsOwnerHasSeenIt) {
  copy.reset();
  s.wait(1s);
  lose_it(true);
  ASSERT_EQ(read_block(s), "lost");
  EXPECT_TRUE(owner.read(0).wait().is_loss());
  fill_the_extent();
  s.wait(1min);
  EXPECT_EQ(read_block(s), "lost");
}

TEST_F(CompactedEmptyBlock, IsReadWhileOneSlotHasIt) {
  s.wait(1s);
  for (int slot = 0; slot < first.slots_size(); ++slot) {
    if (slot != 7) drop_first_record(s, first, slot, /*with_header=*/true);
  }
  holders_of(s, first)[0]->crash();
  EXPECT_EQ(owner.read(0).outcome(), "ok");
}

TEST_F(CompactedEmptyBlock, IsNotCalledLostWhileItsOwnerMayWriteItAnew) {
  until_it_is_read();
  expect_it_to_come_back(true);
}

TEST_F(CompactedBlock, IsNotCalledLostWhileItsOwnerMayWriteItAnew) {
  until_it_is_read();
  expect_it_to_come_back(false);
}

TEST_F(CompactedBlock, IsNotCalledLostWithoutItsHeadersWhileItsOwnerMayWriteItAnew) {
  until_it_is_read();
  expect_it_to_come_back(true);
}

TEST_F(CompactedBlock, IsNotCalledLostByAHandleThatWasSalvagedDuringTheMove) {
  until_it_is_read();
  const GatePtr holds = s.hold(requests(Request::kHold));  // So the old version is freed.
  ScriptedSession salvaged = *ScriptedSession::open(s.client("b"), kName, {.salvage = true});
  copy.reset();
  s.wait(1min);
  EXPECT_EQ(salvaged.read(0).outcome(), "unavailable");
  EXPECT_EQ(read_block(s), "ok");
}

// `info` and `list` answer as `find` does, from what the handle knows.
TEST_F(CompactedBlock, IsNotCalledLostByAHandleWhoseMarkIsOlderThanTheMove) {
  GatePtr announcement =
      s.hold(marks_that([](const wire::Mark& mark) { return mark.compacting().end() > 0; }));
  fill_the_extent();
  ASSERT_TRUE(s.until_held(announcement));
  GatePtr listings = s.hold(requests(Request::kList) & from(s.client("slow").host()));
  const Future<ScriptedSession> opened = s.open("slow");
  s.wait(10ms);
  ASSERT_FALSE(opened.is_ready());
  announcement.reset();
  ASSERT_TRUE(s.until_held(copy));
  lose_it(true);
  listings.reset();
  EXPECT_EQ(name_of((*opened).handle().find("name").error().code), "lost_for_now");
  expect_it_to_come_back(true);
}

TEST_F(CompactedBlock, IsNotCalledLostWhileANewHandleMovesItBeforeItsFirstWrite) {
  until_it_is_read();
  owner.client().crash();
  s.wait(1s);
  copy->drop();
  owner = *s.resume("heir");
  ASSERT_TRUE(s.until_held(copy));
  expect_it_to_come_back(false);
}

TEST_F(CompactedBlock, IsNotCalledLostAfterAStewardsRoll) {
  until_it_is_read();
  owner.client().process().pause();
  restart_without_witness(*s.holders()[13]);
  ASSERT_TRUE(s.until_rolled_to(2));
  owner.client().process().resume();
  expect_it_to_come_back(false);
}

TEST_F(CompactedBlock, IsNotReadBeforeAMajorityKnowOfIt) {
  const GatePtr marks = s.hold(requests(Request::kAccept) & [&](const Packet& packet) {
    return packet.request->accept().slot().extent() != first.id();
  });
  const GatePtr reads = s.hold(requests(Request::kGet) & from(owner.host()));
  fill_the_extent();
  ASSERT_TRUE(s.until_held(marks));
  s.wait(100ms);
  EXPECT_TRUE(reads->held().empty());
}

TEST_F(CompactedBlock, IsLostOnceAnotherHandleOwnsTheSession) {
  until_it_is_read();
  owner.client().process().pause();
  lose_it();
  EXPECT_EQ((*s.resume("heir")).read(0).outcome(), "lost");
  copy.reset();
  owner.client().process().resume();
  s.wait(10s);
  EXPECT_EQ(read_block(s), "lost");
}

TEST_F(CompactedBlock, IsLostOnceItsOwnerHasClosed) {
  until_it_is_read();
  lose_it();
  owner.close();
  copy.reset();
  s.wait(1s);
  EXPECT_EQ(read_block(s), "lost");
}

TEST_F(CompactedBlock, IsLostIfItsOwnerHasComeTooLate) {
  lose_it();
  fill_the_extent();
  s.wait(10s);
  ASSERT_GT(s.world().count("compaction.extents_emptied"), 0);
  EXPECT_EQ(read_block(s), "lost");
}

void start_rebuild(Scenario& s, const ScriptedSession& owner, Node& node, uint32_t its_slot,
                   const std::vector<int>& sources, const std::vector<int>& others) {
  const wire::Extent extent = s.manifest(kName)->extents(0);
  const auto name = [&](wire::Rebuild::Site& site, int slot) {
    site.set_slot(slot);
    site.set_node(extent.slots(slot).holder().node());
  };
  Request request;
  wire::Rebuild& rebuild = *request.mutable_rebuild();
  rebuild.set_extent(extent.id());
  rebuild.set_slot(its_slot);
  rebuild.set_k(extent.code().k());
  *rebuild.mutable_header() = owner.handle().log().table().version(0)->header();
  for (const int slot : sources) name(*rebuild.add_sources(), slot);
  for (const int slot : others) name(*rebuild.add_others(), slot);
  node.server().handle(request, {}, [](auto&&...) {});
}

// On nine racks k is 3, so the spare slots alone can bring a block back.
TEST(RebuildOnSpares, KeepsABlockWithoutOtherHeadersFromBeingCalledLost) {
  Scenario s({.racks = 9});
  ScriptedSession owner = s.create("owner");
  ASSERT_TRUE(owner.append(std::string(2048, 'x')).ok());
  s.wait(10s);
  Node& spare = *s.holders()[5];
  GatePtr fragments = s.hold(replies(Request::kGet) & to(spare.host()));
  start_rebuild(s, owner, spare, 5, {0, 1, 2}, {6, 7});
  s.wait(10ms);
  for (int slot = 0; slot < 5; ++slot) {
    drop_first_record(s, s.manifest(kName)->extents(0), slot, /*with_header=*/true);
  }
  const Future<std::string> during = (*s.open("reader")).read(0);
  s.wait(1s);
  fragments.reset();
  s.wait(1s);
  EXPECT_EQ(during.outcome(), "ok");
  EXPECT_EQ(read_block(s), "ok");
}

// The spare slots say that they have nothing, and then copy the block from holders that lose it
// before they answer.
TEST(RebuildOnSpares, ThatBeginsInTheMiddleOfAListingIsNotOverlooked) {
  for (const Duration delay : {50ms, 150ms, 500ms, 2000ms}) {
    SCOPED_TRACE(delay / 1ms);
    Scenario s({.racks = 9});
    ScriptedSession owner = s.create("owner");
    ASSERT_TRUE(owner.append(std::string(2048, 'x')).ok());
    s.wait(10s);
    const Match listings = requests(Request::kList) & from(s.client("reader").host());
    GatePtr to_holders = s.hold(listings & to(s.slots(0, 5)));
    const Future<ScriptedSession> opened = s.open("reader");
    s.wait(delay);
    GatePtr to_spares = s.hold(listings & to(s.slots(5, 4)));
    start_rebuild(s, owner, *s.holders()[5], 5, {0, 1, 2}, {6, 7});
    s.wait(20ms);
    const GatePtr no_repair = s.hold(requests(Request::kRebuild) | requests(Request::kAdopt));
    for (int slot = 0; slot < 5; ++slot)
      drop_first_record(s, s.manifest(kName)->extents(0), slot, /*with_header=*/true);
    to_holders.reset();
    s.wait(5s);
    to_spares.reset();
    EXPECT_FALSE((*opened).handle().find("name").is(ErrorCode::kLost));
    EXPECT_EQ(read_block(s), "ok");
  }
}

// A block has exactly k fragments, on slots 2 to 9. The test gives out the steward's tasks.
class RebuiltBlock : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(owner.append(std::string(2048, 'x')).ok());
    s.wait(10s);
    for (const int slot : {0, 1}) drop_first_record(s, extent, slot);
    for (Node& node : s.nodes()) {
      if (std::ranges::count(holders, &node) == 0) outsider = &node;
    }
  }
  void rebuild_on(Node& node, uint32_t its_slot) {
    start_rebuild(s, owner, node, its_slot, {2, 3, 4, 5, 6, 7, 8, 9}, {0, 1});
  }
  GatePtr lose_it_once_the_outsider_has_read_it() {
    GatePtr reads = s.hold(requests(Request::kGet) & from(outsider->host()));
    rebuild_on(*outsider, kMaxSlots);
    EXPECT_TRUE(s.until_held(reads));
    GatePtr offers = s.hold(requests(Request::kRebuild) & from(outsider->host()));
    reads.reset();
    EXPECT_TRUE(s.until_held(offers));
    drop_first_record(s, extent, 2);
    return offers;
  }

  Scenario s;
  ScriptedSession owner = s.create("owner");
  const wire::Extent extent = s.manifest(kName)->extents(0);
  const std::vector<Node*> holders = s.holders();
  const GatePtr no_other_tasks = s.hold(requests(Request::kRebuild) & [](const Packet& packet) {
    return packet.request->rebuild().sources_size() > 1;
  });
  Node* outsider = nullptr;
};

TEST_F(RebuiltBlock, IsNotCalledLostWhileANodeWithoutASlotOffersFragments) {
  GatePtr offers = lose_it_once_the_outsider_has_read_it();
  EXPECT_EQ(read_block(s), "lost_for_now");
  offers.reset();
  s.wait(1s);
  EXPECT_EQ(read_block(s), "ok");
}

TEST_F(RebuiltBlock, StaysLostIfThoseWhoKnewOfTheOffersHaveRestarted) {
  const GatePtr offers = lose_it_once_the_outsider_has_read_it();
  const Request offer = *offers->held()[0]->request;
  outsider->process().pause();
  for (const int slot : {0, 1}) {
    holders[slot]->crash();
    holders[slot]->start();
  }
  s.wait(5s);
  ASSERT_EQ(read_block(s), "lost");
  const GatePtr fetches = s.hold(requests(Request::kGet) & to(outsider->host()));
  EXPECT_NE(ask(s.client("late"), *holders[offer.rebuild().slot()], offer).status(),
            wire::Reply::OK);
  EXPECT_TRUE(fetches->held().empty());
}

TEST_F(RebuiltBlock, IsLostAtOnceIfItsRebuilderHasComeTooLate) {
  drop_first_record(s, extent, 2);
  rebuild_on(*outsider, kMaxSlots);
  s.wait(2s);
  EXPECT_EQ(read_block(s), "lost");
}

TEST_F(RebuiltBlock, IsLostInTheEndIfItsRebuilderDies) {
  const GatePtr offers = lose_it_once_the_outsider_has_read_it();
  outsider->power_off();
  s.wait(7min);
  EXPECT_EQ(read_block(s), "lost");
}

// A rebuild on slot 9 begins after that node's first answer, and ends before its second. Slot 2
// loses its fragment before its first answer, and slots 0 and 1 get theirs after their second.
TEST_F(RebuiltBlock, IsNotCalledLostIfAWholeRebuildFallsBetweenTwoAnswers) {
  const auto hold_question_to = [&](int slot) {
    return s.hold(requests(Request::kGet) & to(holders[slot]->host()) &
                  [](const Packet& packet) { return packet.request->get().for_verdict(); });
  };
  Client& client = s.client("reader");
  const Log& log = (*s.open("reader")).handle().log();
  GatePtr question = hold_question_to(2);
  std::optional<Finding> finding;
  Peers& peers = client.context().peers;
  const Pending proof = prove_loss(peers, log.view(), extent, log.table().version(0)->header(),
                                   sources_of(log.view(), extent), {}, peers.runtime().clock.now(),
                                   [&](Finding found) { finding = found; });
  s.wait(10ms);
  GatePtr offers = s.hold(requests(Request::kRebuild) & from(holders[9]->host()));
  rebuild_on(*holders[9], 9);
  ASSERT_TRUE(s.until_held(offers));
  drop_first_record(s, extent, 2);
  question = hold_question_to(9);
  s.wait(10ms);
  ASSERT_FALSE(question->held().empty());
  offers.reset();
  s.wait(10ms);
  question.reset();
  s.wait(5s);
  EXPECT_EQ(finding, Finding::kReadable);
}

// Slot 0 moves from node to node. Its first holder is up, but frees nothing without etcd.
TEST(FormerHolders, TheFirstOfSixIsStillAsked) {
  Scenario s({.racks = 22});
  ASSERT_TRUE(s.create("owner").append("kept").ok());
  s.wait(10s);
  const auto sealed = [&] { return s.manifest(kName)->extents(0); };
  const std::vector<Node*> holders = s.holders();
  std::vector<Host*> etcd;
  for (int member = 0; member < s.etcd().size(); ++member) etcd.push_back(&s.etcd().host(member));
  const GatePtr no_etcd = s.network().cut({&holders[0]->host()}, etcd);
  std::vector<Node*> dead;
  for (int moves = 0; moves < 6; ++moves) {
    Node& holder = *holders_of(s, sealed())[0];
    const GatePtr outage = s.network().isolate({&holder.host()});
    if (moves > 0) dead.emplace_back(&holder)->power_off();
    for (int i = 0; i < 60 && names(sealed().slots(0), holder.id()); ++i) s.wait(5s);
    ASSERT_FALSE(names(sealed().slots(0), holder.id()));
    Request request;
    request.mutable_steer()->set_drain(holders[0]->name());  // So it does not get the slot again.
    ASSERT_EQ(ask(s.client("operator"), *holders[9], request).status(), wire::Reply::OK);
  }
  ASSERT_TRUE(forget(s, dead));
  for (const int slot : {0, 1, 2}) drop_first_record(s, sealed(), slot);
  EXPECT_EQ(read_block(s), "ok");
}

TEST(FormerHolders, ThatNoLongerFitStopNoRepairAndLeaveALossUnproven) {
  Scenario s;
  ASSERT_TRUE(s.create("owner").append("kept").ok());
  const std::vector<Node*> holders = s.holders();
  restart_without_witness(*holders[13]);
  ASSERT_TRUE(s.until_rolled_to(1));
  const KeySpace& keys = s.etcd().keys();
  for (const KvEntry& entry : keys.range({"shardkeep/", "shardkeep0"}, keys.revision()).entries) {
    if (!entry.key.ends_with("sessions/" + kName)) continue;
    wire::Stored stored;
    ASSERT_TRUE(stored.ParseFromString(entry.value));
    wire::Manifest manifest = *s.manifest(kName);
    wire::Slot& slot = *manifest.mutable_extents(0)->mutable_slots(0);
    while (slot.former_size() < kMaxFormer) slot.add_former(raw(holders[12]->id()));
    stored.set_value(manifest.SerializeAsString());
    s.etcd().commit({.writes = {{entry.key, stored.SerializeAsString()}}});
  }
  holders[0]->power_off();
  ASSERT_TRUE(forget(s, {holders[0]}));
  s.wait(5min);
  const wire::Extent sealed = s.manifest(kName)->extents(0);
  ASSERT_FALSE(names(sealed.slots(0), holders[0]->id()));
  for (const int slot : {1, 2}) drop_first_record(s, sealed, slot);
  EXPECT_EQ(read_block(s), "ok");
  for (int slot = 0; slot < sealed.slots_size(); ++slot) drop_first_record(s, sealed, slot);
  EXPECT_EQ(read_block(s), "lost_for_now");
}

}  // namespace
}  // namespace shardkeep::sim
