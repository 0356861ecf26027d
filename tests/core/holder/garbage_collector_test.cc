#include "core/holder/garbage_collector.h"

#include "core/holder/tuning.h"
#include "sim/etcd/etcd.h"
#include "sim/world/match.h"
#include "tests/core/store/rig.h"

namespace shardkeep {
namespace {

constexpr uint64_t kSelf = 7;
constexpr uint64_t kOther = 8;
constexpr uint64_t kSessionId = 1;

// A process's way to the manifests. It has joined nobody, so it sends no hints.
struct CatalogAccess {
  CatalogAccess(sim::Etcd& etcd, sim::Process& process)
      : kv(etcd.connect(process, 0)),
        catalog(process.runtime(), {kv.get()}, "test"),
        peers(process.runtime(), process),
        membership(peers, catalog),
        manifests(process.runtime(), process, catalog, membership) {
    bool open = false;
    const Founding founding{"test", ClusterId{1}};
    etcd.commit(founding.txn());
    const Pending opening = catalog.open(founding.id, [&] { open = true; });
    EXPECT_TRUE(process.world().run_until([&] { return open; }));
  }

  std::unique_ptr<Kv> kv;
  Catalog catalog;
  Peers peers;
  Membership membership;
  Manifests manifests;
};

// Extents of one slot, at positions equal to their ids less 100.
wire::Manifest manifest_of(const std::string& name, std::vector<uint64_t> extents) {
  wire::Manifest manifest;
  manifest.set_name(name);
  manifest.set_id(kSessionId);
  for (const uint64_t id : extents) {
    wire::Extent& extent = *manifest.add_extents();
    extent.set_id(id);
    extent.set_position(id - 100);
    extent.mutable_code()->set_k(1);
    extent.add_slots()->mutable_holder()->set_node(kSelf);
    extent.mutable_mark()->set_closed(id != extents.back());
  }
  return manifest;
}

wire::Slot& first_slot(wire::Manifest& manifest) {
  return *manifest.mutable_extents(0)->mutable_slots(0);
}

class GarbageCollectorTest : public testing::Test {
 protected:
  void hold(uint64_t extent, uint64_t position, const std::string& session = "s") {
    wire::StoredHolding state = state_of(session);
    state.set_position(position);
    ASSERT_TRUE(store_.adopt({ExtentId{extent}, 0}, state));
    cache_.on_adoption(session);
  }
  void use(uint64_t extent) { ASSERT_TRUE(put(store_, {ExtentId{extent}, 0}, 0, 100)); }
  bool holds(uint64_t extent) const { return store_.find({ExtentId{extent}, 0}) != nullptr; }
  bool soon_frees(uint64_t extent) {
    return world_.run_until([&] { return !holds(extent); }, 15s);
  }

  template <typename Start>
  ManifestRead applied(Start start) {
    std::optional<Result<ManifestOutcome>> outcome;
    const Pending pending = start([&](Result<ManifestOutcome> result) { outcome = result; });
    world_.run_until([&] { return outcome.has_value(); });
    EXPECT_TRUE((*outcome.value()).applied);
    return (**outcome).now;
  }
  ManifestRead create(const wire::Manifest& manifest) {
    const Revision now = writer_.catalog.stamp().revision;
    return applied([&](auto done) { return writer_.manifests.create(manifest, now, done); });
  }
  ManifestRead change(const std::function<void(wire::Manifest&)>& edit,
                      Manifests::EditAction verdict = Manifests::EditAction::kSwap) {
    const auto run = [&](wire::Manifest& manifest) {
      edit(manifest);
      return verdict;
    };
    return applied([&](auto done) {
      return writer_.manifests.update("s", SessionId{kSessionId}, run, Urgency::kForeground, done);
    });
  }
  void remove() {
    change([](auto&) {}, Manifests::EditAction::kDelete);
  }
  static wire::ManifestChanged hint_of(const wire::Manifest& manifest, Revision revision) {
    wire::ManifestChanged hint;
    hint.set_session(manifest.name());
    hint.set_revision(revision);
    *hint.mutable_manifest() = manifest;
    return hint;
  }

