// Clusters whose nodes have disks (R16 to R18).
#include "coding/checksum.h"
#include "core/disk/disk_store.h"
#include "core/repair/steward/safety.h"
#include "core/store/storage.h"
#include "io/monitor/cluster_report.h"
#include "tests/scenarios/rollback.h"

namespace shardkeep::sim {
namespace {

using testing::ElementsAreArray;
using testing::HasSubstr;
using Texts = std::vector<std::string>;

Shape with_disks(Shape shape = {}) {
  shape.disk_bytes = 8 * kMiB;
  return shape;
}

std::vector<Node*> all_of(Scenario& s) {
  std::vector<Node*> nodes;
  for (Node& node : s.nodes()) nodes.push_back(&node);
  return nodes;
}

std::vector<Node*> holders(Scenario& s, ptrdiff_t first, ptrdiff_t count) {
  const std::vector<Node*> all = s.holders();
  return {all.begin() + first, all.begin() + first + count};
}

Texts fill(ScriptedSession& session, int blocks, size_t bytes, const WriteOptions& options = {}) {
  Texts texts;
  for (int i = 0; i < blocks; ++i) {
    texts.push_back(std::to_string(i) + std::string(bytes, static_cast<char>('a' + i % 26)));
    EXPECT_EQ(session.append(texts.back(), options).outcome(), "ok");
  }
  return texts;
}

Texts resumed_blocks(Scenario& s) {
  const Future<ScriptedSession> resumed = s.resume("after");
  if (!resumed.ok()) return {"a resume ends " + resumed.outcome()};
  if (s.manifest(kName)->recoveries() > 0) return {"it counts as recovered"};
  return (*resumed).blocks();
}

Recovery recover(Scenario& s) {
  const Future<Recovery> recovered(s.world());
  s.client("operator").recover(kName, {}, kScriptTimeout, recovered.callback());
  return *recovered;
}

bool is_ok_to_stop(Scenario& s, Node& asked, const std::string& name) {
  Request request;
  request.mutable_ok_to_stop()->set_name(name);
  const wire::Reply reply = ask(s.client("operator"), asked, request);
  EXPECT_TRUE(reply.has_safety());
  return repair::is_safe(reply.safety());
}

TEST(PowerCut, OfAllNodesAndEtcdLeavesEveryAcknowledgedWrite) {
  Scenario s(with_disks(with_extents_of(4)));
  ScriptedSession a = s.create("a");
  Texts texts = fill(a, 10, 30'000);
  ASSERT_TRUE(a.write(2, texts[2] = "new").ok());
  ASSERT_TRUE(a.truncate(9).ok());
  texts.pop_back();
  s.stop_etcd();
  power_cycle(all_of(s));
  const Future<ScriptedSession> early = s.resume("b");
  s.wait(5s);
  s.thaw_etcd();
  EXPECT_EQ(early.outcome(), "ok");
  EXPECT_EQ(a.append("late").outcome(), "fenced");
  EXPECT_THAT(resumed_blocks(s), ElementsAreArray(texts));
}

TEST(PowerCut, IsFollowedByARollThatNobodyAsksFor) {
  Scenario s(with_disks());
  ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
  const std::vector<Node*> dead = holders(s, 0, 3);
  power_cycle(all_of(s));
  for (Node* node : dead) node->power_off();
  ASSERT_TRUE(s.until_rolled_to(1));
  EXPECT_THAT(resumed_blocks(s), ElementsAre("a0"));
}

TEST(PowerCut, LeavesASessionLostOnlyForNowWhileAFourthRackIsOff) {
  Scenario s(with_disks());
  ASSERT_TRUE(s.create("a").append("a0").ok());
  const std::vector<Node*> late = holders(s, 0, 4);
  power_cycle(all_of(s));
  for (Node* node : late) node->power_off();
  s.wait(5s);
  EXPECT_TRUE(s.resume("b").wait().is(ErrorCode::kLostForNow));
  s.wait(20min);
  EXPECT_FALSE(is_ok_to_stop(s, *s.holders()[5], s.holders()[5]->name()));
  for (Node* node : late) node->power_on();
  EXPECT_THAT(resumed_blocks(s), ElementsAre("a0"));
}

TEST(PowerCut, OfFiveSlotsBesideThreeDeadOnesLeavesAQuorumOfBothKinds) {
  Scenario s(with_disks());
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0", kCritical).ok());
  const GatePtr cut = s.network().isolate(s.slots(5, 3));
  power_cycle(holders(s, 0, 5));
  ASSERT_TRUE(s.until_rolled_to(1));
  EXPECT_TRUE(a.truncate(1).ok());
  EXPECT_THAT(resumed_blocks(s), ElementsAre("a0"));
}

TEST(PowerCut, KeepsTheWritesInASuccessorThatWasNotSealed) {
  Scenario s(with_disks(with_extents_of(2)));
  ScriptedSession a = s.create("a");
  GatePtr seals = s.hold(requests(Request::kSeal));
  Texts texts = fill(a, 2, 10);
  ASSERT_TRUE(s.until_held(seals));
  ASSERT_TRUE(a.append(texts.emplace_back("in the successor")).ok());
  a.client().crash();
  power_cycle(all_of(s));
  seals->drop();
  seals.reset();
  EXPECT_THAT(resumed_blocks(s), ElementsAreArray(texts));
}

TEST(PowerCut, DoesNotUndoADeletionThatEtcdHasYetToHearOf) {
  Scenario s(with_disks());
  ASSERT_TRUE(s.create("a").append("a0").ok());
  GatePtr removals = s.hold(requests(Request::kRemove));
  ScriptedSession::remove(s.client("b"), kName);
  ASSERT_TRUE(s.until_held(removals));
  s.client("b").crash();
  power_cycle(all_of(s));
  removals->drop();
  removals.reset();
  EXPECT_TRUE(s.resume("c").wait().is(ErrorCode::kNotFound));
}

TEST(PowerCut, OfAFullClusterLeavesItsSessionsAndTheirSpace) {
  Scenario s({.racks = 14, .disk_bytes = kMiB});
  ScriptedSession a = s.create("a");
  Texts texts;
  Future<uint32_t> last = a.append(texts.emplace_back(100'000, 'x'), kCritical);
  while (last.ok()) last = a.append(texts.emplace_back(100'000, 'x'), kCritical);
  EXPECT_EQ(last.outcome(), "full");
  texts.pop_back();
  EXPECT_GT(texts.size(), 50);
  power_cycle(all_of(s));
  EXPECT_EQ(resumed_blocks(s), texts);
  ScriptedSession b = *s.resume("b");
  ASSERT_TRUE(b.truncate(0).ok());
  s.wait(10s);
  fill(b, 40, 100'000);
}

TEST(PowerCut, OfAClusterWhoseIndexesAreFullOfTinySessionsLeavesThemAll) {
  Scenario s({.racks = 9, .disk_bytes = kMiB / 4});
  Texts names;
  while (true) {
    const std::string name = std::to_string(names.size()) + std::string(200, 'n');
    const Future<ScriptedSession> created = ScriptedSession::create(s.client("a"), name);
    if (!created.ok() || !(*created).append("x").ok()) break;
    names.push_back(name);
  }
  ASSERT_GT(names.size(), 20);
  for (int cut = 0; cut < 3; ++cut) {
    power_cycle(all_of(s));
    s.wait(1min);
    for (const std::string& name : names) {
      const Future<ScriptedSession> resumed = ScriptedSession::resume(s.client("b"), name);
      ASSERT_EQ(resumed.outcome(), "ok");
      EXPECT_THAT((*resumed).blocks(), ElementsAre("x"));
    }
  }
}

TEST(PowerCut, LetsNoSessionBeEvictedForTheVotesThatItHasLost) {
  Scenario s({.racks = 14, .disk_bytes = kMiB});
  ScriptedSession a = s.create("a", {.evictable = true});
  while (a.append(std::string(100'000, 'x'), kCritical).ok()) continue;
  const std::vector<Node*> late = holders(s, 10, 4);
  power_cycle(all_of(s));
  for (Node* node : late) node->power_off();
  for (int i = 0; i < 10; ++i) {
    s.wait(30s);
    ScriptedSession::create(s.client("b"), "another").ok();
  }
  EXPECT_TRUE(s.manifest(kName));
}

TEST(Zone, MayBeStoppedOnlyIfEveryBlockCanDoWithoutIt) {
  for (const int zones : {3, 9}) {
    Scenario s(with_disks({.zones = zones}));
    ScriptedSession a = s.create("a");
    ASSERT_TRUE(a.append("a0").ok());
    s.wait(1min);
    Node& holder = *s.holders()[0];
    ASSERT_EQ(is_ok_to_stop(s, holder, holder.zone()), zones == 9);
    EXPECT_TRUE(is_ok_to_stop(s, holder, holder.rack()));
  }
}

TEST(Disks, LetNodesKeepTheirVotesOverACrash) {
  Scenario s(with_disks());
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  for (Node& node : s.nodes()) node.crash();
  start_all_that_are_down(s);
  EXPECT_TRUE(a.append("a1").ok());
  EXPECT_EQ(s.manifest(kName)->recoveries(), 0);
}

TEST(Disks, ThatAreOldProveNothing) {
  for (const int old : {4, 14}) {
    Scenario s(with_disks());
    ScriptedSession a = s.create("a");
    ASSERT_TRUE(a.append("a0").ok());
    std::map<Node*, DiskImage> images;
    for (Node* node : holders(s, 0, old)) images[node] = node->drive().image();
    ASSERT_TRUE(a.append("a1").ok());
    s.wait(5s);
    for (Node& node : s.nodes()) node.power_off();
    for (const auto& [node, image] : images) node->drive().set_image(image);
    for (Node& node : s.nodes()) node.power_on();
    EXPECT_EQ(s.resume("b").outcome(), "lost");
    s.wait(5s);
    power_cycle(all_of(s));  // The stamps match again, and the doubt stays.
    EXPECT_EQ(s.resume("b").outcome(), "lost");
    EXPECT_TRUE(recover(s).was_lost);
    EXPECT_FALSE(s.manifest(kName)->recoveries_were_exact());
  }
}

TEST(Disks, ThatAreBlankLeaveNoSessionWithoutARoll) {
  Scenario s(with_disks({.racks = 14}));
  Texts names;
  for (int i = 0; i < 30; ++i) {
    ASSERT_TRUE(ScriptedSession::create(s.client("a"), names.emplace_back(std::to_string(i))).ok());
  }
  for (Node& node : s.nodes()) node.power_off();
  for (int i = 0; i < 3; ++i) s.nodes()[i].drive().set_image({});
  for (Node& node : s.nodes()) node.power_on();
  const auto is_any_ready = [&] { return std::ranges::any_of(s.nodes(), &Node::is_caught_up); };
  ASSERT_TRUE(s.world().run_until(is_any_ready, 30s));
  for (const std::string& name : names) EXPECT_EQ(open_extent(*s.manifest(name)).position(), 1);
}

TEST(Disks, ThatRepairHasRefilledDoNotTestify) {
  Scenario s(with_disks({.racks = 14}));
  ASSERT_TRUE(s.create("a").append("a0", kCritical).ok());
  const GatePtr no_roll = s.hold(requests(Request::kPrepare));
  for (Node* node : holders(s, 0, 4)) {
    node->power_off();
    node->drive().set_image({});
    node->power_on();
    s.wait(1min);
  }
  power_cycle(all_of(s));
  EXPECT_EQ(s.resume("b").outcome(), "lost");
}

TEST(Disks, DoNotProveASessionWholeAfterARollbackOfEtcd) {
  Scenario s(with_disks(with_extents_of(2)));
  ScriptedSession a = s.create("a");
  const Revision backup = s.etcd().keys().revision();
  const Texts texts = fill(a, 5, 10);
  s.wait(5s);
  power_cycle(all_of(s));
  go_through_a_rollback(s, backup);
  EXPECT_THAT(recovered_blocks(s), ElementsAreArray(texts));
  power_cycle(all_of(s));
  EXPECT_THAT(recovered_blocks(s, "later"), ElementsAreArray(texts));
}

TEST(Disks, GiveNoShorterSessionToAnEtcdThatWentBackUnnoticed) {
  for (const int blocks : {0, 1}) {
    Scenario s(with_disks());
    ScriptedSession a = s.create("a");
    fill(a, blocks, 10);
    std::vector<KvWrite> undo;
    const KeySpace& keys = s.etcd().keys();
    for (const KvEntry& entry : keys.range({"shardkeep/", "shardkeep0"}, keys.revision()).entries) {
      if (entry.key.ends_with("/sessions/" + kName)) undo.push_back({entry.key, entry.value});
    }
    power_cycle(all_of(s));
    ASSERT_TRUE(s.until_rolled_to(1));
    ASSERT_TRUE((*s.resume("b")).append("after the roll").ok());
    for (Node& node : s.nodes()) node.power_off();
    s.etcd().commit({.writes = undo});
    for (Node& node : s.nodes()) node.power_on();
    const Future<ScriptedSession> resumed = s.resume("c");
    if (resumed.outcome() != "lost") {
      EXPECT_EQ((*resumed).blocks().size(), blocks + 1);
    }
  }
}

TEST(Disks, AreErasedBeforeAForgottenNodeRegisters) {
  Scenario s(with_disks());
  ASSERT_TRUE(s.create("a").append("a0").ok());
  Node& node = *s.holders()[0];
  node.power_off();
  ASSERT_TRUE(forget(s, {&node}));
  node.drive().set_latency(1s);
  node.power_on();
  ASSERT_TRUE(s.world().run_until([&] { return !s.member(node.name())->departed(); }));
  const DiskImage image = node.drive().image();
  node.power_off();
  node.drive().set_image(image);
  node.power_on();
  EXPECT_TRUE(node.server().store().sessions().empty());
}

TEST(Disks, ThatHangCostOnlyTimeAndAreReplaced) {
  Scenario s(with_disks());
  ScriptedSession a = s.create("a");
  Texts texts = fill(a, 3, 30'000, kCritical);
  const std::vector<Node*> hung = holders(s, 0, 3);
  for (Node* node : hung) node->drive().stall_for(10h);
  const Duration began = s.world().now();
  std::ranges::move(fill(a, 3, 30'000, kCritical), std::back_inserter(texts));
  EXPECT_LT(s.world().now() - began, 3s);
  EXPECT_TRUE(ScriptedSession::create(s.client("b"), "another").ok());
  EXPECT_EQ((*s.resume("b")).blocks(), texts);
  s.wait(20min);
  EXPECT_THAT(hung[0]->server().report().alarms(), testing::Contains(HasSubstr("disk")));
  const wire::Manifest manifest = *s.manifest(kName);
  for (const wire::Extent& extent : manifest.extents()) {
    EXPECT_THAT(holders_of(s, extent), testing::Each(testing::Not(testing::AnyOfArray(hung))));
  }
}

TEST(Disks, ThatAreSteadilySlowRaiseAnAlarm) {
  Scenario s(with_disks());
  ScriptedSession a = s.create("a");
  Node& node = *s.holders()[0];
  const auto is_called_slow = [&] {
    return testing::Value(node.server().report().alarms(), ElementsAre(HasSubstr("over a second")));
  };
  node.drive().stall_for(1500ms);
  fill(a, 1, 100);
  s.wait(2s);
  EXPECT_FALSE(is_called_slow());
  node.drive().set_latency(10s);
  for (int i = 0; i < 100 && !is_called_slow(); ++i) {
    fill(a, 1, 100);
    s.wait(1s);
  }
  EXPECT_TRUE(is_called_slow());
}

TEST(Disks, ThatRotBeneathTheCacheAreScrubbedAndRepaired) {
  Scenario s(with_disks());
  ScriptedSession a = s.create("a");
  const Texts texts = fill(a, 1, 80'000);
  for (Node* node : holders(s, 0, 10)) {
    node->drive().rot(100);
    s.wait(90s);
  }
  EXPECT_GE(s.world().count("store.corrupt_fragments"), 8);
  power_cycle(all_of(s));
  EXPECT_EQ(resumed_blocks(s), texts);
}

// A running node flushes when it gives up its votes, and its scrubber may be reading just then.
TEST(Disks, AFlushCommitsTheLossOfAFragmentWhoseReadEndsDuringIt) {
  World world;
  Process& process = world.spawn("node");
  Drive drive(world, kMiB);
  std::vector<std::byte> memory(kMiB);
  Witness witness;
  const auto store = *disk::DiskStore::open(process.runtime(), drive.open(process, {}), memory,
                                            witness, {NodeId{1}, "cluster"}, 0);
  const HoldingKey key{ExtentId{1}, 0};
  const Bytes bytes = store->receive_buffer(5000, Purpose::kNewData);
  const uint64_t sum = fragment_checksum(key.extent, 0, {}, bytes.span);
  ASSERT_TRUE(store->adopt(key, {}) && store->put(key, {}, bytes, sum, Purpose::kNewData));
  store->flush();
  drive.rot(100);
  store->verify(key, {});
  store->flush();
  EXPECT_FALSE(store->has_fragment(key, {}));
  EXPECT_TRUE(store->has_ended(store->commit_of_everything()));
}

TEST(Disks, WhoseBuffersAreAllInUseAreBusyAndNotFull) {
  Shape shape = with_disks({.racks = 14});
  shape.disk_bytes = 256 * kMiB;
  Scenario s(shape);
  ScriptedSession a = s.create("a");
  Node& node = *s.holders()[0];
  Request request;
  request.mutable_put()->mutable_slot()->set_extent(open_extent(*s.manifest(kName)).id());
  request.mutable_put()->mutable_slot()->set_incarnation(raw(node.incarnation()));
  std::vector<Bytes> arriving;
  for (size_t size = kMaxBlockBytes; size >= kKiB;) {
    if (arriving.emplace_back(node.server().receive_buffer_for(request, size)).size() == 0)
      size /= 2;
  }
  std::set<wire::Reply::Status> answers;
  s.network().tap([&](const Packet& packet) {
    if (packet.reply) answers.insert(packet.reply->status());
  });
  EXPECT_TRUE(a.append(std::string(kMiB, 'x'), kCritical).ok());
  s.wait(1s);
  EXPECT_TRUE(answers.contains(wire::Reply::UNAVAILABLE));
  EXPECT_FALSE(answers.contains(wire::Reply::FULL));
}

TEST(Disks, HoldTenTimesTheMemory) {
  Scenario s(with_disks({.racks = 14, .limits = {.extent_records = 50}}));
  ScriptedSession a = s.create("a");
  const Texts texts = fill(a, 220, 100'000);
  uint64_t stored = 0;
  for (Node& node : s.nodes()) stored += node.server().store().memory_use().fragment_bytes();
  EXPECT_GE(stored, 10 * s.shape().arena_bytes * 10);
  EXPECT_EQ((*s.resume("b")).blocks(), texts);
  EXPECT_GT(s.world().count("disk.cache_misses"), 1000);
}

TEST(Disks, KeepAWorkingSessionCachedWhileAColdOneStreams) {
  Scenario s({.racks = 14, .arena_bytes = 4 * kMiB, .disk_bytes = 32 * kMiB});
  ScriptedSession cold = *ScriptedSession::create(s.client("b"), "cold");
  fill(cold, 24, 4 * kMiB);
  ScriptedSession a = s.create("a");
  const Texts texts = fill(a, 4, 100'000);
  const StreamId stream = cold.handle().open_stream(Blocks::kAll, {.read_ahead_bytes = kMiB});
  for (int i = 0; i < 24; ++i) {
    const Future<std::optional<Block>> next(s.world());
    cold.handle().next(stream, kScriptTimeout, next.callback());
    ASSERT_TRUE(next.ok());
  }
  const uint64_t misses = s.world().count("disk.cache_misses");
  EXPECT_GT(misses, 100);
  EXPECT_EQ(a.blocks(), texts);
  EXPECT_EQ(s.world().count("disk.cache_misses"), misses);
}

TEST(Disks, LoadTheHeadersOfSessionsThatAreReadSideBySideOnlyOnce) {
  Scenario s({.racks = 14, .arena_bytes = kMiB, .disk_bytes = 32 * kMiB});
  ScriptedSession a = s.create("a");
  ScriptedSession b = *ScriptedSession::create(s.client("b"), "other");
  const Texts texts = fill(a, 400, 10);
  fill(b, 400, 10);
  for (Node& node : s.nodes()) node.crash();
  start_all_that_are_down(s);
  s.wait(1min);
  const uint64_t loaded = s.world().count("disk.holdings_loaded");
  for (int i = 0; i < 50; ++i) {
    EXPECT_EQ(*a.read(i), texts[i]);
    EXPECT_EQ(*b.read(i), texts[i]);
  }
  EXPECT_LE(s.world().count("disk.holdings_loaded") - loaded, 2 * 14);
}

TEST(Disks, LetAStreamHoldWhatIsNotInTheCache) {
  Scenario s(with_disks());
  ScriptedSession a = s.create("a");
  const Texts texts = fill(a, 2, 30'000);
  for (Node& node : s.nodes()) node.crash();
  start_all_that_are_down(s);
  s.wait(5s);
  ScriptedSession reader = *s.open("b");
  GatePtr gets = s.hold(requests(Request::kGet) & from(reader.host()));
  const Future<std::optional<Block>> first(s.world());
  Handle& handle = reader.handle();
  handle.next(handle.open_stream(Blocks::kAll, {}), kScriptTimeout, first.callback());
  ASSERT_TRUE(s.until_held(gets));
  ASSERT_TRUE(a.write(0, "new").ok());
  s.wait(100ms);
  gets.reset();
  ASSERT_TRUE(first.ok());
  EXPECT_EQ((*first)->data.size(), texts[0].size());
}

// Racks that fail together get no grace: see SparesFirst.
TEST(Disks, SpareTheRebuildOfRacksThatRebootOneAfterAnother) {
  Scenario s(with_disks());
  ScriptedSession a = s.create("a");
  fill(a, 20, 30'000, kCritical);
  s.wait(1min);
  const uint64_t rebuilt = s.world().count("repair.bytes_rebuilt");
  const std::vector<Node*> rebooting = holders(s, 0, 3);
  for (Node* node : rebooting) {
    node->power_off();
    s.wait(1min);
  }
  s.wait(1min);
  for (Node* node : rebooting) node->power_on();
  ASSERT_TRUE(s.world().run_until([&] { return rebooting[0]->is_caught_up(); }));
  s.wait(20min);
  EXPECT_EQ(s.world().count("repair.bytes_rebuilt"), rebuilt);
}

bool is_said_to_outlive_a_power_cut(Scenario& s) {
  Request request;
  request.mutable_list_members();
  Client& client = s.client("operator");
  const wire::Members members = ask(client, s.nodes().front(), request).members();
  const Future<ClusterReport> report(s.world());
  const Pending collecting =
      collect_report(client.process().runtime(), client.process(), members, report.callback());
  return outlives_a_power_cut(*report);
}

TEST(Disks, CanBeAddedRackByRackUnderAnOwner) {
  Scenario s;
  ScriptedSession a = s.create("a");
  Texts texts = fill(a, 10, 30'000);
  for (Node& node : s.nodes()) {
    EXPECT_FALSE(is_said_to_outlive_a_power_cut(s));
    node.crash();
    node.add_disk(8 * kMiB);
    const Incarnation before = node.incarnation();
    node.start();
    EXPECT_EQ(node.incarnation(), before);
    ASSERT_TRUE(s.world().run_until([&] { return node.is_caught_up(); }));
    ASSERT_TRUE(a.append(texts.emplace_back(node.name())).ok());
  }
  s.wait(1min);
  EXPECT_TRUE(is_said_to_outlive_a_power_cut(s));
  power_cycle(all_of(s));
  EXPECT_EQ(resumed_blocks(s), texts);
}

TEST(Disks, ThatAreTooSmallLeaveTheArenaItsDataAndItsVotes) {
  Scenario s;
  ScriptedSession a = s.create("a");
  fill(a, 10, 100'000);
  Node& node = *s.holders()[0];
  const uint64_t fragments = node.server().store().memory_use().fragments();
  const Incarnation before = node.incarnation();
  node.crash();
  node.add_disk(64 * kKiB);
  EXPECT_THAT(node.try_start().error().message, HasSubstr("too small"));
  node.remove_disk();
  node.start();
  EXPECT_EQ(node.incarnation(), before);
  EXPECT_EQ(node.server().store().memory_use().fragments(), fragments);
}

}  // namespace
}  // namespace shardkeep::sim
