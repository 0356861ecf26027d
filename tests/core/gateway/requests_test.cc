#include "tests/core/gateway/rig.h"

namespace shardkeep {
namespace {

using wire::Reply;

struct Requests : GatewayTest {
  Requests() { start(20); }
};

TEST_F(Requests, ACreateWithTheLargestRevisionIsInvalid) {
  wire::Request request = creation();
  request.mutable_create()->set_prepared_at(std::numeric_limits<Revision>::max());
  EXPECT_EQ(ask(request).status(), wire::Reply::INVALID);
}

TEST_F(Requests, ACreatedSessionIsFoundWithAContactForEveryHolder) {
  EXPECT_EQ(lookup().status(), Reply::NOT_FOUND);
  const wire::Extent extent = create();
  const wire::SessionView view = lookup().view();
  ASSERT_EQ(extent.slots_size(), 15);
  for (const auto& slot : extent.slots()) {
    const TestNode& holder = node(slot.holder().node());
    EXPECT_EQ(address_of(view, holder.id()), holder.self.address());
    EXPECT_EQ(slot.holder().incarnation(), holder.self.incarnation());
    EXPECT_EQ(holder.agreements.at(0).extent(), extent.id());
  }
}

TEST_F(Requests, AStaleCopyNeverSaysNotFound) {
  std::vector<Pending> holds;
  for (int member = 0; member < etcd.size(); ++member) holds.push_back(etcd.hold_back_copy(member));
  create();
  EXPECT_EQ(lookup().status(), Reply::OK);
}

TEST_F(Requests, WithoutAQuorumOnlyAnOrdinaryLookupWorks) {
  create();
  for (const int member : {0, 1, 2, 3}) etcd.freeze(member);
  EXPECT_EQ(lookup().status(), Reply::OK);
  EXPECT_EQ(lookup(true).status(), Reply::UNAVAILABLE);
  EXPECT_EQ(prepare(1).status(), Reply::UNAVAILABLE);
  name = "other";
  EXPECT_EQ(lookup().status(), Reply::UNAVAILABLE);
}

TEST_F(Requests, CreatingAgainIsHarmlessButARivalFindsTheNameTaken) {
  const wire::Request ours = creation();
  session_id = 2;
  const wire::Request rivals = creation();
  EXPECT_EQ(ask(ours).status(), Reply::OK);
  EXPECT_EQ(ask(ours).status(), Reply::OK);
  EXPECT_EQ(ask(rivals).status(), Reply::EXISTS);
  EXPECT_EQ(prepare(0).status(), Reply::CONFLICT);
  EXPECT_EQ(prepare(1).status(), Reply::NOT_FOUND);
  EXPECT_EQ(remove(0).status(), Reply::NOT_FOUND);
  EXPECT_EQ(lookup().view().manifest().id(), 1);
}

TEST_F(Requests, ALateCreateDoesNotBringADeletedSessionBack) {
  const wire::Request request = creation();
  ASSERT_EQ(ask(request).status(), Reply::OK);
  ASSERT_EQ(remove(0).status(), Reply::CONFLICT)
      << "a deletion names the extent that it has closed";
  ASSERT_EQ(remove(request.create().manifest().extents(0).id()).status(), Reply::OK);
  EXPECT_EQ(ask(request).status(), Reply::CONFLICT);
  EXPECT_EQ(lookup().status(), Reply::NOT_FOUND);
  session_id = 2;
  EXPECT_EQ(ask(creation()).status(), Reply::OK);
}

TEST_F(Requests, TheFirstSealWinsAndTheNextExtentInheritsOwnerAndLength) {
  const wire::Extent first = create();
  const wire::Request winner = sealing(first, 3);
  const wire::Request loser = sealing(first, 3);
  for (const auto& request : {winner, loser, winner}) {
    const wire::Manifest manifest = ask(request).view().manifest();
    ASSERT_EQ(manifest.extents_size(), 2);
    EXPECT_EQ(length_of(manifest.extents(0).mark()), 3);
    EXPECT_EQ(open_extent(manifest).id(), winner.seal().roll().successor());
    EXPECT_EQ(open_extent(manifest).mark().owner(), 77);
    EXPECT_EQ(open_extent(manifest).mark().blocks(), 3);
  }
  EXPECT_EQ(prepare(1).status(), Reply::CONFLICT);
  EXPECT_EQ(remove(first.id()).status(), Reply::CONFLICT);
  EXPECT_EQ(remove(winner.seal().roll().successor()).status(), Reply::OK);
  EXPECT_EQ(ask(winner).status(), Reply::NOT_FOUND);
}

TEST_F(Requests, ASealTakesOnlyASuccessorThatTheManifestReserves) {
  wire::Request request = sealing(create(), 1);
  request.mutable_seal()->mutable_roll()->set_successor(12345);
  EXPECT_EQ(ask(request).status(), Reply::CONFLICT);
  EXPECT_EQ(open_extent(lookup(true).view().manifest()).position(), 0);
}

TEST_F(Requests, ASuccessorIsPlacedOnlyForACallerThatKnowsAllTheOthersAndUpToALimit) {
  create();
  wire::Request request;
  request.mutable_prepare()->set_session(name);
  request.mutable_prepare()->set_session_id(session_id);
  request.mutable_prepare()->set_position(1);
  for (int i = 0; i < 3; ++i) EXPECT_EQ(ask(request).view().manifest().successors_size(), 1);
  for (int i = 0; i < 2 * kMaxSuccessors; ++i) prepare(1);
  EXPECT_EQ(lookup(true).view().manifest().successors_size(), kMaxSuccessors);
  EXPECT_EQ(world.count("gateway.placements"), 1 + kMaxSuccessors);
}

TEST_F(Requests, ARecoveryOpensAnExtentThatWasNeverReservedAndALateCopyOfItDoesNothing) {
  const wire::Extent lost = create();
  for (int i = 0; i < kMaxSuccessors; ++i) prepare(1);
  const wire::Manifest before = lookup(true).view().manifest();
  wire::Request request;
  request.mutable_prepare()->set_session(name);
  request.mutable_prepare()->set_session_id(session_id);
  request.mutable_prepare()->set_position(1);
  wire::Roll& roll = *request.mutable_prepare()->mutable_recovery();
  EXPECT_EQ(ask(request).status(), Reply::INVALID);
  roll.mutable_final_mark()->set_closed(true);
  roll.set_extent(lost.id() + 1);
  EXPECT_EQ(open_extent(ask(request).view().manifest()).id(), lost.id());

  roll.set_extent(lost.id());
  const wire::Extent opened = open_extent(ask(request).view().manifest());
  EXPECT_EQ(opened.position(), 1);
  EXPECT_EQ(std::ranges::count(before.successors(), opened.id(), &wire::Extent::id), 0);
  const wire::Manifest after = ask(request).view().manifest();
  EXPECT_EQ(open_extent(after).id(), opened.id());
  EXPECT_EQ(after.recoveries(), 1);
}

TEST_F(Requests, AFullEtcdDoesNotMakeAGatewayGiveOutSlotsWithoutEnd) {
  create();
  etcd.fill();
  for (int i = 0; i < 20; ++i) EXPECT_EQ(prepare(1).status(), Reply::UNAVAILABLE);
  EXPECT_LE(world.count("gateway.placements"), 2);
  etcd.make_room();
  world.run_for(10s);
  EXPECT_EQ(successor(1).position(), 1);
}

TEST_F(Requests, AnExtentThatEndedEmptyIsDroppedAsItIsSealed) {
  const wire::Manifest manifest = ask(sealing(create(), 0)).view().manifest();
  ASSERT_EQ(manifest.extents_size(), 1);
  EXPECT_EQ(manifest.extents(0).position(), 1);
}

TEST_F(Requests, DropRemovesSealedExtentsButNeverTheOpenOne) {
  const wire::Extent first = create();
  const wire::Extent second = open_extent(ask(sealing(first, 1)).view().manifest());
  wire::Request request;
  request.mutable_drop()->set_session(name);
  request.mutable_drop()->set_session_id(session_id);
  request.mutable_drop()->add_extents(first.id());
  request.mutable_drop()->add_extents(second.id());
  const wire::Manifest manifest = ask(request).view().manifest();
  ASSERT_EQ(manifest.extents_size(), 1);
  EXPECT_EQ(manifest.extents(0).id(), second.id());
}

TEST_F(Requests, HoldersHearOfCreationAndDeletion) {
  const wire::Extent extent = create();
  const TestNode& holder = node(extent.slots(13).holder().node());
  ASSERT_EQ(remove(extent.id()).status(), Reply::OK);
  world.run_for(10ms);
  ASSERT_EQ(holder.hints.size(), 2);
  EXPECT_TRUE(holder.hints[0].has_manifest());
  EXPECT_FALSE(holder.hints[1].has_manifest());
  EXPECT_GT(holder.hints[1].revision(), holder.hints[0].revision());
}

TEST_F(Requests, MalformedChangesAreInvalidAndChangeNothing) {
  wire::Request with_successor = creation();
  const wire::Request good = sealing(create(), 1);
  *with_successor.mutable_create()->mutable_manifest() = lookup(true).view().manifest();
  const Revision before = etcd.keys().revision();
  std::vector<wire::Request> bad(6, good);
  bad[0].mutable_seal()->mutable_roll()->mutable_final_mark()->set_closed(false);
  bad[1].mutable_seal()->mutable_roll()->mutable_final_mark()->mutable_last_run()->set_start(5);
  bad[2].mutable_seal()->mutable_roll()->mutable_final_mark()->set_deletion(true);
  bad[3] = with_successor;
  bad[4].mutable_create();
  bad[5].mutable_lookup()->set_session(std::string(256, 'x'));
  for (const auto& request : bad) EXPECT_EQ(ask(request).status(), Reply::INVALID);
  EXPECT_EQ(etcd.keys().revision(), before);
}

TEST_F(Requests, ListingPagesThroughTheNamesWithAPrefix) {
  for (const char* other : {"a", "c"}) {
    name = other;
    create();
  }
  std::vector<std::string> expected;
  for (int i = 0; i < 1005; ++i) {
    expected.push_back(name = fmt::format("b\xff{:04}", i));
    create();
  }
  wire::Request request;
  request.mutable_list_sessions()->set_prefix("b\xff");
  const wire::Names first = ask(request).names();
  ASSERT_TRUE(first.more());
  request.mutable_list_sessions()->set_after(*first.names().rbegin());
  const wire::Names second = ask(request).names();
  EXPECT_FALSE(second.more());
  std::vector<std::string> listed(first.names().begin(), first.names().end());
  listed.insert(listed.end(), second.names().begin(), second.names().end());
  EXPECT_EQ(listed, expected);
}

TEST_F(Requests, TheMemberListSaysWhoIsDown) {
  nodes[9]->process.pause();
  world.run_for(5s);
  wire::Request request;
  request.mutable_list_members();
  const wire::Members members = ask(request).members();
  ASSERT_EQ(members.entries_size(), 20);
  for (const auto& entry : members.entries()) {
    EXPECT_EQ(entry.up(), entry.member().name() != "node-9");
  }
}

}  // namespace
}  // namespace shardkeep
