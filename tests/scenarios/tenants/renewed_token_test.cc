// Handles outlive the end of their token, and readers do without the right to write (R24).
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

// Until `is_denied` is cleared, nodes answer the client as a guard does to a token that has ended.
class RenewedToken : public testing::Test {
 protected:
  RenewedToken() {
    EXPECT_TRUE(owner.append("first").ok());
    s.network().tap([this](const Packet& packet) {
      if (!is_denied || packet.reply == nullptr || packet.to != &owner.host()) return;
      const_cast<wire::Reply&>(*packet.reply) = reply_of(wire::Reply::DENIED, "expired");
    });
  }

  Scenario s;
  ScriptedSession owner = s.create("owner");
  bool is_denied = false;
};

TEST_F(RenewedToken, LetsAHandleThatWasDeniedGoOnUnderItsGeneration) {
  const uint64_t generation = owner.handle().generation();
  is_denied = true;
  for (int i = 0; i < 2; ++i) {
    ASSERT_EQ(owner.append("refused").outcome(), "denied");
    ASSERT_EQ(owner.read(0).outcome(), "denied");
  }
  is_denied = false;
  EXPECT_EQ(*owner.append("second"), 1U);
  ScriptedSession reader = *s.open("reader");
  EXPECT_THAT(reader.blocks(), ElementsAre("first", "second"));
  EXPECT_EQ(reader.handle().generation(), generation);
}

TEST_F(RenewedToken, FencesAHandleWhoseSessionHasMovedAndNotTheNewOwner) {
  is_denied = true;
  ASSERT_EQ(owner.append("refused").outcome(), "denied");
  ScriptedSession next = *s.resume("next");
  is_denied = false;
  EXPECT_EQ(owner.append("stale").outcome(), "fenced");
  EXPECT_EQ(*next.append("second"), 1U);
}

TEST_F(RenewedToken, IsNotAskedForByAnIdleHandle) {
  is_denied = true;
  ASSERT_EQ(owner.append("refused").outcome(), "denied");
  s.wait(1min);
  const GatePtr sent = s.hold(from(owner.host()) & ~requests(Request::kPing));
  s.wait(1min);
  EXPECT_THAT(sent->held(), testing::IsEmpty());
}

class ReadOnlyToken : public testing::Test {
 protected:
  ReadOnlyToken() {
    EXPECT_TRUE(owner.append("first").ok());
    s.client("reader").context().may_write = false;
  }
  ~ReadOnlyToken() override { EXPECT_THAT(writes->held(), testing::IsEmpty()); }

  Scenario s;
  ScriptedSession owner = s.create("owner");
  const GatePtr writes = s.hold(from(s.client("reader").host()) &
                                (requests(Request::kAccept) | requests(Request::kPromise) |
                                 requests(Request::kRemove) | requests(Request::kSeal)));
};

TEST_F(ReadOnlyToken, SeesAMarkOfAFewSlotsOnlyOnceNoResumeCanMissIt) {
  const std::vector<Host*> few = s.slots(0, 5);
  const GatePtr marks = s.hold(requests(Request::kAccept) & from(owner.host()) & ~to(few));
  const Future<uint32_t> in_doubt = owner.append("second");
  s.wait(10ms);
  owner.client().crash();
  GatePtr others = s.hold(requests(Request::kPeek) & to(s.slots(8, 6)));
  ASSERT_THAT((*s.open("reader")).blocks(), ElementsAre("first", "second"));
  others = nullptr;
  const GatePtr unheard = s.hold(requests(Request::kPromise) & to(few));
  EXPECT_THAT((*s.resume("next")).blocks(), ElementsAre("first", "second"));
}

TEST_F(ReadOnlyToken, HasANodeFinishADeletion) {
  ScriptedSession reader = *s.open("reader");
  const GatePtr removal = s.hold(requests(Request::kRemove) & from(s.client("deleter").host()));
  const Future<Ok> removed = ScriptedSession::remove(s.client("deleter"), kName);
  ASSERT_TRUE(s.until_held(removal));
  s.client("deleter").crash();
  EXPECT_EQ(reader.await_changes(1s).outcome(), "not_found");
  EXPECT_FALSE(s.manifest(kName));
}

}  // namespace
}  // namespace shardkeep::sim
