// How a client with many questions treats gateways that are alive, but do not answer them.
#include "core/session/catalog_client.h"

#include <deque>

#include "tests/core/gateway/rig.h"
#include "wire/reply.h"

namespace shardkeep {
namespace {

struct ManyQuestions : GatewayTest {
  static constexpr size_t kQuestions = 50;

  ManyQuestions() {
    start(4);
    std::vector<Address> seeds;
    for (const auto& node : nodes) seeds.push_back(node->self.address());
    directory.emplace(peers, seeds);
  }

  void ask_all() {
    for (size_t i = 0; i < kQuestions; ++i) {
      questions.push_back(directory->lookup(std::to_string(i), Freshness::kLinearizable,
                                            [this](const auto&) { ++answered; }));
    }
  }

  Runtime runtime = client.runtime();
  Peers peers{runtime, client};
  std::optional<Directory> directory;
  std::vector<Pending> questions;
  size_t answered = 0;
};

TEST_F(ManyQuestions, WhileEveryGatewayIsSlowOnlyOneASecondIsAskedAgain) {
  const sim::GatePtr held = world.network().hold(sim::requests(wire::Request::kLookup));
  ask_all();
  world.run_for(5s);
  EXPECT_GT(held->held().size(), kQuestions);
  EXPECT_LE(held->held().size(), kQuestions + 5);
}

TEST_F(ManyQuestions, AllFollowTheOneThatFindsAQuickerGateway) {
  const sim::Host* slow = nullptr;
  const sim::GatePtr held = world.network().hold([&](const sim::Packet& packet) {
    if (!sim::requests(wire::Request::kLookup)(packet)) return false;
    if (slow == nullptr) slow = packet.to;
    return packet.to == slow;
  });
  ask_all();
  world.run_for(1100ms);
  EXPECT_EQ(held->held().size(), kQuestions);
  EXPECT_EQ(answered, kQuestions);
}

// All answer pings. They take their manners in the order in which they are first asked.
struct OddGateways : testing::Test {
  struct Manner {
    wire::Reply::Status status;
    Duration delay{};
  };
  static constexpr Manner kWithoutEtcd{wire::Reply::UNAVAILABLE, KvClient::kDeadline};

  struct Node : Service {
    Node(sim::Process& process, std::deque<Manner>& manners) : process(process), manners(manners) {
      process.listen(*this);
    }
    ~Node() override { process.kill(); }

    Bytes landing_for(const wire::Request&, size_t) override { return {}; }
    void handle(const wire::Request& request, Bytes, Responder respond) override {
      if (request.has_ping()) return respond({}, {});
      if (!manner) {
        manner = manners.front();
        manners.pop_front();
      }
      replies.push_back(process.runtime().clock.after(
          manner->delay, [this, respond] { respond(reply_of(manner->status), {}); }));
    }

    sim::Process& process;
    std::deque<Manner>& manners;
    std::optional<Manner> manner;
    std::vector<Pending> replies;
  };

  std::optional<ErrorCode> answer_within(Duration limit, std::deque<Manner> manners) {
    std::deque<Node> nodes;
    std::vector<Address> seeds;
    while (nodes.size() < manners.size()) {
      sim::Process& process = world.spawn(fmt::format("node-{}", nodes.size()));
      seeds.push_back(nodes.emplace_back(process, manners).process.address());
    }
    sim::Process& client = world.spawn("client");
    Runtime runtime = client.runtime();
    Peers peers(runtime, client);
    Directory directory(peers, seeds);
    std::optional<ErrorCode> answer;
    const Pending question = directory.lookup(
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
  const Manner slow{wire::Reply::NOT_FOUND, 2s};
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
