// shardkeep-load: the lab's load generator. It reads commands as JSON lines from its standard
// input, be that a pipe from the lab or a timetable in a file.
#include <CLI/CLI.hpp>
#include <boost/json/parse.hpp>
#include <iostream>
#include <thread>

#include "generator.h"

namespace shardkeep::load {
namespace {

void forward_commands(RealBackend& backend, Generator& generator) {
  for (std::string line; std::getline(std::cin, line);) {
    boost::asio::post(
        backend.io, [&generator, line] { generator.submit(boost::json::parse(line).as_object()); });
  }
  boost::asio::post(backend.io, [&generator] { generator.finish(); });
}

// Ends the process without unwinding, as calls that have no answer yet still use our buffers.
[[noreturn]] void generate(const std::string& history, uint32_t writer, size_t buffer_bytes) {
  RealBackend backend(history, writer, buffer_bytes);
  Generator generator(backend);
  const auto keep_running = boost::asio::make_work_guard(backend.io);
  std::thread(forward_commands, std::ref(backend), std::ref(generator)).detach();
  std::cout << "ready" << std::endl;
  try {
    backend.io.run();
  } catch (const std::exception& failure) {
    std::cerr << "shardkeep-load: " << failure.what() << std::endl;
    std::_Exit(EXIT_FAILURE);
  }
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace
}  // namespace shardkeep::load

int main(int argc, char** argv) {
  std::string history;
  uint32_t writer = 0;
  size_t buffer_bytes = 0;
  CLI::App app("Makes, checks and records load, as the standard input says (docs/testing/lab.md).");
  app.add_option("--history", history, "The file to record in")->required();
  app.add_option("--writer", writer, "A number that no other generator of the run has")
      ->required()
      ->check(CLI::Range(0u, shardkeep::load::kMaxWriters - 1));
  app.add_option("--buffer-bytes", buffer_bytes, "Memory to touch before taking commands");
  CLI11_PARSE(app, argc, argv);
  shardkeep::load::generate(history, writer, buffer_bytes);
}
