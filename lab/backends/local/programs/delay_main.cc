// shardkeep-delay: delay lines for the lab's network, on kernels that have no netem.
//   shardkeep-delay TAP...
// Each tap device gets a thread, which reads the frames that the kernel sends to it and writes
// them back after the line's delay, in order. Frames keep their segmentation offload, so one system
// call moves up to 64 KiB.
//
// It prints a line once the devices exist. Each line on its standard input gives the delays of all
// the taps, in nanoseconds, and is answered with a line. It ends when that input does.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <iostream>
#include <list>
#include <memory>
#include <sstream>
#include <string>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;
using std::chrono::nanoseconds;

// An offloaded packet of 64 KiB, its Ethernet header, and the header that describes the offload.
constexpr size_t kMaxFrameBytes = (64 << 10) + 64;
// Frames are packed into chunks, since most are far smaller than the largest.
constexpr size_t kChunkBytes = 1 << 20;
// 170 ms at 25 Gbit/s. A full line stops reading, and frames wait in the device's own queue.
constexpr size_t kMaxChunks = 512;

[[noreturn]] void fail(const std::string& what) {
  std::perror(("shardkeep-delay: " + what).c_str());
  std::_Exit(1);
}

int open_tap(const std::string& name) {
  const int tap = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (tap < 0) fail("cannot open /dev/net/tun");
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  if (ioctl(tap, TUNSETIFF, &request) != 0 ||
      ioctl(tap, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO_ECN) != 0) {
    fail("cannot make the device " + name);
  }
  return tap;
}

// A cable does not slow down when the hosts are busy, so the lines run ahead of all other threads.
// Threads that are started afterwards inherit both settings.
bool take_real_time_priority() {
  prctl(PR_SET_TIMERSLACK, 1UL);
  const sched_param lowest{.sched_priority = 1};
  return pthread_setschedparam(pthread_self(), SCHED_FIFO, &lowest) == 0;
}

class DelayLine {
 public:
  explicit DelayLine(const std::string& name) : tap_(open_tap(name)) {}

  // For frames that are read from now on. A shorter delay does not let them overtake older ones.
  void set_delay(nanoseconds delay) { delay_ = delay; }

  // Reading comes first, because a frame's delay counts from the moment at which it is read.
  [[noreturn]] void run() {
    for (;;) {
      while (has_room() && read_frame()) continue;
      if (!frames_.empty() && frames_.front().due <= Clock::now()) {
        write_frame();
      } else {
        wait();
      }
    }
  }

 private:
  struct Chunk {
    std::unique_ptr<std::byte[]> bytes = std::make_unique_for_overwrite<std::byte[]>(kChunkBytes);
    size_t filled = 0;
    size_t sent = 0;
  };
  struct Frame {
    Clock::time_point due;
    size_t size;
  };

  bool needs_chunk() const {
    return chunks_.empty() || chunks_.back().filled + kMaxFrameBytes > kChunkBytes;
  }
  bool has_room() const { return !needs_chunk() || chunks_.size() < kMaxChunks; }

  bool read_frame() {
    if (needs_chunk()) {
      if (spare_chunks_.empty()) spare_chunks_.emplace_back();
      chunks_.splice(chunks_.end(), spare_chunks_, spare_chunks_.begin());
    }
    Chunk& chunk = chunks_.back();
    const ssize_t size = read(tap_, chunk.bytes.get() + chunk.filled, kMaxFrameBytes);
    if (size < 0 && errno != EAGAIN) fail("cannot read a frame");
    if (size <= 0) return false;
    chunk.filled += size;
    frames_.push_back({Clock::now() + delay_.load(), static_cast<size_t>(size)});
    return true;
  }

  void write_frame() {
    Chunk& chunk = chunks_.front();
    const size_t size = frames_.front().size;
    if (write(tap_, chunk.bytes.get() + chunk.sent, size) < 0) fail("cannot write a frame");
    frames_.pop_front();
    chunk.sent += size;
    if (chunk.sent == chunk.filled) {
      chunk.sent = chunk.filled = 0;
      spare_chunks_.splice(spare_chunks_.begin(), chunks_, chunks_.begin());
    }
  }

  // Until a frame arrives, or the oldest one is due.
  void wait() {
    pollfd arrival{.fd = has_room() ? tap_ : -1, .events = POLLIN};
    timespec left{};
    if (!frames_.empty()) {
      const int64_t left_ns = nanoseconds(frames_.front().due - Clock::now()).count();
      if (left_ns <= 0) return;
      left = {left_ns / std::nano::den, left_ns % std::nano::den};
    }
    ppoll(&arrival, 1, frames_.empty() ? nullptr : &left, nullptr);
  }

  const int tap_;
  std::atomic<nanoseconds> delay_{};
  std::deque<Frame> frames_;  // Oldest first, as their bytes lie in `chunks_`.
  std::list<Chunk> chunks_;
  std::list<Chunk> spare_chunks_;
};

}  // namespace

int main(int argc, char** argv) {
  const bool is_real_time = take_real_time_priority();
  std::list<DelayLine> lines;
  for (int i = 1; i < argc; ++i) {
    std::thread thread(&DelayLine::run, &lines.emplace_back(argv[i]));
    pthread_setname_np(thread.native_handle(), argv[i]);
    thread.detach();
  }
  std::cout << (is_real_time ? "ready" : "ready, at normal priority") << std::endl;

  for (std::string text; std::getline(std::cin, text);) {
    std::istringstream delays(text);
    for (DelayLine& line : lines) {
      if (int64_t delay_ns = 0; delays >> delay_ns) line.set_delay(nanoseconds(delay_ns));
    }
    std::cout << "set" << std::endl;
  }
  std::_Exit(0);  // The threads still use the lines, which must not be destroyed under them.
}
