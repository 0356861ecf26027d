// What a tenant with a good token can cost whole nodes, and what its quota must never cost it.
#include <gmock/gmock.h>
#include <malloc.h>

#include "core/paxos/mark.h"
#include "tests/io/access/secure_cluster.h"
#include "wire/extent.h"

namespace shardkeep::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using wire::Reply;
using wire::Request;

constexpr int kRacks = 16;
constexpr uint64_t kQuotaBytes = kRacks * 1280 * kKiB;
constexpr size_t kSlotsForNewSessions = 80;  // One for each 16 KiB of a share.
constexpr size_t kSlotsForRolls = 2 * kSlotsForNewSessions;
const std::string kName = "acme/s";

size_t heap_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

Request prepare_request(const std::string& session, uint64_t session_id, uint64_t position) {
  Request request;
  request.mutable_prepare()->set_session(session);
  request.mutable_prepare()->set_session_id(session_id);
  request.mutable_prepare()->set_position(position);
  return request;
}

class TenantTest : public testing::Test {
 protected:
  ScriptedSession create(const std::string& name = kName) {
    return *ScriptedSession::create(cluster_.client("owner"), name);
  }
  Future<ScriptedSession> resume(const std::string& host) {
    return ScriptedSession::resume(cluster_.client(host), kName);
  }
  wire::Manifest manifest() { return *cluster_.manifest(kName); }
  void wait(Duration span) { cluster_.world().run_for(span); }

  // Says how many slots of the open extent took it.
  int plant(const wire::Mark& mark) {
    const wire::Extent extent = open_extent(manifest());
    int accepted = 0;
    for (int slot = 0; slot < extent.slots_size(); ++slot) {
      Request request;
      *request.mutable_accept()->mutable_slot() = slot_ref(extent, slot);
      *request.mutable_accept()->mutable_mark() = mark;
      accepted += cluster_.ask(*holders_of(cluster_, extent)[slot], request).status() == Reply::OK;
    }
    return accepted;
  }
  static wire::Mark mark_with(int runs) {
    wire::Mark mark;
    for (int run = 1; run <= runs; ++run) {
      mark.set_ballot(uint64_t{1} << 40 | run);
      add_record(mark);
    }
    return mark;
  }

  wire::Mark closed_to(const wire::Extent& successor, wire::Mark mark = mark_with(1)) {
    mark.set_closed(true);
    *mark.mutable_successor()->mutable_extent() = successor;
    mark.mutable_successor()->mutable_extent()->clear_mark();
    return mark;
  }
  wire::Extent reserve() {
    return cluster_.ask(prepare_request(kName, manifest().id(), 1)).view().manifest().successors(0);
  }

  // With every gateway at once, and claiming that the session cannot do without.
  // etcd gets none of the swaps for as long as the result is kept, so no extent takes the position.
  [[nodiscard]] GatePtr hoard_extents() {
    // A gateway stops once all its calls to etcd wait, and together they barely get to the quota.
    for (int i = 0; i < 20; ++i) create("acme/other-" + std::to_string(i));
    GatePtr swaps = cluster_.network().hold(etcd_writes());
    Request request =
        prepare_request(kName, manifest().id(), open_extent(manifest()).position() + 1);
    request.mutable_prepare()->set_even_if_full(true);
    request.mutable_prepare()->set_known_successors(kMaxSuccessors);
    request.mutable_slot_limit()->set_slots(1'000'000);
    std::vector<Pending> calls;
    const auto ask = [&](Node& node) {
      calls.push_back(cluster_.client("by-hand").process().call(node.host().address, request, {},
                                                                [](Reply&) {}));
    };
    for (int round = 0; round < 20; ++round) std::ranges::for_each(cluster_.nodes(), ask);
    wait(1200ms);
    // Placements that have raced for the last slots may all have given theirs back.
    for (Node& node : cluster_.nodes()) {
      ask(node);
      wait(50ms);
    }
    return swaps;
  }

