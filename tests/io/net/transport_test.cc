#include <gmock/gmock.h>

#include <list>

#include "io/net/limits.h"
#include "tests/io/net/rig.h"

namespace shardkeep::net {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Calls = Rig;

TEST_F(Calls, PayloadsOfEverySizeComeBackExactly) {
  for (const size_t size : {size_t{0}, size_t{1}, kReadAheadBytes - 30, kReadAheadBytes,
                            256 * kKiB + 1, kMaxPayloadBytes}) {
    const auto sent = pattern(size, size);
    std::vector<std::byte> receive_buffer(size);
    EXPECT_EQ(ask(numbered(1), {sent, receive_buffer}).status(), wire::Reply::OK);
    EXPECT_TRUE(receive_buffer == sent) << size;
  }
  EXPECT_EQ(count("net.dials"), 1);
  EXPECT_GT(count("net.bytes_sent"), 2 * kMaxPayloadBytes);
  EXPECT_EQ(count("net.bytes_sent"), count("net.bytes_received"));
}

TEST_F(Calls, AHeaderMayBeLongerThanTheReadAhead) {
  wire::Request request;
  request.mutable_lookup()->set_session(std::string(kMiB, 'x'));
  EXPECT_TRUE(ask(request).detail() == request.lookup().session());
  EXPECT_EQ(ask(numbered(7)).free_bytes(), 7);
}

TEST_F(Calls, EachGetsItsOwnReplyWhileOthersAreCancelledAtRandom) {
  expect_exact_echoes_amid_cancellations(address);
  EXPECT_EQ(count("net.dials"), kTrafficClasses);
}

TEST_F(Calls, TheMoreUrgentOfOneClassLeaveFirst) {
  start(address, numbered(3, wire::MAINTENANCE));
  start(address, numbered(2, wire::REPAIR_BULK));
  start(address, numbered(1, wire::REPAIR_NO_MARGIN));
  await(calls.front());
  EXPECT_THAT(echo.seen, ElementsAre(1, 2, 3));
}

TEST_F(Calls, OneThatIsCancelledBeforeItLeavesNeverArrives) {
  start(address, numbered(1)).pending.reset();
  ask(numbered(2));
  EXPECT_THAT(echo.seen, ElementsAre(2));
  EXPECT_FALSE(calls.front().reply);
}

TEST_F(Calls, CancellingAHalfReceivedReplyLeavesTheReceiveBufferAlone) {
  const auto sent = pattern(kMaxPayloadBytes);
  std::vector<std::byte> receive_buffer(sent.size());
  Call& call = start(address, numbered(1), {sent, receive_buffer});
  run_until([&] { return receive_buffer[0] == sent[0] && receive_buffer[1] == sent[1]; });
  ASSERT_FALSE(call.reply);
  call.pending.reset();
  const auto at_cancellation = receive_buffer;
  std::vector<std::byte> small(100);
  EXPECT_EQ(ask(numbered(2), {pattern(100), small}).free_bytes(), 2);  // On the same connection.
  EXPECT_TRUE(receive_buffer == at_cancellation);
}

TEST_F(Calls, AReplyOfTheWrongSizeIsInvalidAndLandsNowhere) {
  const auto sent = pattern(100);
  std::vector<std::byte> receive_buffer(99);
  EXPECT_EQ(ask(numbered(1), {sent, receive_buffer}).status(), wire::Reply::INVALID);
  EXPECT_EQ(receive_buffer, std::vector<std::byte>(99));
  receive_buffer.resize(100);
  EXPECT_EQ(ask(numbered(2), {sent, receive_buffer}).status(), wire::Reply::OK);
}

TEST_F(Calls, APayloadWithNowhereToLandIsSkipped) {
  echo.has_room = false;
  EXPECT_EQ(ask(numbered(1), {pattern(kMiB), {}}).status(), wire::Reply::OK);
  EXPECT_EQ(ask(numbered(2), {pattern(1), {}}).free_bytes(), 2);
}

TEST_F(Calls, AnOversizedRequestIsRefusedByItsSender) {
  const std::vector<std::byte> huge(kMaxPayloadBytes + 1);
  EXPECT_EQ(ask(numbered(1), {huge, {}}).status(), wire::Reply::INVALID);
  EXPECT_TRUE(echo.seen.empty());
}

TEST_F(Calls, ALostServerFailsThemAndIsDialledAgain) {
  echo.holds = true;
  Call& open = start(address, numbered(1));
  run_until([&] { return !echo.held.empty(); });
  listening.reset();
  EXPECT_EQ(await(open).status(), wire::Reply::UNREACHABLE);
  echo.held.front()({}, {});  // The caller has gone, so this does nothing.
  EXPECT_THAT(ask(numbered(2)).detail(), HasSubstr("refused"));

  echo.holds = false;
  listening = *loop.listen(address, echo);
  EXPECT_EQ(ask(numbered(3)).status(), wire::Reply::OK);
}

TEST_F(Calls, HostNamesAreLookedUp) {
  const Address named = "localhost:" + std::to_string(listening->port());
  EXPECT_EQ(await(start(named, numbered(1))).status(), wire::Reply::OK);
}

TEST_F(Calls, ABadAddressIsUnreachableButNotBeforeTheCallReturns) {
  Call& call = start("no port", numbered(1));
  EXPECT_FALSE(call.reply);
  EXPECT_EQ(await(call).status(), wire::Reply::UNREACHABLE);
}

// The kernel drops a SYN that finds the queue of its listener full.
TEST_F(Calls, ALostSynIsFollowedByFreshAttemptsAndThenGivenUp) {
  PlainSocket server;
  PlainSocket filler;
  const uint16_t port = server.listen_anywhere(0);
  filler.connect_to(port);
  EXPECT_THAT(await(start(at_port(port), numbered(1))).detail(), HasSubstr("no answer"));

  const uint64_t redials = count("net.redials");
  start(at_port(port), numbered(2));
  run_until([&] { return count("net.redials") > redials; });
  const PlainSocket from_filler(server.take_caller());
  run_until([&] { return count("net.bytes_sent") > 0; });
}

TEST_F(Calls, AHostThatStaysSilentCostsTwoSocketsForEachDial) {
  PlainSocket server;
  PlainSocket filler;
  const uint16_t port = server.listen_anywhere(0);
  filler.connect_to(port);
  await(start(at_port(port), numbered(1)));
  const uint64_t redials = count("net.redials");
  EXPECT_LE(redials, 4);
  await(start(at_port(port), numbered(2)));
  EXPECT_LE(count("net.redials") - redials, 1);
}

// Listeners that leave every SYN unanswered, until one is revived.
struct CallsToSilentPeers : Calls {
  static constexpr size_t kPeers = 3 * kMaxDoubtfulDials;
  struct Peer {
    PlainSocket server;
    PlainSocket filler;
    Address address;
  };

