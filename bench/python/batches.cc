// The C++ half of vllm_tier.py. For each line of input, "batch" or "stream", it writes a new
// session of critical blocks in that way, reads it back, and prints both rates in MB/s.
#include <chrono>
#include <iostream>
#include <vector>

#include "shardkeep/client.h"

using namespace shardkeep;

// A failed call throws when its value is asked for.
int main(int argc, char** argv) {
  if (argc != 3) return 2;
  Client client = *Client::connect({.seeds = argv[1]});
  const uint32_t blocks = std::stoul(argv[2]);
  std::vector<std::byte> data(blocks * kUsualBlockBytes, std::byte{1});
  std::vector<BlockToAppend> to_append;
  std::vector<BlockToRead> to_read;
  for (uint32_t index = 0; index < blocks; ++index) {
    const auto block = std::span(data).subspan(index * kUsualBlockBytes, kUsualBlockBytes);
    to_append.push_back({.data = block, .critical = true});
    to_read.push_back({index, block});
  }
  const auto rate_of = [&](auto work) {
    const auto began = std::chrono::steady_clock::now();
    work();
    const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
    return static_cast<double>(data.size()) / took.count() / 1e6;
  };

  for (std::string way; std::cin >> way;) {
    const double written = rate_of([&] {
      Session writer = *client.create("c++");
      way == "batch" ? *writer.append_batch(to_append).back()
                     : *writer.extend(data, {.critical = true});
    });
    Session reader = *client.resume("c++");
    const double read = rate_of([&] {
      if (way == "batch") {
        for (const auto& result : reader.read_batch(to_read)) *result;
        return;
      }
      const auto place = [&](const BlockInfo& info) { return to_read[info.index].into; };
      for (BlockStream all = reader.blocks({.place = place}); *all.next();) continue;
    });
    *client.remove("c++");
    std::cout << written << ' ' << read << std::endl;
  }
}
