// The measured half of run.py. Each command is one process, so that every client is cold, and
// prints its figures as JSON.
//   shardkeep-resumebench write BLOCKS SEEDS    creates the session
//   shardkeep-resumebench resume BLOCKS SEEDS   takes it over and reads all of it
//   shardkeep-resumebench serve BLOCKS          bare TCP's senders
//   shardkeep-resumebench pull BLOCKS PORT      bare TCP's receiver
#include <fmt/core.h>
#include <sys/mman.h>

#include <algorithm>
#include <chrono>
#include <ctime>
#include <future>
#include <iostream>
#include <vector>

#include "bare_tcp.h"
#include "content.h"
#include "shardkeep/client.h"

namespace shardkeep::bench {
namespace {

constexpr const char* kSession = "resumed";
constexpr double kCriticalShare = 0.14;  // As in the storm workloads.

template <typename T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

// Touched beforehand, as an application's buffers would be. It lasts until the process ends.
std::span<std::byte> allocate(size_t blocks) {
  const size_t bytes = blocks * kUsualBlockBytes;
  void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::runtime_error("not enough memory: try a smaller session");
  madvise(start, bytes, MADV_HUGEPAGE);
  const std::span memory(static_cast<std::byte*>(start), bytes);
  std::ranges::fill(memory, std::byte{1});
  return memory;
}

std::span<std::byte> block_of(std::span<std::byte> memory, size_t index) {
  return memory.subspan(index * kUsualBlockBytes, kUsualBlockBytes);
}

class Stopwatch {
 public:
  double ms() const {
    return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start_)
        .count();
  }

  // The members of a JSON object, for so many bytes since the start.
  std::string figures(size_t bytes) const {
    const double taken_ms = ms();
    const double cpu_ms = 1e3 * static_cast<double>(std::clock() - cpu_start_) / CLOCKS_PER_SEC;
    return fmt::format(R"("all_ms": {:.1f}, "gbit": {:.1f}, "cores": {:.1f})", taken_ms,
                       static_cast<double>(bytes) * 8e-6 / taken_ms, cpu_ms / taken_ms);
  }

 private:
  std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
  std::clock_t cpu_start_ = std::clock();
};

void write_session(uint32_t blocks, const std::string& seeds) {
  const std::span memory = allocate(blocks);
  load::ContentIds ids(0);
  for (size_t i = 0; i < blocks; ++i) load::fill(ids.next(kUsualBlockBytes), block_of(memory, i));
  Client client = must(Client::connect({.seeds = seeds}));
  const auto critical = static_cast<uint32_t>(blocks * kCriticalShare);
  Session session = must(client.create(kSession, {.critical_first = critical}));

  const Stopwatch watch;
  must(session.extend(memory));
  fmt::print("{{{}}}\n", watch.figures(memory.size()));
}

void drain(BlockStream stream) {
  while (must(stream.next())) continue;
}

// As in the lab, a session is ready once it is fenced, its critical blocks are in memory, and one
// new critical block is acknowledged.
void resume_session(uint32_t blocks, const std::string& seeds) {
  const std::span memory = allocate(blocks);
  const std::span new_block = allocate(1);
  const StreamOptions in_place{
      .place = [memory](const BlockInfo& block) { return block_of(memory, block.index); }};
  std::promise<Result<uint32_t>> appended;

  const Stopwatch watch;
  Session session = must(must(Client::connect({.seeds = seeds})).resume(kSession));
  const double takeover_ms = watch.ms();
  BlockStream critical = session.critical_blocks(in_place);
  session.append_async(new_block, {.critical = true},
                       [&](Result<uint32_t> index) { appended.set_value(std::move(index)); });
  drain(std::move(critical));
  must(appended.get_future().get());
  const double ready_ms = watch.ms();
  drain(session.stream(Blocks::kBulk, in_place));
  const std::string figures = watch.figures(memory.size());

  load::ContentIds ids(0);
  for (size_t i = 0; i < blocks; ++i) {
    if (load::identify(block_of(memory, i)) != ids.next(kUsualBlockBytes)) {
      throw std::runtime_error(fmt::format("block {} is wrong", i));
    }
  }
  must(session.truncate(blocks));
  fmt::print("{{\"takeover_ms\": {:.1f}, \"ready_ms\": {:.1f}, {}}}\n", takeover_ms, ready_ms,
             figures);
}

void pull(uint32_t blocks, uint16_t port) {
  const std::span memory = allocate(blocks);
  const Stopwatch watch;
  pull_bare_tcp(port, memory);
  fmt::print("{{{}}}\n", watch.figures(memory.size()));
}

void run(const std::vector<std::string>& words) {
  const auto is = [&](const char* command, size_t count) {
    return words.size() == count && words[0] == command;
  };
  if (is("write", 3)) return write_session(std::stoul(words[1]), words[2]);
  if (is("resume", 3)) return resume_session(std::stoul(words[1]), words[2]);
  if (is("serve", 2)) return serve_bare_tcp(std::stoul(words[1]) * kUsualBlockBytes);
  if (is("pull", 3)) return pull(std::stoul(words[1]), std::stoul(words[2]));
  throw std::runtime_error("start it through bench/resume/run.py");
}

}  // namespace
}  // namespace shardkeep::bench

int main(int argc, char** argv) {
  try {
    shardkeep::bench::run({argv + 1, argv + argc});
  } catch (const std::exception& failure) {
    std::cerr << argv[0] << ": " << failure.what() << std::endl;
    return EXIT_FAILURE;
  }
}