  std::list<Peer>& add_peers() {
    auto& peers = groups.emplace_back(kPeers);
    for (Peer& peer : peers) {
      const uint16_t port = peer.server.listen_anywhere(0);
      peer.filler.connect_to(port);
      peer.address = at_port(port);
    }
    return peers;
  }
  std::vector<Call*> call_all(const std::list<Peer>& peers) {
    std::vector<Call*> started;
    for (const Peer& peer : peers) started.push_back(&start(peer.address, numbered(1)));
    return started;
  }
  void expect_unreachable(const std::vector<Call*>& started) {
    for (Call* call : started) EXPECT_EQ(await(*call).status(), wire::Reply::UNREACHABLE);
  }

  std::list<std::list<Peer>> groups;
};

TEST_F(CallsToSilentPeers, AProcessThatIsCutOffDialsFewOfThemAndEveryCallStillEnds) {
  const auto& known = add_peers();
  expect_unreachable(call_all(known));
  ASSERT_EQ(count("net.dials"), kPeers);

  const auto again = call_all(known);
  const auto to_new_peers = call_all(add_peers());
  EXPECT_EQ(count("net.dials"), kPeers + 2 * kMaxDoubtfulDials);
  expect_unreachable(again);
  expect_unreachable(to_new_peers);
  EXPECT_LE(count("net.dials"), kPeers + 4 * kMaxDoubtfulDials);
}

TEST_F(CallsToSilentPeers, DoNotDelayTheDialToALivePeer) {
  const auto& dead = add_peers();
  expect_unreachable(call_all(dead));
  call_all(dead);
  const uint64_t dials = count("net.dials");
  Call& call = start(address, numbered(2));
  EXPECT_EQ(count("net.dials"), dials + 1);
  EXPECT_EQ(await(call).status(), wire::Reply::OK);
}

TEST_F(CallsToSilentPeers, ThatStayDeadDoNotMakeAProcessDoubtItsOwnLink) {
  const auto& dead = add_peers();
  expect_unreachable(call_all(dead));
  std::list<PlainSocket> live(kMaxDoubtfulDials + 1);
  for (PlainSocket& server : live) {
    const uint64_t sent_bytes = count("net.bytes_sent");
    start(at_port(server.listen_anywhere(1)), numbered(1));
    run_until([&] { return count("net.bytes_sent") > sent_bytes; });
  }
  expect_unreachable(call_all(dead));

  call_all(add_peers());
  const uint64_t dials = count("net.dials");
  Call& call = start(address, numbered(2));
  EXPECT_EQ(count("net.dials"), dials + 1);
  EXPECT_EQ(await(call).status(), wire::Reply::OK);
}

TEST_F(CallsToSilentPeers, AllAreReachedOnceTheyAnswerAgain) {
  auto& peers = add_peers();
  expect_unreachable(call_all(peers));
  for (Peer& peer : peers) const PlainSocket from_filler(peer.server.take_caller());
  call_all(peers);
  run_until([&] { return count("net.dials") + count("net.dials_skipped") == 2 * kPeers; });
  EXPECT_EQ(count("net.dials_skipped"), 0);
}

// Closed ports, each of which has refused one call.
struct CallsToRefusingPeers : Calls {
  static constexpr int kMany = 2 * kManyRefusingPeers;

