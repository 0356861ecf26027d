// How a survey adds up the answers of members, which are played by a script.
#include <gmock/gmock.h>

#include "base/hash.h"
#include "core/repair/steward/safety.h"
#include "sim/world/process.h"
#include "sim/world/world.h"

namespace shardkeep::sim {
namespace {

// Asks `size` members, each of which takes `delay`. `answer` gets the number of the request.
wire::Safety survey(int size, Duration delay, std::function<void(int, wire::Safety&)> answer) {
  struct Members : Transport {
    Pending call(const Address& /*to*/, const wire::Request& /*request*/, CallBuffers /*buffers*/,
                 ReplyHandler on_reply) override {
      return respond(std::move(on_reply));
    }
    std::function<Pending(ReplyHandler)> respond;
  } transport;
  World world(1);
  Process& process = world.spawn("operator");
  wire::Members members;
  uint64_t view = 0;
  for (int i = 0; i < size; ++i, view ^= mix(0, 0)) members.add_entries()->set_up(true);
  transport.respond = [&, asked = 0](const ReplyHandler& on_reply) mutable {
    wire::Reply reply;
    reply.mutable_safety()->set_view(view);
    answer(asked++, *reply.mutable_safety());
    return process.after(delay, [reply, on_reply]() mutable { on_reply(reply); });
  };
  std::optional<wire::Safety> result;
  const Pending running = repair::survey_safety(process.runtime(), transport, members, "",
                                                [&](wire::Safety safety) { result = safety; });
  world.run_for(5min);
  return result.value();
}

TEST(Survey, MayTakeAnyTime) {
  EXPECT_TRUE(repair::is_safe(survey(20'000, 1500ms, [](int, wire::Safety&) {})));
}

TEST(Survey, SaysYesOnlyAfterTwoPassesBetweenWhichNoObjectionHasLeftAMember) {
  const auto if_they_leave_until = [](int last) {
    return survey(1, 1ms, [=](int i, wire::Safety& part) { part.set_epoch(std::min(i, last)); });
  };
  EXPECT_TRUE(repair::is_safe(if_they_leave_until(2)));
  EXPECT_THAT(repair::why_not_safe(if_they_leave_until(100), true),
              testing::HasSubstr("not known to be whole"));
}

TEST(Survey, SaysNoWhileAClockIsFarFromTheOthers) {
  const auto if_one_is_ahead_by = [](int seconds) {
    return survey(3, 1ms, [=](int i, wire::Safety& part) {
      part.set_unix_s(1'800'000'000 + (i % 3 == 0 ? seconds : 0));
    });
  };
  EXPECT_TRUE(repair::is_safe(if_one_is_ahead_by(30)));
  EXPECT_FALSE(repair::is_safe(if_one_is_ahead_by(-7200)));
  EXPECT_FALSE(repair::is_safe(if_one_is_ahead_by(7200)));
  EXPECT_EQ(
      repair::nodes_objected_to(wire::Objection::WRONG_CLOCK, if_one_is_ahead_by(7200)).size(), 1);
}

TEST(Survey, SaysNoWhileTheMembersHaveDifferentTokenKeys) {
  const auto if_one_has = [](uint64_t keys) {
    return survey(3, 1ms,
                  [=](int i, wire::Safety& part) { part.set_token_keys(i % 3 == 0 ? keys : 7); });
  };
  EXPECT_TRUE(repair::is_safe(if_one_has(7)));
  EXPECT_TRUE(repair::is_safe(if_one_has(0)));  // A node without keys.
  EXPECT_FALSE(repair::is_safe(if_one_has(9)));
  EXPECT_EQ(repair::nodes_objected_to(wire::Objection::OTHER_KEYS, if_one_has(9)).size(), 1);
}

TEST(Survey, SaysNoAndWhyForEveryKindOfObjection) {
  const auto* kinds = wire::Objection::Kind_descriptor();
  for (int kind = 0; kind < kinds->value_count(); ++kind) {
    const wire::Safety sum = survey(3, 1ms, [=](int, wire::Safety& part) {
      const auto own = static_cast<wire::Objection::Kind>(kinds->value(kind)->number());
      part.add_objections()->set_kind(own);
    });
    EXPECT_FALSE(repair::is_safe(sum));
    EXPECT_NE(repair::why_not_safe(sum, /*with_names=*/true), "") << kinds->value(kind)->name();
  }
}

TEST(Survey, CountsASessionOnceHoweverManyMembersObjectToIt) {
  const auto object = [](int, wire::Safety& part) { repair::add_unchecked("s", part); };
  EXPECT_THAT(repair::why_not_safe(survey(3, 1ms, object), true),
              testing::HasSubstr("whole: 1\n  s: its steward"));
}

}  // namespace
}  // namespace shardkeep::sim
