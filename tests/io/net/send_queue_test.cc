#include "io/net/send_queue.h"

#include "io/net/stream.h"
#include "tests/io/net/rig.h"

namespace shardkeep::net {
namespace {

std::string drain(SendQueue& queue) {
  std::string bytes;
  while (!queue.empty()) {
    const size_t before = bytes.size();
    for (const iovec& piece : queue.next_batch()) {
      bytes.append(static_cast<const char*>(piece.iov_base), piece.iov_len);
    }
    queue.advance(bytes.size() - before);
  }
  EXPECT_EQ(queue.bytes(), 0);
  return bytes;
}

TEST(SendQueue, NoClassStarves) {
  SendQueue queue;
  queue.push(wire::RESUME_BULK, {.head = "b"});
  for (int i = 0; i < 100; ++i) queue.push(wire::PACED, {.head = "p"});
  EXPECT_EQ(drain(queue).find('b'), kOvertakingFactor);
}

TEST(SendQueue, AReplyIsStampedAsItLeavesUnlessItHasWaitedForTheNetwork) {
  SendQueue queue;
  const ReplyStamps stamps = reply_stamps(time_of(5), time_of(7));
  Frame frame =
      *make_frame(FrameKind::kReply, 1, wire::Reply(), {}, {stamps.data(), stamps.size()});
  frame.is_stamped = true;
  queue.push(wire::PACED, frame);
  queue.note_full_socket();
  queue.push(wire::PACED, frame);
  queue.next_batch();
  const uint64_t much_later = uint64_t{1} << 60;
  queue.restamp_batch(time_of(much_later));

  const std::string sent = drain(queue);
  wire::Reply reply;
  ASSERT_TRUE(reply.ParseFromString(sent.substr(kPrefixBytes, stamps.size())));
  EXPECT_EQ(reply.sent_ns(), 7);
  ASSERT_TRUE(reply.ParseFromString(sent.substr(frame.size() + kPrefixBytes)));
  EXPECT_EQ(reply.sent_ns(), much_later);
  EXPECT_EQ(reply.request_arrived_ns(), 5);
}

TEST(SendQueue, APriorityOutOfRangeComesLast) {
  SendQueue queue;
  queue.push(wire::Priority(-5), {.head = "a"});
  queue.push(wire::Priority(1000), {.head = "b"});
  queue.push(wire::REPAIR_BULK, {.head = "c"});
  EXPECT_EQ(drain(queue), "cab");
}

TEST(SendQueue, SmallFramesShareOneWrite) {
  SendQueue queue;
  for (int i = 0; i < 30; ++i) queue.push(wire::CONTROL, {.head = "x"});
  EXPECT_EQ(queue.next_batch().size(), 30);
}

TEST(SendQueue, AWithdrawnFrameIsFinishedFromACopyOnlyIfItHasBegun) {
  BufferPool buffers;
  for (size_t sent = 0; sent <= 11; ++sent) {
    std::string payload = "payload";
    SendQueue queue;
    const auto ticket = queue.push(wire::PACED, {"head", std::as_bytes(std::span(payload))});
    queue.push(wire::PACED, {.head = "next"});
    queue.next_batch();
    queue.advance(sent);
    queue.withdraw(ticket, buffers);
    std::ranges::fill(payload, '?');
    EXPECT_EQ(drain(queue), sent == 0 ? "next" : std::string("headpayloadnext").substr(sent));
  }
}

}  // namespace
}  // namespace shardkeep::net
