// What single pieces do to the window of a stream.
#include "core/flow/window.h"

#include <gtest/gtest.h>

namespace shardkeep {
namespace {

Window::Sample sample_of(size_t bytes, size_t window_bytes, Duration round_trip,
                         Duration queueing) {
  return {.bytes = bytes,
          .round_trip = round_trip,
          .queueing = queueing,
          .window_bytes = window_bytes,
          .arrived_meanwhile_bytes = window_bytes,
          .was_window_used = true,
          .rank = Window::Rank::kStream};
}

TEST(Window, OneLatePieceDoesNotEndTheOpening) {
  Window window(Window::Rank::kStream);
  const size_t first = window.bytes();
  window.adjust(sample_of(first / 2, first, 3ms, 2ms));
  for (int i = 0; i < 6; ++i) window.adjust(sample_of(first / 2, window.bytes(), 1ms, 20us));
  EXPECT_GT(window.bytes(), 4 * kMiB);
}

// Each piece takes 0.3 ms to leave its holder, and the link has room.
TEST(Window, APiecesOwnTimeInItsHolderDoesNotKeepAFastLinkFromFilling) {
  Window window(Window::Rank::kStream);
  for (int i = 0; i < 10; ++i) window.adjust(sample_of(16 * kKiB, window.bytes(), 3ms, 2500us));
  for (int i = 0; i < 500; ++i) window.adjust(sample_of(256 * kKiB, window.bytes(), 900us, 300us));
  EXPECT_GT(window.bytes(), 3 * kMiB);
}

// The pieces of a row keep their size while the window shrinks.
TEST(Window, ABurstOfOthersTrafficDoesNotStopAStreamWithLargePieces) {
  Window window(Window::Rank::kStream);
  for (int i = 0; i < 100; ++i) window.adjust(sample_of(180 * kKiB, 512 * kKiB, 2ms, 1100us));
  for (int i = 0; i < 3; ++i) {
    const Window::Sample behind_a_read = sample_of(180 * kKiB, 512 * kKiB, 7ms, 6500us);
    window.adjust(behind_a_read);
    EXPECT_LT(window.pause_after(behind_a_read), 15ms);
  }
  EXPECT_LT(window.pause_after(sample_of(180 * kKiB, window.bytes(), 2ms, 700us)), 2ms);
}

}  // namespace
}  // namespace shardkeep
