// shardkeep-stream: how fast one client reads one large session, and on how many cores. It writes
// the session, then has fresh clients resume it and read all of it, and prints a JSON line for
// each.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <ctime>
#include <future>
#include <iostream>
#include <vector>

#include "content.h"
#include "shardkeep/client.h"

namespace shardkeep::load {
namespace {

constexpr size_t kBlocksPerCall = 16;

std::string name_of(size_t session) { return fmt::format("stream-{}", session); }

template <typename T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

std::vector<ContentId> write_session(const std::string& seeds, const std::string& name,
                                     size_t bytes) {
  Session session = must(must(Client::connect({.seeds = seeds})).create(name));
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

void read_session(const std::string& seeds, const std::string& name,
                  const std::vector<ContentId>& contents) {
  BlockStream stream = must(must(Client::connect({.seeds = seeds})).resume(name)).blocks();
  for (const ContentId expected : contents) {
    const std::optional<Block> block = must(stream.next());
    if (!block || identify(block->data) != expected) throw std::runtime_error("a wrong block");
  }
}

// The time and the CPU include connecting, resuming, and our own check of every byte.
void time_reads(const std::string& seeds, const std::vector<std::vector<ContentId>>& sessions) {
  const auto began = std::chrono::steady_clock::now();
  const std::clock_t cpu_before = std::clock();
  std::vector<std::future<void>> readers;
  for (size_t i = 0; i < sessions.size(); ++i) {
    readers.push_back(
        std::async(std::launch::async, [&, i] { read_session(seeds, name_of(i), sessions[i]); }));
  }
  for (auto& reader : readers) reader.get();
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
  fmt::print("{{\"bytes\": {}, \"seconds\": {}, \"cpu_s\": {}}}\n",
             sessions.size() * sessions[0].size() * kUsualBlockBytes, took.count(),
             static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace shardkeep::load

int main(int argc, char** argv) {
  using namespace shardkeep::load;
  std::string seeds;
  size_t clients = 1;
  size_t bytes = size_t{8} << 30;
  int reads = 3;
  CLI::App app("Measures how fast one client reads one large session.");
  app.add_option("--seeds", seeds, "Nodes of a cluster that has no session named stream-N");
  app.add_option("--size", bytes, "Of the session (8GiB)")->transform(CLI::AsSizeValue(false));
  app.add_option("--reads", reads, "How often to read it (3)");
  app.add_option("--clients", clients, "Splits the bytes among so many sessions and clients (1)")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  try {
    std::vector<std::vector<ContentId>> sessions;
    for (size_t i = 0; i < clients; ++i)
      sessions.push_back(write_session(seeds, name_of(i), bytes / clients));
    for (int i = 0; i < reads; ++i) time_reads(seeds, sessions);
  } catch (const std::exception& failure) {
    std::cerr << "shardkeep-stream: " << failure.what() << std::endl;
    return EXIT_FAILURE;
  }
}
