// The measured half of run.py. Each command is one process, which prints the seconds that the
// measured part took on the wall clock and on the CPU, and the replies that it received.
//   shardkeep-smallbench write|resume|read|turns BLOCKS BLOCK_BYTES SEEDS
#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <ctime>
#include <vector>

#include "bench/bench.h"
#include "shardkeep/client.h"

namespace shardkeep::bench {
namespace {

template <typename Work>
void measure(const Client& client, Work work) {
  const uint64_t replies_before = client.counters()["net.frames_received"];
  const auto start = std::chrono::steady_clock::now();
  const std::clock_t cpu_start = std::clock();
  work();
  const std::chrono::duration<double> taken = std::chrono::steady_clock::now() - start;
  fmt::print("{} {} {}\n", taken.count(),
             static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC,
             client.counters()["net.frames_received"] - replies_before);
}

void run(const std::vector<std::string>& words) {
  if (words.size() != 4) throw std::runtime_error("start it through bench/small/run.py");
  const size_t blocks = std::stoul(words[1]);
  const size_t block_bytes = std::stoul(words[2]);
  const std::string name = "small";
  Client client = must(Client::connect({.seeds = words[3]}));
  if (words[0] == "write") {
    const std::vector<std::byte> data(blocks * block_bytes, std::byte{1});
    Session session = must(client.create(name));
    return measure(client, [&] { must(session.extend(data, {}, block_bytes)); });
  }
  if (words[0] == "resume") return measure(client, [&] { must(client.resume(name)); });
  if (words[0] == "read") {
    BlockStream stream = must(client.resume(name)).blocks();
    measure(client, [&] {
      while (must(stream.next())) continue;
    });
  } else {
    const std::vector<std::byte> data(block_bytes, std::byte{1});
    must(client.create(name));
    measure(client, [&] {
      for (size_t turn = 0; turn < blocks; ++turn) must(must(client.resume(name)).append(data));
    });
  }
  must(client.remove(name));
}

}  // namespace
}  // namespace shardkeep::bench

int main(int argc, char** argv) {
  return shardkeep::bench::run_main(argc, argv, shardkeep::bench::run);
}