  Request create_request() {
    const wire::Prepared prepared = cluster_.ask(prepare_request(kName, 7, 0)).prepared();
    Request request;
    request.mutable_create()->set_prepared_at(prepared.revision());
    wire::Manifest& manifest = *request.mutable_create()->mutable_manifest();
    manifest.set_name(kName);
    manifest.set_id(7);
    *manifest.add_extents() = prepared.extent();
    return request;
  }

  SecureCluster cluster_{{.racks = kRacks, .arena_bytes = 4 * kMiB}, kQuotaBytes};
};

TEST_F(TenantTest, AMarkThatClaimsMillionsOfBlocksCostsTheNodesLittleMemory) {
  ASSERT_TRUE(create().append("one").ok());
  wait(5s);
  const size_t before = heap_bytes();
  wire::Mark mark = mark_with(1);
  mark.mutable_last_run()->set_end(UINT32_MAX);
  mark.set_blocks(kMaxBlocks);
  ASSERT_EQ(plant(mark), 14);
  wait(10s);
  EXPECT_LT(heap_bytes(), before + 4 * kMiB);
  uint64_t lost = 0;
  for (Node& node : cluster_.nodes()) lost += node.server().report().repair().lost_blocks();
  EXPECT_EQ(lost, kMaxBlocks) << "the steward has looked";
}

TEST_F(TenantTest, FalseClosedMarksDoNotMakeAStewardAddExtents) {
  create();
  wire::Mark mark = closed_to(open_extent(manifest()));
  mark.mutable_successor()->mutable_extent()->set_id(77);
  for (int i = 0; i < 10; ++i) {
    ASSERT_EQ(plant(mark), 14);
    wait(10s);
  }
  EXPECT_EQ(manifest().extents_size(), 1);
  EXPECT_EQ(cluster_.most_slots_on_a_node(), 1);
  EXPECT_TRUE(ScriptedSession::remove(cluster_.client("owner"), kName).ok());
}

TEST_F(TenantTest, AStewardDoesNotFollowAMarkIntoAnotherSessionsExtent) {
  create();
  ASSERT_TRUE(create("acme/other").append("one").ok());
  const wire::Extent other = open_extent(*cluster_.manifest("acme/other"));
  wait(1min);
  int followed = 0;
  cluster_.network().tap([&](const Packet& packet) {
    followed += packet.request && packet.request->peek().slot().extent() == other.id();
  });
  ASSERT_EQ(plant(closed_to(other)), 14);
  wait(1min);
  EXPECT_GT(cluster_.world().count("mark.found_closed"), 0) << "the steward has looked";
  EXPECT_EQ(followed, 0);
  EXPECT_NE(open_extent(manifest()).id(), other.id());
}

TEST_F(TenantTest, ABallotThatNobodyCanOutbidDoesNotMakeAStewardPrepareExtentsWithoutEnd) {
  create();
  wire::Mark mark;
  mark.set_ballot(UINT64_MAX);
  ASSERT_EQ(plant(mark), 14);
  reserve();
  wait(20min);
  EXPECT_GT(cluster_.world().count("mark.refusals"), 0) << "the steward has tried";
  EXPECT_EQ(cluster_.most_slots_on_a_node(), 2);
  EXPECT_TRUE(ScriptedSession::remove(cluster_.client("owner"), kName).ok());
}

TEST_F(TenantTest, NothingLargeCanBeHiddenInAMark) {
  create();
  wire::Mark padded;
  wire::Mark::GetReflection()->MutableUnknownFields(&padded)->AddLengthDelimited(
      99, std::string(8 * kKiB, 'x'));
  Request request;
  wire::Seal& seal = *request.mutable_seal();
  seal.set_session(kName);
  seal.set_session_id(manifest().id());
  seal.mutable_roll()->set_extent(open_extent(manifest()).id());
  seal.mutable_roll()->set_successor(reserve().id());
  wire::Mark far_too_many_contacts = closed_to(open_extent(manifest()));
  far_too_many_contacts.mutable_successor()->add_contacts()->set_address(
      std::string(32 * kKiB, 'x'));
  EXPECT_EQ(plant(far_too_many_contacts), 0);
  EXPECT_EQ(plant(padded), 0);
  for (wire::Mark mark : {closed_to(open_extent(manifest())), padded}) {
    add_record(mark);
    mark.set_closed(true);
    *seal.mutable_roll()->mutable_final_mark() = mark;
    EXPECT_EQ(cluster_.ask(request).status(), Reply::INVALID);
  }
  EXPECT_LT(manifest().ByteSizeLong(), kKiB);
}

