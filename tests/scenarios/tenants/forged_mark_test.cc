// A tenant closes its own session with a false successor, and an administrator then uses it.
#include "tests/scenarios/tenants/two_tenants.h"

namespace shardkeep::sim {
namespace {

class ForgedMark : public TwoTenants {
 protected:
  ForgedMark() { EXPECT_TRUE(victim_.append("secret").ok()); }

  static wire::Mark closed_to(const wire::Extent& successor) {
    wire::Mark mark = first_mark();
    mark.set_closed(true);
    *mark.mutable_successor()->mutable_extent() = successor;
    mark.mutable_successor()->mutable_extent()->clear_mark();
    return mark;
  }

  void expect_the_victim_untouched() {
    wait(1min);
    EXPECT_EQ(victim_.append("more").outcome(), "ok");
    const auto reader = ScriptedSession::open(cluster_.client("reader"), "acme/s");
    ASSERT_EQ(reader.outcome(), "ok");
    EXPECT_THAT((*reader).blocks(), testing::ElementsAre("secret", "more"));
  }

  Client& admin_ = cluster_.client("admin");
  ScriptedSession victim_ = *ScriptedSession::create(cluster_.client("owner"), "acme/s");
  wire::Extent victims_ = open_extent(*cluster_.manifest("acme/s"));
  wire::Extent mallorys_ = mallory_creates("mallory/s");
};

TEST_F(ForgedMark, ShowsAnAdministratorNothingOfAnotherSession) {
  mallory_marks(mallorys_, closed_to(victims_));
  for (const bool salvage : {false, true}) {
    const auto opened = ScriptedSession::open(admin_, "mallory/s", {.salvage = salvage});
    EXPECT_NE(opened.ok() ? (*opened).read(0).outcome() : opened.outcome(), "ok") << salvage;
  }
}

TEST_F(ForgedMark, DoesNotLetAnAdministratorsResumeTakeAnotherSession) {
  mallory_marks(mallorys_, closed_to(victims_));
  EXPECT_FALSE(ScriptedSession::resume(admin_, "mallory/s").ok());
  expect_the_victim_untouched();
}

TEST_F(ForgedMark, DoesNotLeadAnAdministratorWhoOwnsTheSessionToWriteIntoAnother) {
  ScriptedSession owner = *ScriptedSession::create(admin_, "mallory/owned");
  const wire::Extent owned = open_extent(*cluster_.manifest("mallory/owned"));
  wire::Mark mark = closed_to(victims_);
  mark.set_owner(owned.mark().owner());
  mallory_marks(owned, mark);
  for (const char* text : {"one", "two"}) EXPECT_FALSE(owner.append(text).ok());
  expect_the_victim_untouched();
}

TEST_F(ForgedMark, DoesNotKeepAnAdministratorFromDeletingThatSession) {
  mallory_marks(mallorys_, closed_to(victims_));
  EXPECT_EQ(ScriptedSession::remove(admin_, "mallory/s").outcome(), "ok");
  expect_the_victim_untouched();
}

TEST_F(ForgedMark, DoesNotChooseWhatAnAdministratorDials) {
  const Host& bystander = cluster_.client("bystander").host();
  wire::Mark mark = closed_to(victims_);
  uint64_t node = 0;
  for (wire::Slot& slot : *mark.mutable_successor()->mutable_extent()->mutable_slots()) {
    slot.mutable_holder()->set_node(++node);
    wire::Contact& contact = *mark.mutable_successor()->add_contacts();
    contact.set_node(node);
    contact.set_address(bystander.address);
  }
  mallory_marks(mallorys_, mark);
  int dialled = 0;
  cluster_.network().tap([&](const Packet& packet) { dialled += packet.to == &bystander; });
  EXPECT_FALSE(ScriptedSession::open(admin_, "mallory/s").ok());
  EXPECT_EQ(dialled, 0);
}

}  // namespace
}  // namespace shardkeep::sim
