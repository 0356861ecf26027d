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
