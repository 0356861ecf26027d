// The measured half of run.py. Each command is one process, so that every client is cold. It prints
// the time and the processor time of its work as JSON. Before that work it prints "ready", and
// waits for a line, so that run.py can measure the other processes over the same time.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <ctime>
#include <iostream>

#include "bare.h"
#include "content.h"
#include "memory.h"
#include "shardkeep/client.h"

namespace shardkeep::bench {
namespace {

struct Options {
  std::string command;
  std::string peer;  // The cluster's seeds, the bare servers, or the IP address to serve at.
  std::string session;
  size_t mib = 0;
  size_t block_kib = kUsualBlockBytes / kKiB;
  size_t part = 0;  // Of a session that is several times as large.
  size_t connections = 8;
  int decoded = 0;
  int times = 1;
  bool is_bulk = false;
  bool is_fresh = false;
  bool is_read_only = false;

  size_t block_bytes() const { return block_kib * kKiB; }
  size_t blocks() const { return mib * kMiB / block_bytes(); }
  size_t bytes() const { return blocks() * block_bytes(); }
  ByteSpan memory() const { return is_fresh ? fresh_memory(bytes()) : used_memory(bytes()); }
};

template <typename T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

void measure(size_t bytes, const std::function<void()>& work) {
  std::cout << "ready" << std::endl;
  std::cin.get();
  const auto began = std::chrono::steady_clock::now();
  const std::clock_t cpu_before = std::clock();
  work();
  const std::chrono::duration<double> taken = std::chrono::steady_clock::now() - began;
  std::cout << fmt::format(R"({{"bytes": {}, "s": {}, "cpu_s": {}}})", bytes, taken.count(),
                           static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC)
            << std::endl;
}

void for_each_block(const Options& options, ByteSpan memory,
                    const std::function<void(load::ContentId, ByteSpan)>& visit) {
  load::ContentIds ids(0);
  for (size_t i = 0; i < options.part * options.blocks(); ++i) ids.next(options.block_bytes());
  for (size_t at = 0; at < memory.size(); at += options.block_bytes()) {
    visit(ids.next(options.block_bytes()), memory.subspan(at, options.block_bytes()));
  }
}

void write_session(const Options& options) {
  const ByteSpan memory = options.memory();
  for_each_block(options, memory, load::fill);
  Client client = must(Client::connect({.seeds = options.peer}));
  const auto critical = static_cast<uint32_t>(options.is_bulk ? 0 : options.blocks());
  Session session = must(client.create(options.session, {.critical_first = critical}));
  measure(memory.size(), [&] { must(session.extend(memory, {}, options.block_bytes())); });
}

void restore_session(const Options& options) {
  const ByteSpan memory = options.memory();
  const RestoreOptions part{.first = static_cast<uint32_t>(options.part * options.blocks()),
                            .end = static_cast<uint32_t>((options.part + 1) * options.blocks())};
  std::optional<Session> session;
  measure(options.times * memory.size(), [&] {
    Client client = must(Client::connect({.seeds = options.peer}));
    session =
        must(options.is_read_only ? client.open(options.session) : client.resume(options.session));
    for (int i = 0; i < options.times; ++i) must(session->restore(memory, part));
  });
  for_each_block(options, memory, [](load::ContentId id, ByteSpan block) {
    if (load::identify(block) != id) throw std::runtime_error("a block is wrong");
  });
}

void move_bare(const Options& options) {
  const ByteSpan memory = options.memory();
  const BareServers servers{CLI::detail::split(options.peer, ','), options.connections};
  measure(options.times * memory.size(), [&] {
    options.command == "pull" ? pull_bare(servers, memory, options.decoded, options.times)
                              : push_bare(servers, memory);
  });
}

int run(int argc, char** argv) {
  const std::map<std::string, void (*)(const Options&)> commands{
      {"write", write_session},
      {"restore", restore_session},
      {"push", move_bare},
      {"pull", move_bare},
      {"serve", [](const Options& options) { serve_bare(options.peer, options.bytes()); }}};
  Options options;
  CLI::App app("Start this through bench/roofline/run.py");
  app.add_option("command", options.command)->required()->check(CLI::IsMember(commands));
  app.add_option("--peer", options.peer);
  app.add_option("--session", options.session);
  app.add_option("--mib", options.mib)->required()->check(CLI::Range(2, 1 << 20));
  app.add_option("--block-kib", options.block_kib)->check(CLI::PositiveNumber);
  app.add_option("--part", options.part);
  app.add_option("--connections", options.connections)->check(CLI::IsMember({1, 2, 4, 8, 16, 32}));
  app.add_option("--decoded", options.decoded)->check(CLI::Range(0, 4));
  app.add_option("--times", options.times);
  app.add_option("--bulk", options.is_bulk);
  app.add_option("--fresh", options.is_fresh);
  app.add_option("--read-only", options.is_read_only);
  CLI11_PARSE(app, argc, argv);
  commands.at(options.command)(options);
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace shardkeep::bench

int main(int argc, char** argv) {
  try {
    return shardkeep::bench::run(argc, argv);
  } catch (const std::exception& failure) {
    std::cerr << argv[0] << ": " << failure.what() << std::endl;
    return EXIT_FAILURE;
  }
}
