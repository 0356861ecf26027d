// The C++ half of throughput.py, which does the same things in the same order.
#include <fmt/core.h>

#include <chrono>
#include <vector>

#include "shardkeep/client.h"

using namespace shardkeep;

// A failed call throws when its value is asked for.
int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const uint32_t blocks = std::stoul(argv[2]);
  Client client = *Client::connect({.seeds = argv[1]});
  Session session = *client.create("throughput");
  std::vector<std::byte> data(blocks * kUsualBlockBytes, std::byte{1});
  const auto block = [&](uint32_t index) {
    return std::span(data).subspan(index * kUsualBlockBytes, kUsualBlockBytes);
  };
  const auto measure = [&](const char* name, auto work) {
    const auto began = std::chrono::steady_clock::now();
    work();
    const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
    fmt::print("{} {}\n", name, static_cast<double>(data.size()) / took.count() / 1e6);
  };

  measure("append", [&] {
    for (uint32_t i = 0; i < blocks; ++i) *session.append(block(i));
  });
  measure("extend", [&] { *session.extend(data); });
  measure("read_into", [&] {
    for (uint32_t i = 0; i < blocks; ++i) *session.read_into(i, block(i));
  });
  for (const char* name : {"view", "read"}) {
    measure(name, [&] {
      for (uint32_t i = 0; i < blocks; ++i) *session.read(i);
    });
  }
  *session.truncate(blocks);
  for (const char* name : {"blocks(copy=False)", "blocks()"}) {
    measure(name, [&] {
      BlockStream stream = session.blocks();
      while (*stream.next()) continue;
    });
  }
  *client.remove("throughput");
}
