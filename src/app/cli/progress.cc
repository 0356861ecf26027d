#include "app/cli/progress.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

namespace shardkeep::cli {
namespace {

constexpr Duration kRedrawPeriod = 100ms;
constexpr size_t kBarWidth = 30;

}  // namespace

Progress::Progress(uint64_t total_bytes)
    : total_bytes_(total_bytes),
      started_at_(Time::clock::now()),
      next_draw_at_(isatty(STDERR_FILENO) == 1 ? started_at_ + kRedrawPeriod : Time::max()) {}

Progress::~Progress() {
  if (!drawn_) return;
  draw(Time::clock::now());
  std::fputc('\n', stderr);
}

void Progress::add(uint64_t bytes) {
  done_bytes_ += bytes;
  const Time now = Time::clock::now();
  if (now >= next_draw_at_) draw(now);
}

void Progress::draw(Time now) {
  drawn_ = true;
  next_draw_at_ = now + kRedrawPeriod;
  std::string bar;
  if (total_bytes_ > 0) {
    const uint64_t percent = std::min<uint64_t>(100, 100 * done_bytes_ / total_bytes_);
    bar = fmt::format("[{:<{}}] {:3}%  ", std::string(kBarWidth * percent / 100, '#'), kBarWidth,
                      percent);
  }
  const double seconds = std::chrono::duration<double>(now - started_at_).count();
  const auto rate = static_cast<uint64_t>(static_cast<double>(done_bytes_) / seconds);
  std::fputs(
      fmt::format("\r{}{}  {}/s\x1b[K", bar, format_bytes(done_bytes_), format_bytes(rate)).c_str(),
      stderr);
}

}  // namespace shardkeep::cli
