// shardkeep-stream: how fast one client reads one large session, and on how many cores. It writes
// the session, then has fresh clients resume it and read all of it, and prints a JSON line for
// each.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <ctime>
#include <iostream>
#include <vector>

#include "content.h"
#include "shardkeep/client.h"

namespace shardkeep::load {
namespace {

constexpr size_t kBlocksPerCall = 16;
const std::string kSession = "stream";

template <typename T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

std::vector<ContentId> write_session(const std::string& seeds, size_t bytes) {
  Session session = must(must(Client::connect({.seeds = seeds})).create(kSession));
  ContentIds ids(0);
  std::vector<ContentId> contents;
  std::vector<std::byte> buffer(kBlocksPerCall * kUsualBlockBytes);
  while (contents.size() * kUsualBlockBytes < bytes) {
    for (size_t at = 0; at < buffer.size(); at += kUsualBlockBytes) {
      contents.push_back(ids.next(kUsualBlockBytes));
      fill(contents.back(), std::span(buffer).subspan(at, kUsualBlockBytes));
    }
    must(session.extend(buffer));
  }
  return contents;
}

// The time and the CPU include connecting, resuming, and our own check of every byte.
void read_session(const std::string& seeds, const std::vector<ContentId>& contents) {
  const auto began = std::chrono::steady_clock::now();
  const std::clock_t cpu_before = std::clock();
  BlockStream stream = must(must(Client::connect({.seeds = seeds})).resume(kSession)).blocks();
  for (const ContentId expected : contents) {
    const std::optional<Block> block = must(stream.next());
    if (!block || identify(block->data) != expected) throw std::runtime_error("a wrong block");
  }
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
  fmt::print("{{\"bytes\": {}, \"seconds\": {}, \"cpu_s\": {}}}\n",
             contents.size() * kUsualBlockBytes, took.count(),
             static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace shardkeep::load

int main(int argc, char** argv) {
  std::string seeds;
  size_t bytes = size_t{8} << 30;
  int reads = 3;
  CLI::App app("Measures how fast one client reads one large session.");
  app.add_option("--seeds", seeds, "Nodes of a cluster that has no session named 'stream'");
  app.add_option("--size", bytes, "Of the session (8GiB)")->transform(CLI::AsSizeValue(false));
  app.add_option("--reads", reads, "How often to read it (3)");
  CLI11_PARSE(app, argc, argv);
  try {
    const auto contents = shardkeep::load::write_session(seeds, bytes);
    for (int i = 0; i < reads; ++i) shardkeep::load::read_session(seeds, contents);
  } catch (const std::exception& failure) {
    std::cerr << "shardkeep-stream: " << failure.what() << std::endl;
    return EXIT_FAILURE;
  }
}
