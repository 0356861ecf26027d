// A fast stream's several connections to one peer. The test plays the server by hand.
#include <set>

#include "io/net/limits.h"
#include "tests/io/net/rig.h"

namespace shardkeep::net {
namespace {

const LoopOptions kManyThreads{.threads = {.most_threads = 2 * kMostLanes * kThreadsPerLane}};

class FastRun : public Rig {
 protected:
  explicit FastRun(const LoopOptions& options = kManyThreads) : Rig(options) {}
  ~FastRun() override { calls.clear(); }

  // One call is enough, so that this does not depend on how fast the test runs.
  void ask_for_much(wire::Priority priority) { start(to, numbered(1, priority), {{}, much}); }

  std::vector<std::byte> much{kFastRunBytes + 1};
  const PlainSocket listener;
  const Address to = at_port(listener.listen_anywhere(8));
};

TEST_F(FastRun, OnlyAStreamGetsLanesAndNoMoreThanTheLimit) {
  ask_for_much(wire::PACED);
  ask_for_much(wire::WRITE);
  EXPECT_EQ(count("net.dials"), 1);
  for (int i = 0; i < 5; ++i) ask_for_much(wire::RESUME_BULK);
  EXPECT_EQ(count("net.dials"), 1 + kMostLanes);
}

class FastRunOnFewCores : public FastRun {
 protected:
  FastRunOnFewCores() : FastRun({.threads = {.most_threads = kThreadsPerLane}}) {}
};

TEST_F(FastRunOnFewCores, GetsNoLanes) {
  ask_for_much(wire::RESUME_CRITICAL);
  EXPECT_EQ(count("net.dials"), 1);
}

class Lanes : public FastRun {
 protected:
  struct Asked {
    Call& call;
    size_t connection;
    uint64_t id;
  };

  // Afterwards each lane is established, and has one open call.
  Lanes() {
    ask_for_much(wire::RESUME_CRITICAL);
    for (auto& connection : connections) {
      run_until([&] { return listener.readable(); });
      connection.emplace(listener.take_caller());
    }
    std::set used{await_request(calls.front()).connection};
    while (pieces.size() < kMostLanes && calls.size() < 1000) {
      const Asked asked = ask_for_a_piece();
      used.insert(asked.connection).second ? pieces.push_back(asked) : asked.call.pending.reset();
    }
  }
  void SetUp() override { ASSERT_EQ(pieces.size(), kMostLanes); }
  void TearDown() override { calls.clear(); }

  Asked await_request(Call& call) {
    const auto has_request = [](const auto& socket) { return socket && socket->readable(); };
    run_until([&] { return std::ranges::any_of(connections, has_request); });
    const size_t at = std::ranges::find_if(connections, has_request) - connections.begin();
    const std::string frame = connections.at(at).value().take();
    const auto prefix = std::as_bytes(std::span(frame)).first<kPrefixBytes>();
    return {call, at, parse_prefix(FrameKind::kRequest, prefix).value().call_id};
  }
  Asked ask_for_a_piece() {
    auto& buffer = received.emplace_back(sent.size());
    return await_request(start(to, numbered(1, wire::RESUME_CRITICAL), {{}, buffer}));
  }
  wire::Reply answer(const Asked& asked) {
    const auto frame = make_frame(FrameKind::kReply, asked.id, wire::Reply(), sent);
    connections.at(asked.connection).value().offer(flatten(frame.value()));
    return await(asked.call);
  }

  const std::vector<std::byte> sent = pattern(100);
  std::deque<std::vector<std::byte>> received;
  std::array<std::optional<PlainSocket>, 1 + kMostLanes> connections;
  std::vector<Asked> pieces;
};

TEST_F(Lanes, APieceTakesTheOneWithTheFewestCalls) {
  for (const Asked& piece : pieces) {
    EXPECT_EQ(answer(piece).status(), wire::Reply::OK);
    EXPECT_EQ(ask_for_a_piece().connection, piece.connection);
  }
  EXPECT_EQ(std::ranges::count(received, sent), kMostLanes);
}

TEST_F(Lanes, APingTakesTheOneThatIsStuck) {
  for (const size_t moving : {0, 2}) {
    answer(pieces[moving]);
    ask_for_a_piece();
  }
  wire::Request ping;
  ping.mutable_ping();
  ping.set_priority(wire::RESUME_CRITICAL);
  EXPECT_EQ(await_request(start(to, ping)).connection, pieces[1].connection);
}

TEST_F(Lanes, OneThatBreaksFailsOnlyItsOwnCallsAndIsReplacedWhenNeeded) {
  connections.at(pieces[1].connection).reset();
  EXPECT_EQ(await(pieces[1].call).status(), wire::Reply::UNREACHABLE);
  EXPECT_EQ(answer(pieces[0]).status(), wire::Reply::OK);
  EXPECT_EQ(answer(ask_for_a_piece()).status(), wire::Reply::OK);
  EXPECT_EQ(count("net.dials"), 1 + kMostLanes);
  ask_for_much(wire::RESUME_CRITICAL);
  EXPECT_EQ(count("net.dials"), 2 + kMostLanes);
}

}  // namespace
}  // namespace shardkeep::net
