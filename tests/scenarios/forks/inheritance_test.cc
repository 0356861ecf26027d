// A fork's block is its own latest record, or else its base's (F5).
#include "tests/scenarios/forks/family.h"
#include "tests/scenarios/hidden_headers.h"
#include "wire/fork.h"

namespace shardkeep::sim {
namespace {

Match requests_about(const wire::Extent& extent) {
  return (requests(Request::kList) | requests(Request::kRelease)) &
         [id = extent.id()](const Packet& sent) {
           return sent.request->list().slot().extent() == id ||
                  sent.request->release().slot().extent() == id;
         };
}

TEST(Inheritance, HasTheNamesPinsAndVersions) {
  Family s(with_extents_of(2));
  ScriptedSession parent = s.parent({"plain"});
  ASSERT_TRUE(parent.append("pinned", {.critical = true, .name = "p"}).ok());
  ASSERT_TRUE(parent.append("demoted", {.critical = true, .name = "d"}).ok());
  ASSERT_TRUE(parent.write(0, "again").ok() && parent.demote(2).ok());
  ScriptedSession child = *s.fork(*parent.snapshot(), "child");
  EXPECT_THAT(child.blocks(), ElementsAre("again", "pinned", "demoted"));
  EXPECT_EQ(descriptions(child), descriptions(parent));
  EXPECT_EQ(child.append("twin", {.name = "p"}).outcome(), "exists");

  const auto before = descriptions(parent);
  ASSERT_TRUE(child.demote(1).ok() && child.write(2, "own").ok());
  ScriptedSession later = *ScriptedSession::resume(s.cold(), "child");
  EXPECT_THAT(descriptions(later),
              ElementsAre(before[0], std::tuple("p", false, std::get<2>(before[1])),
                          testing::FieldsAre("d", false, testing::Ne(std::get<2>(before[2])))));
  EXPECT_EQ(descriptions(parent), before);
}

TEST(Inheritance, HasAPinThatWasGivenAgainAfterADemotion) {
  Family s;
  ScriptedSession parent = s.parent({"a"});
  ASSERT_TRUE(parent.demote(0).ok() && parent.write(0, "pinned", kCritical).ok());
  EXPECT_EQ(descriptions(*s.fork(*parent.snapshot(), "child")), descriptions(parent));
}

TEST(Inheritance, AChildReleasesNothingOfItsBase) {
  Family s;
  ScriptedSession parent = s.parent({"a", "b"});
  const Snapshot snapshot = *parent.snapshot();
  ScriptedSession child = *s.fork(snapshot, "child");
  const GatePtr releases = s.hold(requests(Request::kRelease) & from(child.host()));
  ASSERT_TRUE(child.write(0, "own").ok() && child.truncate(1).ok());
  s.wait(1s);
  EXPECT_TRUE(releases->held().empty());
  EXPECT_THAT(s.blocks_of(snapshot), ElementsAre("a", "b"));
}

TEST(Inheritance, CompactionNeitherUncoversNorCopiesIt) {
  Family s(Shape{.limits = {.extent_records = 4, .sparse_extents = 0}});
  ScriptedSession child = *s.fork(*s.parent({"a", "b", "c"}).snapshot(), "child");
  ASSERT_TRUE(child.truncate(2).ok() && child.append("own c").ok() && child.write(1, "own b").ok());
  ASSERT_TRUE(child.append("hot").ok());
  for (int i = 0; i < 40; ++i, s.wait(100ms)) ASSERT_TRUE(child.write(3, "hot").ok());
  EXPECT_GT(s.world().count("compaction.extents_dropped"), 3);
  EXPECT_TRUE(is_inherited(child.handle().log().table().version(0)->place.position));
  EXPECT_THAT(s.blocks_of("child"), ElementsAre("a", "own b", "own c", "hot"));
}

TEST(Inheritance, AGapInTheChildHidesIt) {
  Family s;
  ScriptedSession parent = s.parent({"old"});
  const Snapshot snapshot = *parent.snapshot();
  ASSERT_TRUE((*s.fork(snapshot, "child")).write(0, "new").ok());
  ASSERT_TRUE(ScriptedSession::open_snapshot(s.client("b"), snapshot).ok());
  const GatePtr headers = hide_headers(s, "b");
  EXPECT_TRUE((*ScriptedSession::open(s.client("b"), "child")).read(0).wait().is_loss());
}

TEST(Inheritance, AnAncestorThatCannotBeReadIsLostOnlyForNow) {
  Family s;
  ASSERT_TRUE((*s.fork(*s.parent({"a"}).snapshot(), "child")).append("own").ok());
  GatePtr damage = s.hold(replies(Request::kLookup) & [](const Packet& packet) {
    wire::SessionView& view = *const_cast<wire::Reply*>(packet.reply)->mutable_view();
    for (wire::SessionView& ancestor : *view.mutable_ancestors()) ancestor.Clear();
    return false;
  });
  ScriptedSession reader = *ScriptedSession::open(s.cold(), "child");
  EXPECT_THAT(reader.blocks(), ElementsAre("<lost_for_now>", "own"));
  damage.reset();
  EXPECT_THAT(reader.blocks(), ElementsAre("a", "own"));
}

TEST(Inheritance, AnIdleChildFindsItAfterAllItsHoldersWereReplaced) {
  Family s(Shape{.racks = 18, .nodes_per_rack = 2});
  ScriptedSession parent = s.parent({"a"});
  ScriptedSession child = *s.fork(*parent.snapshot(), "child");
  ASSERT_THAT(child.blocks(), ElementsAre("a"));
  const std::vector<Node*> holders = holders_of(s, s.manifest_of(parent).extents(0));
  ASSERT_TRUE(s.remove(kName).ok());
  for (Node* holder : holders) {
    holder->power_off();
    s.wait(2min);
  }
  EXPECT_THAT(child.blocks(), ElementsAre("a"));
}

TEST(Inheritance, AReadOfAChildThatIsDeletedMeanwhileIsNotFoundAndNeverLost) {
  Family s;
  ASSERT_TRUE(s.fork(*s.parent({"a"}).snapshot(), "child").ok());
  ScriptedSession reader = *ScriptedSession::open(s.client("reader"), "child");
  GatePtr gets = s.hold(requests(Request::kGet) & from(reader.host()));
  const Future<Block> block(s.world());
  reader.handle().read(0, std::nullopt, 10min, block.callback());
  ASSERT_TRUE(s.until_held(gets));
  ASSERT_TRUE(s.remove(kName).ok() && s.remove("child").ok());
  s.wait(kFreeingTakes);
  gets.reset();
  EXPECT_EQ(block.outcome(), "not_found");
}

TEST(Inheritance, AFollowerIsToldOnlyOfTheChildsOwnWrites) {
  Family s(with_extents_of(2));
  ScriptedSession child = *s.fork(*s.parent({"a", "b", "c", "d", "e"}).snapshot(), "child");
  ScriptedSession reader = *ScriptedSession::open(s.cold(), "child");
  ASSERT_TRUE(child.write(1, "own").ok());
  EXPECT_EQ(*reader.await_changes(), (Changes{5, {1}}));
}

TEST(Inheritance, AProcessListsABaseOnce) {
  Family s;
  ScriptedSession parent = s.parent({"a", "b"});
  const Snapshot snapshot = *parent.snapshot();
  for (const char* name : {"x", "y"}) ASSERT_TRUE((*s.fork(snapshot, name)).write(1, name).ok());
  Client& worker = s.client("worker");
  ASSERT_THAT((*ScriptedSession::resume(worker, "x")).blocks(), ElementsAre("a", "x"));
  const GatePtr lists =
      s.hold(requests_about(s.manifest_of(parent).extents(0)) & from(worker.host()));
  EXPECT_THAT((*ScriptedSession::resume(worker, "y")).blocks(), ElementsAre("a", "y"));
  EXPECT_THAT((*s.fork(snapshot, "z", {}, "worker")).blocks(), ElementsAre("a", "b"));
  EXPECT_TRUE(lists->held().empty());
}

void change_at_random(Family& s, ScriptedSession& session) {
  Random& random = s.client("parent").context().runtime.random;
  const uint32_t size = session.handle().log().table().size();
  const auto index = static_cast<uint32_t>(random.below(size + 1));
  const std::string text = std::to_string(random.below(40));
  const WriteOptions options{.critical = random.below(2) == 0, .name = random.below(2) ? text : ""};
  const uint64_t luck = random.below(10);
  const std::string outcome = index == size || luck < 4 ? session.append(text, options).outcome()
                              : luck < 7 ? session.write(index, text, options).outcome()
                              : luck < 9
                                  ? session.demote(index).outcome()
                                  : session.truncate(std::max(index, size - size / 4)).outcome();
  EXPECT_THAT(outcome, testing::AnyOf("ok", "exists"));
}

TEST(Inheritance, ChildrenThatShareATableSeeWhatANewProcessDoes) {
  Family s(Shape{.arena_bytes = 2 * kMiB});
  ScriptedSession parent = s.parent({});
  for (int i = 0; i < 100; ++i) change_at_random(s, parent);
  const Snapshot snapshot = *parent.snapshot();
  for (int number = 0; number < 8; ++number) {
    const std::string name = "child-" + std::to_string(number);
    ScriptedSession child = *s.fork(snapshot, name, {}, "worker");
    ASSERT_EQ(descriptions(child), descriptions(parent));
    ScriptedSession reader = *ScriptedSession::open(child.client(), name);
    for (int i = 0; i < 25; ++i) change_at_random(s, child);
    ScriptedSession cold = *ScriptedSession::open(s.cold(), name);
    for (ScriptedSession warm : {child, reader}) {
      EXPECT_EQ(warm.blocks(), cold.blocks());
      EXPECT_EQ(descriptions(warm), descriptions(cold));
      for (int text = 0; text < 40; ++text) {
        EXPECT_EQ(warm.handle().log().find_shown(std::to_string(text)),
                  cold.handle().log().find_shown(std::to_string(text)));
      }
    }
  }
}

TEST(Inheritance, AStreamKeepsSharedBlocksThatAreOverwrittenOrCutOff) {
  Family s(Shape{.limits = {.read_ahead_blocks = 1}});
  const Snapshot snapshot = *s.parent({"a", "bb", "ccc", "dddd"}).snapshot();
  ASSERT_EQ((*s.fork(snapshot, "first", {}, "worker")).blocks().size(), 4);
  ScriptedSession child = *s.fork(snapshot, "second", {}, "worker");
  const StreamId stream = child.handle().open_stream(Blocks::kAll, {});
  const auto next_size = [&] {
    const Future<std::optional<Block>> block(s.world());
    child.handle().next(stream, kScriptTimeout, block.callback());
    return (*block).value().data.size();
  };
  ASSERT_EQ(next_size(), 1);
  ASSERT_TRUE(child.write(2, "own bytes").ok() && child.truncate(3).ok());
  for (const size_t size : {2, 3, 4}) EXPECT_EQ(next_size(), size);
}

TEST(Forking, GoesOnToAnyDepth) {
  Family s(Shape{.arena_bytes = 2 * kMiB});
  ScriptedSession last = s.parent({"changes"});
  ASSERT_TRUE(last.append("root", {.critical = true, .name = "root"}).ok());
  Texts expected = last.blocks();
  for (int depth = 1; depth <= kMaxBases + 3; ++depth) {
    const std::string name = "fork-" + std::to_string(depth);
    ScriptedSession child = *s.fork(*last.snapshot(), name, {.forkable = true}, "forker");
    ASSERT_EQ(descriptions(child), descriptions(last));
    ASSERT_EQ(s.world().count("fork.copies"), depth > kMaxBases ? 1 : 0);
    ASSERT_TRUE(child.write(0, name).ok() && child.append(name).ok());
    expected[0] = expected.emplace_back(name);
    ASSERT_EQ(s.blocks_of(name), expected);
    last = child;
  }
}

TEST(Forking, TheBlocksOfACopyOutliveThreeRacksAsInheritedOnesDo) {
  Family s(Shape{.racks = 22, .arena_bytes = 2 * kMiB});
  ScriptedSession last = s.parent({"a", "b"});
  for (int depth = 1; depth <= kMaxBases; ++depth)
    last = *s.fork(*last.snapshot(), "fork-" + std::to_string(depth), {.forkable = true}, "forker");
  ScriptedSession copy = *s.fork(*last.snapshot(), "copy");
  ASSERT_EQ(s.world().count("fork.copies"), 1);
  EXPECT_EQ(descriptions(copy), descriptions(last));
  EXPECT_FALSE(copy.handle().options().forkable);
  // Repair must neither trim that parity, nor rebuild less of it.
  for (int round = 0; round < 2; ++round) {
    s.wait(kFreeingTakes);
    const std::vector<Node*> holders = holders_of(s, s.manifest_of(copy).extents(0));
    for (int slot = 0; slot < 3; ++slot) holders[slot]->power_off();
    EXPECT_THAT(s.blocks_of("copy"), ElementsAre("a", "b"));
  }
}

TEST(Forking, ACrowdGoesToSeveralGateways) {
  Family s(Shape{.arena_bytes = 2 * kMiB});
  const Snapshot snapshot = *s.parent({"a"}).snapshot();
  std::set<const Host*> gateways;
  const GatePtr tap = s.hold(requests(Request::kCreate) & [&](const Packet& sent) {
    gateways.insert(sent.to);
    return false;
  });
  std::vector<Future<ScriptedSession>> children;
  for (int i = 0; i < 100; ++i) children.push_back(s.fork(snapshot, std::to_string(i), {}, "one"));
  for (const auto& child : children) EXPECT_EQ(*(*child).read(0), "a");
  EXPECT_GT(gateways.size(), 5);
}

TEST(Forking, CountsAsAUseOfTheParent) {
  Family s;
  const Snapshot snapshot = *s.parent({"a"}, {.ttl = 60s}).snapshot();
  for (int i = 0; i < 6; ++i, s.wait(40s))
    ASSERT_EQ(s.fork(snapshot, "child-" + std::to_string(i)).outcome(), "ok");
  s.wait(kFreeingTakes);
  EXPECT_EQ(s.fork(snapshot, "late").outcome(), "not_found");
  EXPECT_THAT(s.blocks_of("child-0"), ElementsAre("a"));
}

TEST(Forking, SoItDoesWhileOnlyTheMarkHasTheTimeToLive) {
  Family s;
  ScriptedSession parent = s.parent({"a"});
  const Snapshot snapshot = *parent.snapshot();
  const GatePtr copies = s.hold(requests(Request::kCopyTtl));
  ASSERT_EQ(parent.set_ttl(60s, 1s).outcome(), "in_doubt");
  const GatePtr touches = s.hold(requests(Request::kPeek) & from(s.client("child").host()) &
                                 [](const Packet& sent) { return sent.request->peek().touch(); });
  const Future<ScriptedSession> child = s.fork(snapshot, "child");
  EXPECT_TRUE(s.until_held(touches));
  EXPECT_FALSE(child.is_ready());
}

TEST(Forking, OneThatWasSentTwiceIsInDoubtOnlyIfItMayHaveCreatedSomething) {
  for (const bool is_created : {false, true}) {
    Family s;
    const Snapshot snapshot = *s.parent({"a"}).snapshot();
    Host& host = s.client("child").host();
    GatePtr answers = s.hold(replies(Request::kCreate) & to(host));
    GatePtr late = s.hold(requests(Request::kCreate) & from(host));
    const Future<ScriptedSession> child = s.fork(snapshot, "child", {.timeout = 10min});
    ASSERT_TRUE(s.until_held(late));
    if (is_created) {
      late->release();
      ASSERT_TRUE(s.until_held(answers));
      answers->drop();
      ASSERT_TRUE(s.remove("child").ok());
    }
    ASSERT_TRUE(s.drop(snapshot).ok());
    ASSERT_TRUE(s.world().run_until([&] { return late->held().size() > (is_created ? 0 : 1); }));
    late.reset();
    answers.reset();
    EXPECT_EQ(child.outcome(), is_created ? "in_doubt" : "not_found");
  }
}

TEST(Forking, OneThatComesAfterTheDropOrANamesakeCreatesNothing) {
  for (const bool is_dropped : {true, false}) {
    Family s;
    const Snapshot snapshot = *s.parent({"a"}).snapshot();
    GatePtr late = s.hold(requests(Request::kCreate) & from(s.client("child").host()));
    const Future<ScriptedSession> child = s.fork(snapshot, "child");
    ASSERT_TRUE(s.until_held(late));
    ASSERT_TRUE(is_dropped ? s.drop(snapshot).ok()
                           : s.remove(kName).ok() && s.parent({"other"}).snapshot().ok());
    late.reset();
    EXPECT_EQ(child.outcome(), "not_found");
    EXPECT_FALSE(s.manifest("child"));
  }
}

}  // namespace
}  // namespace shardkeep::sim
