// How a client with many questions treats gateways that are alive, but do not answer them.
#include "session/directory.h"

#include "tests/gateway/rig.h"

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

}  // namespace
}  // namespace shardkeep
