// Calls whose token has expired or was revoked.
#include "tests/scenarios/scenario.h"

namespace shardkeep::sim {
namespace {

// From now on these nodes answer as a guard does to a token that has ended.
void deny(Scenario& s, const std::string& client, const std::vector<Host*>& nodes) {
  s.network().tap([nodes, client = &s.client(client).host()](const Packet& packet) {
    if (packet.reply == nullptr || packet.to != client) return;
    if (std::ranges::count(nodes, packet.from) == 0) return;
    auto& reply = const_cast<wire::Reply&>(*packet.reply);
    reply.Clear();
    reply.set_status(wire::Reply::DENIED);
    reply.set_detail("expired");
  });
}

std::vector<Host*> all_nodes(Scenario& s) {
  std::vector<Host*> hosts;
  for (Node& node : s.nodes()) hosts.push_back(&node.host());
  return hosts;
}

TEST(EndedToken, AWriteIsDeniedLongBeforeItsDeadlineAndDoesNotHappen) {
  Scenario s;
  ScriptedSession a = s.create("a");
  ASSERT_TRUE(a.append("a0").ok());
  deny(s, "a", all_nodes(s));
  const Duration began = s.world().now();
  const Future<uint32_t> append = a.append("a1");
  ASSERT_EQ(append.outcome(), "denied");
  EXPECT_EQ(append.wait().error().message, "expired");
  EXPECT_LT(s.world().now() - began, kScriptTimeout / 10);
  EXPECT_THAT((*s.resume("b")).blocks(), ElementsAre("a0"));
}

// The token ends when the first request of that kind is sent, which still takes effect.
void deny_after(Scenario& s, const std::string& client, Request::BodyCase kind) {
  s.network().tap([kind, client = &s.client(client).host(),
                   has_ended = std::make_shared<bool>()](const Packet& packet) {
    *has_ended |= packet.from == client && packet.request->body_case() == kind;
    if (!*has_ended || packet.reply == nullptr || packet.to != client) return;
    auto& reply = const_cast<wire::Reply&>(*packet.reply);
    reply.Clear();
    reply.set_status(wire::Reply::DENIED);
  });
}

TEST(EndedToken, ADeletionOrACreateThatMayHaveHappenedIsInDoubt) {
  for (const auto step : {Request::kAccept, Request::kRemove}) {
    Scenario s;
    s.create("a").close();
    deny_after(s, "b", step);
    EXPECT_EQ(ScriptedSession::remove(s.client("b"), kName).outcome(), "in_doubt");
    EXPECT_EQ(s.resume("a").outcome(), "not_found");
  }
  Scenario s;
  deny_after(s, "b", Request::kCreate);
  EXPECT_EQ(ScriptedSession::create(s.client("b"), kName).outcome(), "in_doubt");
  EXPECT_EQ(s.resume("a").outcome(), "ok");
}

TEST(EndedToken, ADeletionOrACreateThatComesTooLateIsDenied) {
  Scenario s;
  s.create("a").close();
  deny(s, "b", all_nodes(s));
  EXPECT_EQ(ScriptedSession::remove(s.client("b"), kName).outcome(), "denied");
  EXPECT_EQ(ScriptedSession::create(s.client("b"), "other").outcome(), "denied");
  EXPECT_EQ(s.resume("a").outcome(), "ok");
}

TEST(EndedToken, EveryKindOfHandleIsDeniedItsReads) {
  Scenario s;
  ScriptedSession owner = s.create("a");
  ASSERT_TRUE(owner.append("a0").ok());
  ScriptedSession observer = *s.open("a");
  ScriptedSession salvager = *ScriptedSession::open(s.client("a"), kName, {.salvage = true});
  deny(s, "a", all_nodes(s));
  for (ScriptedSession& scripted : std::array{owner, observer, salvager}) {
    EXPECT_EQ(scripted.read(0).outcome(), "denied");
  }
  EXPECT_EQ(s.resume("a").outcome(), "denied");
}

TEST(EndedToken, NodesThatAloneRefuseATokenAreWorkedAround) {
  for (size_t first = 0; first < 18; first += 2) {
    Scenario s;
    const std::vector<Host*> nodes = all_nodes(s);
    deny(s, "a", {nodes[first], nodes[first + 1]});
    ScriptedSession a = s.create("a");
    ASSERT_TRUE(a.append("a0", kCritical).ok() && a.append("a1").ok());
    EXPECT_THAT((*s.resume("a")).blocks(), ElementsAre("a0", "a1"));
  }
}

}  // namespace
}  // namespace shardkeep::sim
