#include <gmock/gmock.h>

#include <algorithm>

#include "sim/world/match.h"
#include "sim/world/world.h"

namespace shardkeep::sim {
namespace {

using testing::Each;
using testing::ElementsAre;
using wire::Reply;

// Sends every payload back, and notes the numbers of the requests.
struct Echo : Service {
  Bytes receive_buffer_for(const wire::Request&, size_t size) override {
    return has_room ? buffers.take(size) : Bytes{};
  }
  void handle(const wire::Request& request, Bytes payload, Responder respond) override {
    served.push_back(request.get().number());
    respond({}, std::move(payload));
  }

  BufferPool buffers;
  bool has_room = true;
  std::vector<uint32_t> served;
};

struct VirtualTransport : testing::Test {
  VirtualTransport() { server.listen(echo); }

  void call(CallBuffers buffers = {}) { call(server.address(), buffers); }
  void call(const Address& address, CallBuffers buffers) {
    wire::Request request;
    request.mutable_get()->set_number(calls.size());
    calls.push_back(client.call(address, request, buffers,
                                [this](Reply& reply) { statuses.push_back(reply.status()); }));
  }

  World world;
  Echo echo;
  Process& server = world.spawn("server");
  Process& client = world.spawn("client");
  std::vector<std::byte> payload = std::vector(1000, std::byte{7});
  std::vector<std::byte> receive_buffer = std::vector(1000, std::byte{0});
  std::vector<Pending> calls;
  std::vector<Reply::Status> statuses;
};

TEST_F(VirtualTransport, CarriesPayloadsBothWays) {
  call({payload, receive_buffer});
  EXPECT_TRUE(statuses.empty());
  world.run_for(1s);
  EXPECT_THAT(statuses, ElementsAre(Reply::OK));
  EXPECT_EQ(receive_buffer, payload);
}

TEST_F(VirtualTransport, AReplyThatDoesNotFillTheReceiveBufferIsInvalid) {
  echo.has_room = false;
  call({payload, receive_buffer});
  world.run_for(1s);
  EXPECT_THAT(statuses, ElementsAre(Reply::INVALID));
}

TEST_F(VirtualTransport, DeliversEachRequestOnceInNoParticularOrder) {
  for (int i = 0; i < 20; ++i) call();
  world.run_for(1s);
  EXPECT_FALSE(std::ranges::is_sorted(echo.served));
  EXPECT_EQ(std::set(echo.served.begin(), echo.served.end()).size(), 20);
  EXPECT_EQ(echo.served.size(), 20);
}

TEST_F(VirtualTransport, ACancelledCallMayArriveButTouchesNothing) {
  for (int i = 0; i < 20; ++i) call({payload, receive_buffer});
  calls.clear();
  world.run_for(1s);
  EXPECT_THAT(echo.served.size(), testing::AllOf(testing::Gt(0), testing::Lt(20)));
  EXPECT_TRUE(statuses.empty());
  EXPECT_THAT(receive_buffer, Each(std::byte{0}));
}

TEST_F(VirtualTransport, APausedServerIsSilentAndADeadOneUnreachable) {
  server.pause();
  call();
  world.run_for(10s);
  EXPECT_TRUE(statuses.empty());
  server.kill();
  call();
  call("", {});
  world.run_for(1s);
  EXPECT_THAT(statuses, ElementsAre(Reply::UNREACHABLE, Reply::UNREACHABLE, Reply::UNREACHABLE));
  EXPECT_TRUE(echo.served.empty());
}

TEST_F(VirtualTransport, AOneWayCutLetsTheRequestThroughAndHoldsTheReply) {
  GatePtr cut = world.network().cut({&server.host()}, {&client.host()});
  call();
  world.run_for(10s);
  EXPECT_EQ(echo.served.size(), 1);
  EXPECT_TRUE(statuses.empty());
  cut.reset();
  world.run_for(1s);
  EXPECT_THAT(statuses, ElementsAre(Reply::OK));
}

TEST_F(VirtualTransport, AGateReleasesBreaksOrDropsChosenPackets) {
  const auto numbered = [](uint32_t number) -> Match {
    return [number](const Packet& packet) { return packet.request->get().number() == number; };
  };
  GatePtr gate = world.network().hold(requests(wire::Request::kGet) & to(server.host()));
  for (int i = 0; i < 3; ++i) call();
  world.run_for(1s);
  gate->release(numbered(1));
  world.run_for(1s);
  gate->break_off(numbered(2));
  gate->drop();
  gate.reset();
  world.run_for(1s);
  EXPECT_THAT(echo.served, ElementsAre(1));
  EXPECT_THAT(statuses, ElementsAre(Reply::OK, Reply::UNREACHABLE));
}

TEST_F(VirtualTransport, ALimitedLinkQueuesAndSkipsWhatIsCancelled) {
  client.host().out.set_rate(1100);
  for (int i = 0; i < 5; ++i) call({payload, receive_buffer});
  world.run_for(1500ms);
  EXPECT_EQ(echo.served.size(), 1);
  calls.clear();
  world.run_for(10s);
  EXPECT_EQ(echo.served.size(), 2);
}

}  // namespace
}  // namespace shardkeep::sim