TEST_F(TenantTest, EmptySessionsEndAtTheQuotaAndDeletingMakesRoom) {
  size_t made = 0;
  const auto create_another = [&] {
    return ScriptedSession::create(cluster_.client("owner"), fmt::format("acme/{}", made)).wait();
  };
  while (made < 200 && create_another()) ++made;
  EXPECT_GE(made, kSlotsForNewSessions);
  ASSERT_EQ(cluster_.most_slots_on_a_node(), kSlotsForNewSessions);
  const auto refused = create_another();
  ASSERT_TRUE(refused.is(ErrorCode::kFull));
  EXPECT_THAT(refused.error().message, HasSubstr("quota"));

  ASSERT_TRUE(ScriptedSession::remove(cluster_.client("owner"), "acme/0").ok());
  wait(2s);
  EXPECT_TRUE(create_another());
}

// A busy gateway sends no probes, so it hears of the quota only when it asks nodes to agree.
TEST_F(TenantTest, EveryCreateOfABurstThatEndsAtTheQuotaIsToldSo) {
  std::vector<Future<ScriptedSession>> creates;
  creates.reserve(200);
  for (int i = 0; i < 200; ++i) {
    creates.push_back(ScriptedSession::create(cluster_.client("owner"), fmt::format("acme/{}", i)));
  }
  int refused = 0;
  for (const auto& create : creates) {
    if (create.ok()) continue;
    ++refused;
    ASSERT_THAT(create.wait().error().message, HasSubstr("quota"));
  }
  EXPECT_GT(refused, 0);
}

TEST_F(TenantTest, QuickOverwritesAreNotChargedForTheVersionsThatTheyFree) {
  ScriptedSession owner = create();
  const std::string block(512 * kKiB, 'x');
  constexpr uint32_t kBlocks = 8;  // Two fifths of a share.
  for (uint32_t i = 0; i < kBlocks; ++i) ASSERT_TRUE(owner.append(block).ok());
  for (uint32_t i = 0; i < 100; ++i) ASSERT_TRUE(owner.write(i % kBlocks, block).ok()) << i;
  EXPECT_EQ(cluster_.world().count("access.over_quota"), 0);
}

// The log's warning that a node lacks memory goes by the counter "holder.full".
TEST_F(TenantTest, AWriteThatTheQuotaRefusesDoesNotCountAsALackOfMemory) {
  ScriptedSession owner = create();
  const std::string block(2 * kMiB, 'x');
  Result<uint32_t> appended = 0;
  while (appended) appended = owner.append(block).wait();
  EXPECT_THAT(appended.error().message, HasSubstr("quota"));
  EXPECT_EQ(cluster_.world().count("holder.full"), 0);
}

TEST_F(TenantTest, ExtentsThatAreNeverPublishedEndAtTheQuota) {
  create();
  const GatePtr swaps = hoard_extents();
  EXPECT_EQ(cluster_.most_slots_on_a_node(), kSlotsForRolls);
}

TEST_F(TenantTest, WithNoSlotLeftASessionCanStillBeResumedReadWrittenAndDeleted) {
  ScriptedSession first = create();
  ASSERT_TRUE(first.append("one").ok());
  reserve();
  GatePtr swaps = hoard_extents();
  ASSERT_EQ(cluster_.most_slots_on_a_node(), kSlotsForRolls);
  ScriptedSession second = *resume("second");
  EXPECT_FALSE(first.append("deposed").ok());
  EXPECT_TRUE(second.append("two").ok());

  // The steward has closed the extent by now, and cannot seal it.
  ASSERT_TRUE(second.handle().log().view().has_unsealed());
  const Future<ScriptedSession> third = resume("third");
  ASSERT_EQ(third.outcome(), "ok");
  EXPECT_THAT((*third).blocks(), ElementsAre("one", "two"));
  swaps.reset();
  EXPECT_TRUE(ScriptedSession::remove(cluster_.client("third"), kName).ok());
}

