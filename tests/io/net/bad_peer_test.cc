#include "io/net/limits.h"
#include "tests/io/net/rig.h"

namespace shardkeep::net {
namespace {

using BadPeer = Rig;

std::string request_bytes(ByteView payload = {}) {
  return flatten(*make_frame(FrameKind::kRequest, 1, numbered(1), payload));
}

TEST_F(BadPeer, AMalformedFrameClosesOnlyItsOwnConnection) {
  ask(numbered(0));
  // The magic, the version, the kind, the two sizes, and the header itself.
  for (const size_t spoilt :
       {size_t{0}, size_t{2}, size_t{3}, size_t{7}, size_t{11}, kPrefixBytes}) {
    std::string bytes = request_bytes();
    bytes[spoilt] = 0x7f;
    PlainSocket peer;
    peer.connect_to(listening->port());
    peer.offer(bytes);
    run_until([&] { return peer.was_closed(); });
  }
  EXPECT_EQ(count("net.malformed_frames"), 6);
  EXPECT_EQ(echo.seen.size(), 1);
  EXPECT_EQ(ask(numbered(0)).status(), wire::Reply::OK);
  EXPECT_EQ(count("net.dials"), 1);
}

TEST_F(BadPeer, AFrameMayArriveByteByByte) {
  PlainSocket peer;
  peer.connect_to(listening->port());
  for (const char byte : request_bytes(pattern(10))) {
    EXPECT_TRUE(echo.seen.empty());
    const uint64_t before = count("net.bytes_received");
    peer.offer({&byte, 1});
    run_until([&] { return count("net.bytes_received") > before; });
  }
  EXPECT_EQ(echo.seen.size(), 1);
}

TEST_F(BadPeer, OneThatNeverReadsIsNoLongerListenedTo) {
  PlainSocket peer;
  peer.connect_to(listening->port());
  const std::string frame = request_bytes(pattern(kMiB));
  size_t sent = 0;
  for (Time progress = now(); now() - progress < 300ms; run_one()) {
    const size_t taken = peer.offer(std::string_view(frame).substr(sent % frame.size()));
    if (taken > 0) progress = now();
    sent += taken;
    ASSERT_LT(echo.seen.size() * kMiB, 2 * kMaxQueuedReplyBytes);
  }
  EXPECT_EQ(ask(numbered(2)).free_bytes(), 2);
}

TEST_F(BadPeer, UnansweredRequestsAreBoundedAndReadingGoesOnWhenTheyAreDropped) {
  echo.holds = true;
  for (uint32_t i = 0; i < kMaxOwedReplies + 10; ++i) start(address, numbered(i));
  run_until([&] { return echo.seen.size() >= kMaxOwedReplies; });
  run_for(50ms);
  EXPECT_EQ(echo.seen.size(), kMaxOwedReplies);
  echo.holds = false;
  echo.held.clear();
  EXPECT_EQ(await(calls.back()).status(), wire::Reply::OK);
}

// Such a part could be stored, but not be parsed again at a greater depth in another message.
TEST_F(BadPeer, ARequestThatCanBeNestedWithoutLimitIsInvalidAndItsConnectionGoesOn) {
  wire::Request with_group;
  with_group.mutable_accept()->mutable_mark()->MergeFromString("\x7b\x7c");
  wire::Request with_mark_in_mark;
  wire::Mark& mark = *with_mark_in_mark.mutable_seal()->mutable_roll()->mutable_final_mark();
  mark.mutable_successor()->mutable_extent()->mutable_mark();
  const auto payload = pattern(100);
  for (const wire::Request& request : {with_group, with_mark_in_mark}) {
    EXPECT_EQ(ask(request, {.payload = payload}).status(), wire::Reply::INVALID);
  }
  EXPECT_TRUE(echo.seen.empty());
  EXPECT_EQ(ask(numbered(2)).free_bytes(), 2);
  EXPECT_EQ(count("net.dials"), 1);
}

// A manifest with this many empty fields that no release knows, of two bytes each.
wire::Request with_fields(size_t count) {
  std::string fields;
  for (size_t i = 0; i < count; ++i) fields += std::string("\x7a\0", 2);
  wire::Request request;
  request.mutable_manifest_changed()->mutable_manifest()->MergeFromString(fields);
  return request;
}

TEST_F(BadPeer, TheLargestManifestIsTakenButNotMillionsOfFields) {
  EXPECT_EQ(ask(with_fields(kMiB / 2)).status(), wire::Reply::OK);
  EXPECT_EQ(ask(with_fields(2'000'000)).status(), wire::Reply::INVALID);
}

TEST_F(BadPeer, TheHeapOfUnansweredRequestsIsBoundedAndReadingGoesOnWhenTheyAreDropped) {
  echo.holds = true;
  const wire::Request large = with_fields(100'000);
  for (int i = 0; i < 20; ++i) start(address, large);
  run_until([&] { return echo.seen.size() >= 5; });
  run_for(200ms);
  EXPECT_EQ(echo.seen.size(), 5);
  echo.holds = false;
  echo.held.clear();
  EXPECT_EQ(await(calls.back()).status(), wire::Reply::OK);
}

TEST_F(BadPeer, AHostThatAcknowledgesNothingIsGivenUpAndDialledAfresh) {
  PlainSocket server;
  const Address silent = at_port(server.listen_anywhere(8));
  start(silent, numbered(1));
  run_until([&] { return count("net.bytes_sent") > 0; });
  const PlainSocket peer(server.take_caller());
  peer.fall_silent();

  EXPECT_EQ(await(start(silent, numbered(2))).status(), wire::Reply::UNREACHABLE);
  EXPECT_EQ(await(calls.front()).status(), wire::Reply::UNREACHABLE);
  start(silent, numbered(3));
  run_until([&] { return server.readable(); });
}

TEST_F(BadPeer, AServerOfAnotherProtocolIsUnreachable) {
  PlainSocket server;
  Call& call = start(at_port(server.listen_anywhere(8)), numbered(1));
  run_until([&] { return server.readable(); });
  const PlainSocket peer(server.take_caller());
  peer.offer("HTTP/1.1 400 Bad Request\r\n\r\n");
  EXPECT_EQ(await(call).status(), wire::Reply::UNREACHABLE);
  EXPECT_EQ(count("net.malformed_frames"), 1);
}

}  // namespace
}  // namespace shardkeep::net