  // Returns once etcd has carried out a proof, whose answer waits at the gate.
  sim::GatePtr catch_a_proof() {
    auto gate = world_.network().hold(sim::etcd_write_replies() & sim::to(rig_.process.host()));
    EXPECT_TRUE(world_.run_until([&] { return !gate->held().empty(); }));
    return gate;
  }

  StoreRig rig_{kMiB};
  sim::World& world_ = rig_.world;
  Store& store_ = *rig_.store;
  sim::Etcd etcd_{world_, 1};
  CatalogAccess writer_{etcd_, world_.spawn("writer")};
  CatalogAccess node_{etcd_, rig_.process};
  ManifestCache cache_{rig_.process.runtime(), store_, node_.manifests, node_.membership};
  HeldFragments held_{rig_.process.runtime(), store_};
  GarbageCollector collector_{node_.peers,     NodeId{kSelf},    store_, cache_,
                              node_.manifests, node_.membership, held_};
};

TEST_F(GarbageCollectorTest, KeepsWhatTheManifestNamesAndWritesNothingToEtcd) {
  hold(100, 0);
  hold(101, 1);
  use(100);
  auto manifest = manifest_of("s", {100, 101});
  first_slot(manifest).mutable_holder()->set_node(kOther);
  first_slot(manifest).mutable_incoming()->set_node(kSelf);
  create(manifest);
  world_.run_for(1h);
  EXPECT_TRUE(holds(100) && holds(101));
  EXPECT_EQ(world_.count("collector.proofs"), 0);
}

TEST_F(GarbageCollectorTest, FindsGarbageThatNoChangeAnnouncesAmongMoreSessionsThanOneLookTakesIn) {
  constexpr uint64_t kSessions = 3 * kSessionsPerGcSweep;
  for (uint64_t i = 0; i < kSessions; ++i) hold(1000 + i, 0, "never created " + std::to_string(i));
  world_.run_for(kCreationGrace - 1s);
  EXPECT_EQ(store_.sessions().size(), kSessions);
  world_.run_for(30s);
  EXPECT_TRUE(store_.sessions().empty());
}

TEST_F(GarbageCollectorTest, FreesADeletedSessionWithinSecondsThoughNoHintArrives) {
  hold(100, 0);
  hold(101, 1);
  create(manifest_of("s", {100, 101}));
  use(100);
  remove();
  EXPECT_TRUE(soon_frees(100) && soon_frees(101));
  EXPECT_EQ(rig_.used_bytes(), 0);
  EXPECT_EQ(cache_.size(), 0);
}

TEST_F(GarbageCollectorTest, FreesADroppedExtentARetiredSlotAndTheLoserOfAPosition) {
  for (const uint64_t extent : {100, 101, 102}) hold(extent, extent - 100);
  hold(902, 2);
  auto manifest = manifest_of("s", {101, 102});
  first_slot(manifest).mutable_holder()->set_node(kOther);
  create(manifest);
  EXPECT_TRUE(soon_frees(100) && soon_frees(101) && soon_frees(902));
  EXPECT_TRUE(holds(102));
}

// No node of the open extent is a member here, so none takes the note.
TEST_F(GarbageCollectorTest, KeepsAStubOfADroppedExtentWhileNoSlotTakesItsNote) {
  constexpr uint64_t kDropped = 499;  // The last of 200 gaps, which are more than a stub can note.
  hold(kDropped, kDropped - 100);
  const uint64_t bytes_of_the_slot = rig_.used_bytes();
  use(kDropped);
  std::vector<uint64_t> staying;
  for (uint64_t id = 100; id <= 500; id += 2) staying.push_back(id);
  create(manifest_of("s", staying));
  world_.run_for(1h);
  ASSERT_TRUE(holds(kDropped));
  EXPECT_EQ(rig_.used_bytes(), bytes_of_the_slot);
  EXPECT_EQ(world_.count("collector.proofs"), 1);
  const HoldingKey key = *store_.holding_from({ExtentId{kDropped}});
  const wire::Vote vote = store_.find(key)->state.parse_vote();
  const RangeSet noted = numbers_in(vote.dropped());
  EXPECT_TRUE(noted.contains(399) && noted.contains(397));
  EXPECT_FALSE(noted.contains(398) || noted.contains(396));
  EXPECT_EQ(vote.dropped_in(), 500);

  change([](wire::Manifest& manifest) { manifest = manifest_of("s", {500, 501}); });
  EXPECT_FALSE(soon_frees(kDropped));
}

TEST_F(GarbageCollectorTest, FreesTheSlotsOfAnEarlierSessionOfTheSameName) {
  hold(900, 5);
  auto manifest = manifest_of("s", {100});
  manifest.set_id(kSessionId + 1);
  create(manifest);
  EXPECT_TRUE(soon_frees(900));
}

TEST_F(GarbageCollectorTest, KeepsAPreparedExtentForAsLongAsItsPositionIsFree) {
  create(manifest_of("s", {100}));
  hold(901, 1);
  world_.run_for(1h);
  ASSERT_TRUE(holds(901));
  change([](auto& manifest) { manifest = manifest_of("s", {100, 101}); });
  EXPECT_TRUE(soon_frees(901));
}

TEST_F(GarbageCollectorTest, FreesTheFirstExtentOfASessionThatNeverCameOnlyAfterALongWait) {
  hold(100, 0);
  collector_.suspect("s");
  world_.run_for(kCreationGrace - 1s);
  ASSERT_TRUE(holds(100));
  EXPECT_TRUE(soon_frees(100));
}

TEST_F(GarbageCollectorTest, AProofFromBeforeTheSessionWasCreatedFreesNothing) {
  for (const Duration wait : {Duration(0s), kCreationGrace}) {
    const uint64_t extent = wait == 0s ? 100 : 200;
    const std::string name = std::to_string(extent);
    hold(extent, 0, name);
    world_.run_for(wait);
    collector_.suspect(name);
    auto gate = catch_a_proof();
    // The answer that is held may be to the write of the tombstone, which comes before the proof.
    if (wait > 0s) {
      gate->release();
      ASSERT_TRUE(world_.run_until([&] { return !gate->held().empty(); }));
    }
    // This create was prepared after that write, so etcd takes it.
    std::optional<Result<ManifestRead>> seen;
    const Pending looking =
        writer_.manifests.get(name, Consistency::kLinearizable, [&](auto read) { seen = read; });
    ASSERT_TRUE(world_.run_until([&] { return seen.has_value(); }));
    auto manifest = manifest_of(name, {100});
    manifest.mutable_extents(0)->set_id(extent);
    create(manifest);
    use(extent);
    gate.reset();
    EXPECT_FALSE(soon_frees(extent));
  }
}

TEST_F(GarbageCollectorTest, AProofFromBeforeARetiredHolderWasAdoptedAgainFreesNothing) {
  hold(100, 0);
  use(100);
  auto manifest = manifest_of("s", {100, 101});
  first_slot(manifest).mutable_holder()->set_node(kOther);
  create(manifest);
  auto gate = catch_a_proof();
  change([](auto& manifest) { first_slot(manifest).mutable_incoming()->set_node(kSelf); });
  hold(100, 0);
  gate.reset();
  EXPECT_FALSE(soon_frees(100));
  EXPECT_EQ(world_.count("collector.outdated_proofs"), 1);
}

TEST_F(GarbageCollectorTest, AProofThatIsOlderThanAHintFreesNothing) {
  hold(100, 0);
  auto manifest = manifest_of("s", {100, 101});
  first_slot(manifest).mutable_holder()->set_node(kOther);
  create(manifest);
  auto gate = catch_a_proof();
  const ManifestRead read =
      change([](auto& manifest) { first_slot(manifest).mutable_incoming()->set_node(kSelf); });
  cache_.hear(hint_of(*read.manifest, read.changed_at));
  gate.reset();
  EXPECT_FALSE(soon_frees(100));
}

TEST_F(GarbageCollectorTest, AFalseHintFreesNothing) {
  hold(100, 0);
  use(100);
  const ManifestRead read = create(manifest_of("s", {100}));
  ASSERT_TRUE(cache_.hear(hint_of(manifest_of("s", {101}), read.changed_at + 1)));
  collector_.suspect("s");
  EXPECT_FALSE(soon_frees(100));
  EXPECT_GT(world_.count("collector.proofs"), 0);
}

TEST_F(GarbageCollectorTest, ADeletersWordFreesOnlyThatSessionAndOnlyBesideTheDeletionsMark) {
  hold(100, 0);
  use(100);
  const ManifestRead read = create(manifest_of("s", {100}));
  cache_.learn("s", read);
  etcd_.freeze(0);
  const auto is_freed_by = [&](uint64_t id, Revision revision) {
    wire::ManifestChanged word;
    word.set_session("s");
    word.set_revision(revision);
    word.set_removed_id(id);
    collector_.hear(word);
    return soon_frees(100);
  };
  EXPECT_FALSE(is_freed_by(kSessionId, read.changed_at + 1));
  wire::Vote vote;
  vote.mutable_mark()->set_closed(true);
  vote.mutable_mark()->set_deletion(true);
  ASSERT_TRUE(holds(100) && store_.set_vote({ExtentId{100}, 0}, vote));
  EXPECT_FALSE(soon_frees(100));
  EXPECT_FALSE(is_freed_by(0, read.changed_at + 1));
  EXPECT_FALSE(is_freed_by(kSessionId + 1, read.changed_at + 1));
  EXPECT_FALSE(is_freed_by(kSessionId, read.changed_at));
  EXPECT_TRUE(is_freed_by(kSessionId, read.changed_at + 1));
  EXPECT_EQ(cache_.size(), 0);
}

TEST_F(GarbageCollectorTest, ADeletersWordSparesALaterSessionOfThatName) {
  hold(100, 0);
  wire::Vote vote;
  vote.mutable_mark()->set_deletion(true);
  ASSERT_TRUE(store_.set_vote({ExtentId{100}, 0}, vote));
  wire::StoredHolding later = state_of("s");
  later.set_session_id(kSessionId + 1);
  ASSERT_TRUE(store_.adopt({ExtentId{200}, 0}, later));
  wire::ManifestChanged word;
  word.set_session("s");
  word.set_revision(1);
  word.set_removed_id(kSessionId);
  collector_.hear(word);
  EXPECT_TRUE(soon_frees(100));
  EXPECT_FALSE(soon_frees(200));
}

TEST_F(GarbageCollectorTest, AStaleCopyOfEtcdFreesNothing) {
  const Pending stale = etcd_.hold_back_copy(0);
  hold(101, 1);
  create(manifest_of("s", {101}));
  ASSERT_TRUE(world_.run_until([&] { return cache_.find("s") != nullptr; }));
  ASSERT_FALSE(cache_.find("s")->manifest);
  collector_.suspect("s");  // Otherwise the next sweep may correct the cache before any proof.
  EXPECT_FALSE(soon_frees(101));
  EXPECT_GT(world_.count("collector.proofs"), 0);
}

TEST_F(GarbageCollectorTest, AnEtcdThatWentBackFreesNothing) {
  const Revision backup = writer_.catalog.stamp().revision;
  hold(101, 1);
  create(manifest_of("s", {101}));
  world_.run_for(10s);
  etcd_.roll_back_to(backup);
  world_.run_for(1h);
  EXPECT_TRUE(holds(101));
  EXPECT_NE(node_.catalog.alarm(), "");
}

TEST_F(GarbageCollectorTest, AnotherEtcdFreesNothing) {
  hold(101, 1);
  create(manifest_of("s", {101}));
  etcd_.replace_with_empty_cluster();
  world_.run_for(1h);
  EXPECT_TRUE(holds(101));
  EXPECT_NE(node_.catalog.alarm(), "");
}

TEST_F(GarbageCollectorTest, CatchesUpAfterEtcdWasAway) {
  hold(101, 1);
  etcd_.freeze(0);
  collector_.suspect("s");
  EXPECT_FALSE(soon_frees(101));
  etcd_.thaw(0);
  EXPECT_TRUE(soon_frees(101));
}

TEST_F(GarbageCollectorTest, ManyDeletionsShareTheirProofs) {
  for (uint64_t i = 1; i <= 1000; ++i) hold(i, 1, std::to_string(i));
  EXPECT_TRUE(world_.run_until([&] { return store_.holdings().empty(); }));
  EXPECT_LT(world_.count("collector.proofs"), 100);
}

TEST_F(GarbageCollectorTest, KeepsUpWithThousandsOfDeletionsASecondInFullProofs) {
  constexpr uint64_t kSessions = 6000;
  size_t most_held = 0;
  for (uint64_t i = 1; i <= kSessions; ++i) {
    hold(i, 1, std::to_string(i));
    collector_.suspect(std::to_string(i));
    world_.run_for(500us);
    most_held = std::max(most_held, store_.sessions().size());
  }
  EXPECT_LT(most_held, 3 * kSessionsPerProof);
  EXPECT_LE(world_.count("collector.proofs"), kSessions / kSessionsPerProof);
}

TEST_F(GarbageCollectorTest, FalseHintsDoNotQuickenItsProofs) {
  constexpr uint64_t kSessions = 2 * kSessionsPerProof;
  for (uint64_t i = 1; i <= kSessions; ++i) hold(i, 0, std::to_string(i));
  for (int round = 0; round < 100; ++round) {
    for (uint64_t i = 1; i <= kSessions; ++i) collector_.suspect(std::to_string(i));
    world_.run_for(10ms);
  }
  EXPECT_LT(world_.count("collector.proofs"), 20);
  EXPECT_EQ(store_.sessions().size(), kSessions);
}

TEST_F(GarbageCollectorTest, TheCacheTellsOfEachChangeOnceAndNeverGoesBack) {
  std::vector<int> extents_seen;
  const Pending watching = cache_.on_change([&](const std::string& session) {
    const ManifestRead* read = cache_.find(session);
    extents_seen.push_back(read && read->manifest ? read->manifest->extents_size() : 0);
  });
  const ManifestRead first = create(manifest_of("s", {100}));
  hold(100, 0);
  use(100);
  world_.run_for(30s);
  const ManifestRead second = change([](auto& manifest) {
    manifest = manifest_of("s", {100, 101});
  });
  cache_.hear(hint_of(*second.manifest, second.changed_at));
  cache_.hear(hint_of(*first.manifest, first.changed_at));
  EXPECT_EQ(extents_seen, (std::vector{1, 2}));
  world_.run_for(30s);
  EXPECT_EQ(extents_seen, (std::vector{1, 2}));
  remove();
  ASSERT_TRUE(soon_frees(100));
  EXPECT_EQ(extents_seen, (std::vector{1, 2, 0, 0}));
}

TEST_F(GarbageCollectorTest, TheCacheIgnoresHintsAboutSessionsThatAreNotHeld) {
  hold(100, 0);
  auto namesake = manifest_of("s", {100});
  namesake.set_id(kSessionId + 1);
  EXPECT_FALSE(cache_.hear(hint_of(namesake, 1000)));
  EXPECT_FALSE(cache_.hear(hint_of(manifest_of("t", {100}), 1000)));
  EXPECT_FALSE(cache_.hear(hint_of(manifest_of("s", {}), 1000)));
  EXPECT_EQ(cache_.size(), 0);
}

}  // namespace
}  // namespace shardkeep