TEST_F(TenantTest, ALargeMarkIsFencedFarBeyondTheQuota) {
  ASSERT_TRUE(create("acme/large").append(std::string(4 * kMiB, 'x')).ok());
  create();
  wire::Mark mark = closed_to(reserve());
  ASSERT_EQ(plant(mark), 14);
  cluster_.set_quota(1);
  wait(20s);
  EXPECT_EQ(resume("poor").outcome(), "ok");
  EXPECT_TRUE(ScriptedSession::remove(cluster_.client("poor"), kName).ok());
}

TEST_F(TenantTest, AManifestMustNameTheSlotsThatWereCountedForIt) {
  const Request honest = create_request();
  const auto status_after = [&](const std::function<void(wire::Manifest&)>& change) {
    Request request = honest;
    change(*request.mutable_create()->mutable_manifest());
    return cluster_.ask(request).status();
  };
  const auto holder = [](wire::Manifest& m) {
    return m.mutable_extents(0)->mutable_slots(0)->mutable_holder();
  };
  EXPECT_EQ(status_after([](auto& m) { m.set_id(8); }), Reply::DENIED);
  EXPECT_EQ(status_after([&](auto& m) { holder(m)->set_node(1); }), Reply::DENIED);
  EXPECT_EQ(status_after([&](auto& m) { holder(m)->set_rack(std::string(kKiB, 'x')); }),
            Reply::DENIED);
  EXPECT_EQ(status_after([](auto& m) {
              m.GetReflection()->MutableUnknownFields(&m)->AddLengthDelimited(
                  99, std::string(2 * kKiB, 'x'));
            }),
            Reply::DENIED);
  EXPECT_EQ(status_after([](auto&) {}), Reply::OK);
}

TEST_F(TenantTest, ADeletedSessionCannotBeCreatedAgainWithoutItsSlots) {
  Request request = create_request();
  ASSERT_EQ(cluster_.ask(request).status(), Reply::OK);
  ASSERT_TRUE(ScriptedSession::remove(cluster_.client("owner"), kName).ok());
  request.mutable_create()->set_prepared_at(cluster_.etcd().keys().revision());
  EXPECT_EQ(cluster_.ask(request).status(), Reply::DENIED);
}

TEST_F(TenantTest, ASessionCannotBeCreatedOnSlotsThatHaveBeenFreed) {
  const Request request = create_request();
  const wire::Extent& extent = request.create().manifest().extents(0);
  for (int slot = 0; slot < extent.slots_size(); ++slot) {
    Request promise;  // A slot that has voted, without a manifest, looks like a deleted session's.
    *promise.mutable_promise()->mutable_slot() = slot_ref(extent, slot);
    promise.mutable_promise()->set_ballot(1);
    cluster_.ask(*holders_of(cluster_, extent)[slot], promise);
  }
  wait(1min);
  ASSERT_EQ(cluster_.most_slots_on_a_node(), 0);
  EXPECT_EQ(cluster_.ask(request).status(), Reply::UNAVAILABLE);
  EXPECT_FALSE(cluster_.manifest(kName));
}

TEST_F(TenantTest, ASessionCannotRollToSlotsThatWereFreedWithItsNamesake) {
  ASSERT_EQ(cluster_.ask(create_request()).status(), Reply::OK);
  Request request;
  wire::Seal& seal = *request.mutable_seal();
  seal.mutable_roll()->set_successor(reserve().id());
  ASSERT_TRUE(ScriptedSession::remove(cluster_.client("owner"), kName).ok());
  wait(1min);
  ASSERT_EQ(cluster_.ask(create_request()).status(), Reply::OK);
  seal.set_session(kName);
  seal.set_session_id(7);
  seal.mutable_roll()->set_extent(open_extent(manifest()).id());
  seal.mutable_roll()->mutable_final_mark()->set_closed(true);
  EXPECT_EQ(cluster_.ask(request).status(), Reply::CONFLICT);
  EXPECT_EQ(open_extent(manifest()).position(), 0);
}

}  // namespace
}  // namespace shardkeep::sim
