// A restored copy of an owner reaches only a slot that has missed its original's write, and dies.
#include "tests/bugs/known_bug.h"
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

// What a new reader finds as the second block.
std::string block_after_a_copy(bool hears_the_other_slots) {
  Scenario s;
  ScriptedSession original = s.create("original");
  EXPECT_TRUE(original.append("0").ok());
  ScriptedSession copy = original.copy_to(s.client("copy"));
  {
    const GatePtr missed = s.hold(from(original.host()) & to(s.slots(0, 1)));
    EXPECT_TRUE(original.append("1").ok());
    original.client().crash();
    s.wait(1ms);
    missed->drop();
  }
  const GatePtr deaf = hears_the_other_slots ? nullptr : s.hold(to(copy.host()));
  const auto refused = copy.append("other");
  s.wait(20ms);
  copy.client().crash();
  Request list;
  *list.mutable_list()->mutable_slot() = slot_ref(open_extent(*s.manifest(kName)), 0);
  const wire::Listing listing = ask(s.client("lister"), *s.holders()[0], list).listing();
  for (const auto& entry : listing.entries()) {
    if (entry.header().block().size() == 5) return "slot 0 has the copy's";
  }
  return (*s.open("reader")).blocks().back();
}

TEST(StrayRecord, OfACopyThatDiesIsNotKept) {
  KNOWN_BUG("L4120", "slot 0 has the copy's");
  EXPECT_EQ(block_after_a_copy(false), "1");
}

TEST(StrayRecord, ControlOfACopyThatIsRefusedIsNotKept) {
  EXPECT_EQ(block_after_a_copy(true), "1");
}

}  // namespace
}  // namespace shardkeep::sim
