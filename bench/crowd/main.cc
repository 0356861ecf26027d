// The clients of crowd.py: many new processes that all begin at the same moment. Each prints a line
// of JSON with its time from that moment, its error if it had one, and its counters.
#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <chrono>
#include <system_error>

#include "shardkeep/client.h"

namespace shardkeep::bench {
namespace {

struct Options {
  std::string command;
  std::string session;
  int processes = 1;
  uint32_t blocks = 1;
  size_t block_bytes = 4096;
};

std::vector<std::byte> content_of(const Options& options) {
  std::vector<std::byte> content(options.blocks * options.block_bytes);
  for (size_t at = 0; at < content.size(); ++at) content[at] = static_cast<std::byte>(at % 251);
  return content;
}

Status create(Client& client, const std::string& name, const Options& options) {
  auto session = client.create(name, {.critical_first = options.blocks});
  if (!session) return session.error();
  const auto stored = session->extend(content_of(options), {}, options.block_bytes);
  return stored ? Status(Ok{}) : stored.error();
}

Status read_all(Client& client, const Options& options) {
  auto session = client.open(options.session + "0", {.touch = true});
  if (!session) return session.error();
  std::vector<std::byte> memory(options.blocks * options.block_bytes);
  if (const auto restored = session->restore(memory); !restored) return restored.error();
  if (memory != content_of(options)) return Error{ErrorCode::kInvalid, "WRONG BYTES"};
  return Ok{};
}

struct Pipe {
  Pipe() {
    if (pipe(ends.data()) != 0) throw std::system_error(errno, std::generic_category(), "pipe");
  }
  // Returns once every process that shares the pipe has called this, or has ended.
  void meet() {
    close(ends[1]);
    for (char none = 0; read(ends[0], &none, 1) != 0;) continue;
  }

  std::array<int, 2> ends{};
};

double now_s() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

void print_line(const std::string& members) {
  fmt::print("{{{}}}\n", members);
  std::fflush(stdout);
}

// It keeps its connections until all have finished, as the agents of a real crowd would.
[[noreturn]] void take_part(const Options& options, int number, Pipe& start, Pipe& end) {
  start.meet();
  auto client = Client::connect({});
  Status outcome = client ? Status(Ok{}) : client.error();
  if (client) {
    outcome = options.command == "read"
                  ? read_all(*client, options)
                  : create(*client, options.session + std::to_string(number), options);
  }
  std::string error = outcome ? "" : outcome.error().message;
  std::erase_if(error, [](char letter) { return letter == '"' || letter == '\\'; });
  std::string line = fmt::format(R"("ended_s": {}, "error": "{}")", now_s(), error);
  if (client) {
    for (const auto& [name, count] : client->counters()) {
      if (!name.starts_with("call.")) line += fmt::format(R"(, "{}": {})", name, count);
    }
  }
  print_line(line);
  end.meet();
  std::_Exit(EXIT_SUCCESS);
}

int run(int argc, char** argv) {
  Options options;
  CLI::App app("Start this through bench/crowd/crowd.py");
  app.add_option("command", options.command)->required()->check(CLI::IsMember({"create", "read"}));
  app.add_option("--session", options.session, "The start of the sessions' names")->required();
  app.add_option("--processes", options.processes)->check(CLI::Range(1, 10'000));
  app.add_option("--blocks", options.blocks)->check(CLI::PositiveNumber);
  app.add_option("--block-bytes", options.block_bytes)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  Pipe start;
  Pipe end;
  for (int number = 0; number < options.processes; ++number) {
    const pid_t child = fork();
    if (child < 0) throw std::system_error(errno, std::generic_category(), "fork");
    if (child == 0) take_part(options, number, start, end);
  }
  print_line(fmt::format(R"("began_s": {})", now_s()));
  start.meet();
  end.meet();
  while (wait(nullptr) > 0) continue;
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace shardkeep::bench

int main(int argc, char** argv) {
  try {
    return shardkeep::bench::run(argc, argv);
  } catch (const std::exception& failure) {
    fmt::print(stderr, "{}: {}\n", argv[0], failure.what());
    return EXIT_FAILURE;
  }
}
