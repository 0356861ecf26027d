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

TEST(Window, ItsPiecesGrowWithItOnlyIfTheLinkHasShownThatRate) {
  const auto piece_after_two_steps = [](Duration path) {
    Window window(Window::Rank::kStream);
    for (int i = 0; i < 2; ++i) {
      Window::Sample sample = sample_of(16 * kKiB, window.bytes(), path + 1ms, 20us);
      sample.path_round_trip = path;
      window.adjust(sample);
    }
    EXPECT_EQ(window.bytes(), 2 * kMiB);
    return window.next_piece_bytes(4 * kMiB);
  };
  EXPECT_EQ(piece_after_two_steps(50us), 512 * kKiB);
  EXPECT_EQ(piece_after_two_steps(1ms), 128 * kKiB);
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

Window::Sample far_sample(const Window& window, Duration queueing) {
  Window::Sample sample = sample_of(32 * kKiB, window.bytes(), 36ms + queueing, queueing);
  sample.path_round_trip = 36ms;
  return sample;
}

TEST(Window, OnlyALongPathEnlargesAStreamsFirstWindow) {
  Window window(Window::Rank::kStream);
  const size_t first = window.bytes();
  window.expect_path(1ms);
  EXPECT_EQ(window.bytes(), first);
  window.expect_path(10s);
  EXPECT_EQ(window.bytes(), 512 * kKiB);
}

TEST(Window, WaitsOfWholeRoundTripsDoNotEndTheOpening) {
  Window window(Window::Rank::kStream);
  window.expect_path(36ms);
  for (int i = 0; i < 20; ++i) window.adjust(far_sample(window, 72ms));
  EXPECT_EQ(window.bytes(), 512 * kKiB);
  window.adjust(far_sample(window, 0ms));
  EXPECT_GT(window.bytes(), 2 * kMiB);
}

// The first window alone is up to several times what the path holds.
TEST(Window, ARealQueueOfWholeRoundTripsDrains) {
  for (const double bytes_per_s : {3.6e6, 4.8e6, 7.2e6, 20e6, 60e6}) {
    Window window(Window::Rank::kStream);
    window.expect_path(36ms);
    const auto queueing = [&] {
      const std::chrono::duration<double> sending(static_cast<double>(window.bytes()) /
                                                  bytes_per_s);
      return std::max<Duration>(0s, duration_cast<Duration>(sending) - 36ms);
    };
    for (int i = 0; i < 1024; ++i) window.adjust(far_sample(window, queueing()));
    EXPECT_LT(queueing(), 18ms) << bytes_per_s;
  }
}

TEST(Window, ANearHoldersWaitDoesNotEndTheOpeningOnALongPath) {
  Window window(Window::Rank::kStream);
  window.expect_path(36ms);
  for (int i = 0; i < 8; ++i) window.adjust(sample_of(32 * kKiB, window.bytes(), 4ms, 3ms));
  EXPECT_GT(window.bytes(), 2 * kMiB);
}

}  // namespace
}  // namespace shardkeep
