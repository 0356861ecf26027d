// How a client with many requests treats gateways that are alive, but do not answer them.
#include "core/session/context/catalog_client.h"

#include <deque>

#include "core/catalog/tuning.h"
#include "tests/core/gateway/rig.h"
#include "wire/reply.h"

namespace shardkeep {
namespace {

struct ManyRequests : GatewayTest {
  static constexpr size_t kRequests = 50;

  ManyRequests() {
    start(4);
    std::vector<Address> seeds;
    for (const auto& node : nodes) seeds.push_back(node->self.address());
    catalog_client.emplace(peers, seeds);
  }

  void ask_all() {
    for (size_t i = 0; i < kRequests; ++i) {
      questions.push_back(catalog_client->lookup(std::to_string(i), Freshness::kLinearizable,
                                                 [this](const auto&) { ++answered; }));
    }
  }

  Runtime runtime = client.runtime();
  Peers peers{runtime, client};
  std::optional<CatalogClient> catalog_client;
  std::vector<Pending> questions;
  size_t answered = 0;
};

TEST_F(ManyRequests, WhileEveryGatewayIsSlowOnlyOneASecondIsAskedAgain) {
  const sim::GatePtr held = world.network().hold(sim::requests(wire::Request::kLookup));
  ask_all();
  world.run_for(5s);
  EXPECT_GT(held->held().size(), kRequests);
  EXPECT_LE(held->held().size(), kRequests + 5);
}

TEST_F(ManyRequests, AllFollowTheOneThatFindsAQuickerGateway) {
  const sim::Host* slow = nullptr;
  const sim::GatePtr held = world.network().hold([&](const sim::Packet& packet) {
    if (!sim::requests(wire::Request::kLookup)(packet)) return false;
    if (slow == nullptr) slow = packet.to;
    return packet.to == slow;
  });
  ask_all();
  world.run_for(1100ms);
  EXPECT_EQ(held->held().size(), kRequests);
  EXPECT_EQ(answered, kRequests);
}

TEST_F(ManyRequests, GatewaysThatAllCountAsSilentAreAskedInTurn) {
  const sim::GatePtr held = world.network().isolate({&client.host()});
  questions.push_back(catalog_client->lookup("s", Freshness::kLinearizable, [](const auto&) {}));
  world.run_for(5s);
  held->drop();
  world.run_for(20s);
  std::set<const sim::Host*> asked;
  for (const sim::PacketPtr& packet : held->held()) {
    if (sim::requests(wire::Request::kLookup)(*packet)) asked.insert(packet->to);
  }
  EXPECT_EQ(asked.size(), nodes.size());
}

// So many silent nodes make the client blame itself, as when it was idle while they were replaced.
TEST_F(GatewayTest, ARequestWaitsOutItsPatienceOnceAndNotForEachGatewayThatIsGone) {
  start(12);
  std::vector<Address> seeds;
  for (const auto& node : nodes) seeds.push_back(node->self.address());
  Peers peers{client.runtime(), client};
  CatalogClient catalog_client(peers, seeds);
  std::set<const sim::Host*> gone;
  const sim::GatePtr held = world.network().hold([&](const sim::Packet& packet) {
    if (packet.from == &client.host() && gone.size() < 10) gone.insert(packet.to);
    return packet.from == &client.host() && gone.contains(packet.to);
  });
  wire::Manifest manifest;
  manifest.set_name("s");
  manifest.set_id(1);
  bool answered = false;
  const Pending question =
      catalog_client.prepare(manifest, {}, [&](const auto&) { answered = true; });
  world.run_for(3 * flow::kPatience);
  EXPECT_TRUE(answered);
}

TEST_F(ManyRequests, AChangeStaysWithAGatewayThatIsBusyAndLeavesItOnceItIsSilent) {
  const sim::GatePtr held = world.network().hold(sim::requests(wire::Request::kPrepare));
  wire::Manifest manifest;
  manifest.set_name("s");
  manifest.set_id(1);
  questions.push_back(catalog_client->prepare(manifest, {}, [](const auto&) {}));
  world.run_for(5s);
  ASSERT_EQ(held->held().size(), 1);
  const sim::GatePtr silent = world.network().isolate({held->held().front()->to});
  world.run_for(1100ms);
  EXPECT_EQ(held->held().size(), 2);
}

// The look-up with which a resume begins. The first gateway answers its ping, and never the
// request.
struct FirstLookup : ManyRequests {
  FirstLookup() {
    EXPECT_TRUE(await<wire::Reply>([&](auto done) {
      return catalog_client->ask(list_members(), [done](const wire::Reply& reply) { done(reply); });
    }));
    held = world.network().hold(sim::requests(wire::Request::kLookup));
    questions.push_back(catalog_client->lookup("s", Freshness::kMaybeStale, [](const auto&) {}));
    world.run_for(5ms);
  }

