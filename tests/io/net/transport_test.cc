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

TEST_F(Calls, APayloadLandsInAnyNumberOfBuffersAndIsShownInOrder) {
  for (const size_t unit : {size_t{1}, size_t{100}, size_t{3001}}) {
    std::vector<std::vector<std::byte>> parts;
    for (size_t i = 0; i < 2 * kBuffersPerRead + 3; ++i) parts.emplace_back((1 + i % 7) * unit);
    const std::vector<ByteSpan> spans(parts.begin(), parts.end());
    std::vector<std::byte> shown;
    CallBuffers buffers{.receive_buffer = spans[0], .on_received = [&](ByteView part) {
                          shown.insert(shown.end(), part.begin(), part.end());
                        }};
    buffers.further_buffers = std::span(spans).subspan(1);
    const auto sent = pattern(buffers.receive_bytes(), unit);
    buffers.payload = sent;
    ASSERT_EQ(ask(numbered(1), buffers).status(), wire::Reply::OK);
    std::vector<std::byte> landed;
    for (const auto& part : parts) landed.insert(landed.end(), part.begin(), part.end());
    EXPECT_TRUE(landed == sent) << unit;
    ASSERT_LE(shown.size(), sent.size());
    EXPECT_TRUE(std::ranges::equal(shown, std::span(sent).first(shown.size()))) << unit;
  }
}

TEST_F(Calls, AHeaderMayBeLongerThanTheReadAhead) {
  wire::Request request;
  request.mutable_lookup()->set_session(std::string(kMiB, 'x'));
  EXPECT_TRUE(ask(request).detail() == request.lookup().session());
  EXPECT_EQ(ask(numbered(7)).free_bytes(), 7);
}

TEST_F(Calls, EachGetsItsOwnReplyWhileOthersAreCancelledAtRandom) {
  expect_exact_echoes_amid_cancellations(address);
  EXPECT_LE(count("net.dials"), kTrafficClasses) << "a cancellation has cost a connection";
}

TEST_F(Calls, ThoseOfAllClassesButRepairShareOneConnectionWhileTheyAreShortOrRare) {
  const auto sent = pattern(kLongRunBytes / 2);
  std::vector<std::byte> echoed(sent.size());
  for (int round = 0; round < 3; ++round) {
    for (const auto priority : {wire::WRITE, wire::PACED, wire::RESUME_CRITICAL, wire::RESUME_BULK})
      ask(numbered(1, priority), {sent, echoed});
    run_for(2 * kPauseThatEndsARun);
  }
  EXPECT_EQ(count("net.dials"), 1);
  ask(numbered(1, wire::REPAIR_BULK));
  EXPECT_EQ(count("net.dials"), 2);
}

TEST_F(Calls, LongTrafficMovesToAConnectionOfItsOwnWhereItHoldsUpNoVote) {
  const PlainSocket server;
  const Address to = at_port(server.listen_anywhere(8));
  const auto piece = pattern(kLongRunBytes / 2);
  const Time began = now();
  for (int i = 0; i < 3; ++i) start(to, numbered(1, wire::WRITE), {piece, {}});
  // Many bytes in a short time are not long traffic. On a busy machine the time may not be short.
  EXPECT_TRUE(count("net.dials") == 1 || now() - began > kLongRunTime);
  run_for(2 * kLongRunTime);
  start(to, numbered(1, wire::WRITE));
  EXPECT_EQ(count("net.dials"), 2);
  run_until([&] { return server.readable(); });
  const PlainSocket first(server.take_caller());
  run_until([&] { return server.readable(); });
  const PlainSocket second(server.take_caller());

  // Nobody reads the second connection, so these would block a vote that came behind them.
  for (int i = 0; i < 100; ++i) start(to, numbered(1, wire::WRITE), {piece, {}});
  wire::Request vote;
  vote.mutable_lookup()->set_session("a vote");
  start(to, vote);
  std::string received;
  run_until([&] { return (received += first.take()).find("a vote") != std::string::npos; });
  run_for(50ms);
  EXPECT_LT(received.size() + first.take().size(), 4 * piece.size());
  EXPECT_TRUE(second.readable());
  EXPECT_EQ(count("net.dials"), 2);
  calls.clear();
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

// A listener that leaves every SYN unanswered, because its queue is full, until it is revived.
struct SilentHost {
  SilentHost() {
    const uint16_t port = server.listen_anywhere(0);
    filler.connect_to(port);
    address = at_port(port);
  }
  void revive() { const PlainSocket from_filler(server.take_caller()); }

  PlainSocket server;
  PlainSocket filler;
  Address address;
};

TEST_F(Calls, ASilentHostGetsOneDialHoweverOftenItIsCalledAndEveryCallEnds) {
  const SilentHost host;
  for (int i = 0; i < 10; ++i) {
    start(host.address, numbered(i));
    run_for(100ms);
  }
  for (Call& call : calls) EXPECT_EQ(await(call).status(), wire::Reply::UNREACHABLE);
  EXPECT_EQ(count("net.dials"), 1);
}

TEST_F(Calls, SilentHostsDoNotDelayTheDialToALiveOneAndAreAllReachedOnceTheyAnswer) {
  std::list<SilentHost> hosts(96);
  for (const SilentHost& host : hosts) start(host.address, numbered(1));
  EXPECT_EQ(ask(numbered(2)).status(), wire::Reply::OK);
  EXPECT_FALSE(calls.front().reply);

  for (SilentHost& host : hosts) host.revive();
  for (SilentHost& host : hosts) run_until([&] { return host.server.readable(); });
  EXPECT_EQ(count("net.dials"), hosts.size() + 1);
}

TEST_F(Calls, APeerThatKeepsRefusingIsDialledAtALimitedRateAndReachedWhenItReturns) {
  PlainSocket port;
  const Address refusing = at_port(port.bind_anywhere());
  const auto is_refused = [&] {
    return await(start(refusing, numbered(1))).status() == wire::Reply::UNREACHABLE;
  };
  ASSERT_TRUE(is_refused());
  run_for(kRedialPauseOneIn * kLongestRedialPause);
  const Time began = now();
  for (int i = 0; i < 4; ++i) ASSERT_TRUE(is_refused());
  EXPECT_LE(count("net.dials") - 1, (now() - began) / kLongestRedialPause);

  EXPECT_EQ(ask(numbered(2)).status(), wire::Reply::OK);
  port.listen(1);
  start(refusing, numbered(3));
  run_until([&] { return port.readable(); });
}

TEST_F(Calls, APortInUseIsReported) {
  EXPECT_THAT(loop.listen(address, echo).error().message, HasSubstr("in use"));
}

}  // namespace
}  // namespace shardkeep::net