  void add_peers(int number) {
    for (int i = 0; i < number; ++i) {
      addresses.push_back(at_port(ports.emplace_back().bind_anywhere()));
    }
    expect_all_unreachable();
  }
  void expect_all_unreachable() {
    calls.clear();
    for (const Address& to : addresses) start(to, numbered(1));
    for (Call& call : calls) EXPECT_EQ(await(call).status(), wire::Reply::UNREACHABLE);
  }
  bool is_dialled(const Address& to) {
    const uint64_t dials = count("net.dials");
    start(to, numbered(1));
    return count("net.dials") > dials;
  }

  std::deque<PlainSocket> ports;
  std::vector<Address> addresses;
};

TEST_F(CallsToRefusingPeers, AreDialledAtALimitedRateHoweverOftenTheyAreCalled) {
  const Time began = now();
  add_peers(kMany);
  ASSERT_EQ(count("net.dials"), kMany);
  for (int round = 0; round < 20; ++round) expect_all_unreachable();
  EXPECT_LE(count("net.dials") - kMany, 2 * ((now() - began) / kRefusedDialSpacing + 1));
}

TEST_F(CallsToRefusingPeers, AFewRacksOfThemAreDialledEveryTime) {
  add_peers(kManyRefusingPeers);
  expect_all_unreachable();
  EXPECT_EQ(count("net.dials"), 2 * kManyRefusingPeers);
}

TEST_F(CallsToRefusingPeers, DoNotDelayTheDialToALivePeer) {
  add_peers(kMany);
  for (const Address& to : addresses) start(to, numbered(1));
  EXPECT_EQ(ask(numbered(2)).status(), wire::Reply::OK);
}

TEST_F(CallsToRefusingPeers, OneThatIsCalledLastEveryTimeStillGetsItsTurn) {
  add_peers(kMany);
  run_for(kMany * kRefusedDialSpacing);
  for (const Address& to : addresses) EXPECT_TRUE(is_dialled(to));
}

TEST_F(CallsToRefusingPeers, TheFirstThatReturnsIsReachedAtOnceAndEndsTheLimit) {
  add_peers(kMany);
  ports.back().listen(1);
  ASSERT_TRUE(is_dialled(addresses.back()));
  addresses.pop_back();
  run_until([&] { return count("net.bytes_sent") > 0; });
  for (const Address& to : addresses) EXPECT_TRUE(is_dialled(to));
}

TEST_F(Calls, APortInUseIsReported) {
  EXPECT_THAT(loop.listen(address, echo).error().message, HasSubstr("in use"));
}

}  // namespace
}  // namespace shardkeep::net