  static wire::Request list_members() {
    wire::Request request;
    request.mutable_list_members();
    return request;
  }

  sim::GatePtr held;
};

TEST_F(FirstLookup, LeavesAGatewayThatFailsAfterItsPingWithinATenthOfASecond) {
  ASSERT_EQ(held->held().size(), 1);
  const sim::GatePtr silent = world.network().isolate({held->held().front()->to});
  world.run_for(100ms);
  EXPECT_EQ(held->held().size(), 2);
}

TEST_F(FirstLookup, StaysWithABusyGatewayForASecondAndPingsItEverMoreRarely) {
  const uint64_t pings_before = peers.runtime().counters.values().at("peer.pings");
  world.run_for(900ms);
  EXPECT_EQ(held->held().size(), 1);
  EXPECT_LE(peers.runtime().counters.values().at("peer.pings") - pings_before, 6);
}

TEST_F(FirstLookup, WaitsNoLongerForABusyGatewayBecauseTheNextOneIsDead) {
  std::set<const sim::Host*> asked{held->held().front()->to};
  const sim::Host* dead = nullptr;
  world.run_for(900ms);
  const sim::GatePtr silent = world.network().hold([&](const sim::Packet& packet) {
    if (packet.from != &client.host()) return false;
    if (asked.insert(packet.to).second && dead == nullptr) dead = packet.to;
    return packet.to == dead;
  });
  world.run_for(200ms);
  EXPECT_EQ(asked.size(), 3);
}

// All answer pings. They are given their behaviours in the order in which they are first asked.
struct OddGateways : testing::Test {
  struct Behaviour {
    wire::Reply::Status status;
    Duration delay{};
  };
  static constexpr Behaviour kWithoutEtcd{wire::Reply::UNAVAILABLE, kEtcdDeadline};

  struct Node : Service {
    Node(sim::Process& process, std::deque<Behaviour>& behaviours)
        : process(process), behaviours(behaviours) {
      process.listen(*this);
    }
    ~Node() override { process.kill(); }

    Bytes receive_buffer_for(const wire::Request&, size_t) override { return {}; }
    void handle(const wire::Request& request, Bytes, Responder respond) override {
      if (request.has_ping()) return respond({}, {});
      if (!behaviour) {
        behaviour = behaviours.front();
        behaviours.pop_front();
      }
      replies.push_back(process.runtime().clock.after(
          behaviour->delay, [this, respond] { respond(reply_of(behaviour->status), {}); }));
    }

    sim::Process& process;
    std::deque<Behaviour>& behaviours;
    std::optional<Behaviour> behaviour;
    std::vector<Pending> replies;
  };

  std::optional<ErrorCode> answer_within(Duration limit, std::deque<Behaviour> behaviours) {
    std::deque<Node> nodes;
    std::vector<Address> seeds;
    while (nodes.size() < behaviours.size()) {
      sim::Process& process = world.spawn(fmt::format("node-{}", nodes.size()));
      seeds.push_back(nodes.emplace_back(process, behaviours).process.address());
    }
    sim::Process& client = world.spawn("client");
    Runtime runtime = client.runtime();
    Peers peers(runtime, client);
    CatalogClient catalog_client(peers, seeds);
    std::optional<ErrorCode> answer;
    const Pending question = catalog_client.lookup(
        "s", Freshness::kLinearizable, [&](const auto& view) { answer = view.error().code; });
    world.run_for(limit);
    return answer;
  }

  sim::World world;
};

TEST_F(OddGateways, AQuestionGetsPastOneThatRefusesAndOneThatIsCutOffFromEtcd) {
  EXPECT_EQ(
      answer_within(30s, {{wire::Reply::UNAVAILABLE}, kWithoutEtcd, {wire::Reply::NOT_FOUND}}),
      ErrorCode::kNotFound);
}

TEST_F(OddGateways, OneWithOldKeysIsNotBelievedWhileAnotherIsSlow) {
  const Behaviour slow{wire::Reply::NOT_FOUND, 2s};
  EXPECT_EQ(answer_within(30s, {{wire::Reply::DENIED}, slow, slow}), ErrorCode::kNotFound);
}

TEST_F(OddGateways, OneWithOldKeysIsNotBelievedHoweverLongEtcdIsDown) {
  EXPECT_EQ(answer_within(120s, {{wire::Reply::DENIED}, kWithoutEtcd, kWithoutEtcd}), std::nullopt);
}

TEST_F(OddGateways, AreBelievedIfAllDeny) {
  EXPECT_EQ(answer_within(1s, {{wire::Reply::DENIED}, {wire::Reply::DENIED}}), ErrorCode::kDenied);
}

}  // namespace
}  // namespace shardkeep
