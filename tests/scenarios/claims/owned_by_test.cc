// Finding sessions by their owner's label (R22).
#include "core/server/tuning.h"
#include "tests/scenarios/claims/claims.h"
#include "tests/scenarios/lifetime/drafts.h"

namespace shardkeep::sim {
namespace {

using testing::IsEmpty;

TEST(OwnedBy, ComparesWholeLabelsAndFollowsEveryChange) {
  Scenario s;
  const ScriptedSession a = s.create("a", {.owner = "host-1"});
  const ScriptedSession other = *ScriptedSession::create(s.client("a"), "x", {.owner = "host-10"});
  s.wait(1s);
  EXPECT_THAT(*owned_by(s, {"host-1"}), ElementsAre(claim_of(a)));
  EXPECT_THAT(*owned_by(s, {"host-10", "host-1", "host-1"}),
              ElementsAre(claim_of(a), Claim{"x", "host-10", other.handle().generation()}));
  EXPECT_THAT(*owned_by(s, {}), IsEmpty());

  ScriptedSession b = *claim(s, "b", {});
  EXPECT_THAT(*owned_by(s, {"host-1", "b"}), ElementsAre(claim_of(b)));
  ASSERT_TRUE(b.release().ok());
  EXPECT_THAT(*owned_by(s, {"host-1", "b"}), IsEmpty());
  ASSERT_TRUE(ScriptedSession::remove(s.client("b"), "x").ok());
  EXPECT_THAT(*owned_by(s, {"host-10"}), IsEmpty());
}

TEST(OwnedBy, DoesNotBelieveSlotsThatHaveMissedAResume) {
  Scenario s;
  ASSERT_TRUE(s.create("a", {.owner = "a"}).append("block").ok());
  const GatePtr unaware = s.hold(requests(Request::kAccept) & to(s.slots(0, 6)));
  ASSERT_TRUE(claim(s, "b", {}).ok());
  EXPECT_THAT(*owned_by(s, {"a"}), IsEmpty());
}

TEST(OwnedBy, IsCompleteWithThreeRacksDownAndANodeFrozen) {
  Scenario s(Shape{.racks = 14});
  s.create("a");
  const Claim claimed = claim_of(*claim(s, "b", {}));
  const std::vector<Node*> holders = s.holders();
  for (int slot = 0; slot < 3; ++slot) holders[slot]->power_off();
  holders[3]->process().pause();
  for (const Duration later : {0s, 60s}) {
    s.wait(later);
    EXPECT_THAT(*owned_by(s, {"b"}), ElementsAre(claimed));
  }
}

TEST(OwnedBy, IsUnavailableIfTheSilentCouldBeAllThatKnow) {
  Scenario s;
  s.create("a");
  const GatePtr unaware = s.hold(requests(Request::kAccept) & to(s.slots(0, 6)));
  ASSERT_TRUE(claim(s, "b", {}).ok());
  const GatePtr silent = s.hold(requests(Request::kSearchOwned) & to(s.slots(6, 8)));
  EXPECT_EQ(owned_by(s, {"b"}).outcome(), "unavailable");
}

TEST(OwnedBy, FindsASessionThatNoNodeHasHeardWasCreated) {
  Scenario s;
  const GatePtr hints = s.hold(requests(Request::kManifestChanged));
  const auto copies = s.freeze_copies_of_the_manifest();
  const ScriptedSession a = s.create("a", {.owner = "a"});
  s.wait(10s);
  EXPECT_THAT(*owned_by(s, {"a"}), ElementsAre(claim_of(a)));
}

TEST(OwnedBy, IsToldOfASessionByEachHolderThatLacksItsManifest) {
  Scenario s;
  const GatePtr hints = s.hold(requests(Request::kManifestChanged));
  s.create("a", {.owner = "host-7"});
  s.stop_etcd();
  s.wait(10s);
  Request search;
  search.mutable_search_owned()->add_labels(std::string("host-7"));
  for (Node* holder : s.holders())
    EXPECT_THAT(ask(s.client("b"), *holder, search).names().names(), ElementsAre(kName));
}

TEST(OwnedBy, FindsAnIdleSessionAfterRepairAndRestarts) {
  Scenario s;
  s.create("a");
  const Claim claimed = claim_of(*claim(s, "b", {}));
  s.client("b").crash();
  const auto restart_all = [&] {
    for (Node& node : s.nodes()) node.crash();
    for (Node& node : s.nodes()) node.start();
  };
  restart_all();
  EXPECT_THAT(*owned_by(s, {"b"}), ElementsAre(claimed));
  restart_empty(*s.holders()[0]);
  ASSERT_TRUE(s.until_rolled_to(1));
  EXPECT_THAT(*owned_by(s, {"b"}), ElementsAre(claimed));
  s.wait(5min);
  EXPECT_THAT(*owned_by(s, {"b"}), ElementsAre(claimed));
  restart_all();
  EXPECT_THAT(*owned_by(s, {"b"}), ElementsAre(claimed));
}

TEST(OwnedBy, ShowsADraftOnlyOnceItHasItsName) {
  Scenario s;
  const ScriptedSession draft = draft_of(s, "new", {.owner = "a"});
  EXPECT_THAT(*owned_by(s, {"a"}), IsEmpty());
  ASSERT_TRUE(publish(s, draft).ok());
  EXPECT_THAT(*owned_by(s, {"a"}), ElementsAre(claim_of(draft)));
}

TEST(OwnedBy, NamesASessionWhoseEndIsLostIfANodeRemembersItsLabel) {
  Scenario s;
  s.create("a");
  const Claim claimed = claim_of(*claim(s, "b", {}));
  const std::vector<Node*> holders = s.holders();
  for (int slot = 0; slot < 8; ++slot) restart_empty(*holders[slot]);
  s.wait(10s);
  EXPECT_THAT(*owned_by(s, {"b"}), ElementsAre(claimed));
  EXPECT_EQ(claim(s, "c", claimed.generation).outcome(), "lost");
}

TEST(OwnedBy, TakesMoreSessionsAndLabelsThanOneRequestDoes) {
  Shape shape{.racks = 4, .arena_bytes = 8 * kMiB};
  shape.server.founding.set_tolerance(1);
  Scenario s(shape);
  std::vector<std::string> labels;
  for (size_t i = 0; i < kSessionsPerOwnerPage + 100; ++i) {
    labels.push_back(fmt::format("host-{}", i));
    (*ScriptedSession::create(s.client("a"), labels.back(), {.owner = "host-999"})).close();
  }
  s.wait(10s);
  EXPECT_EQ((*owned_by(s, labels)).size(), labels.size());
}

}  // namespace
}  // namespace shardkeep::sim
