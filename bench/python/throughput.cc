// The C++ half of throughput.py. For each call named on the input, it prints the rate in MB/s.
#include <chrono>
#include <iostream>
#include <map>
#include <vector>

#include "shardkeep/client.h"

using namespace shardkeep;

// A failed call throws when its value is asked for.
int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const uint32_t blocks = std::stoul(argv[2]);
  Session session = *(*Client::connect({.seeds = argv[1]})).create("c++");
  std::vector<std::byte> data(blocks * kUsualBlockBytes, std::byte{1});
  *session.extend(data);

  const auto block = [&](uint32_t index) {
    return std::span(data).subspan(index * kUsualBlockBytes, kUsualBlockBytes);
  };
  const auto each = [&](auto call) {
    return [&blocks, call] {
      for (uint32_t index = 0; index < blocks; ++index) *call(index);
    };
  };
  const auto stream = [&] {
    BlockStream all = session.blocks();
    while (*all.next()) continue;
  };
  const std::map<std::string, std::function<void()>> calls = {
      {"append", each([&](uint32_t index) { return session.append(block(index)); })},
      {"extend", [&] { *session.extend(data); }},
      {"read", each([&](uint32_t index) { return session.read(index); })},
      {"read_into", each([&](uint32_t index) { return session.read_into(index, block(index)); })},
      {"blocks()", stream},
      {"blocks(copy=False)", stream}};

  for (std::string name; std::cin >> name;) {
    const auto began = std::chrono::steady_clock::now();
    calls.at(name)();
    const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
    *session.truncate(blocks);
    std::cout << static_cast<double>(data.size()) / took.count() / 1e6 << std::endl;
  }
}
