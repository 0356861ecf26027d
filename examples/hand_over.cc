// One worker builds up a session, and another takes it over. Run `shardkeep up` first.
#include <shardkeep/client.h>

#include <cstdlib>
#include <iostream>
#include <string_view>

namespace {

// Calls return their errors. This example just gives up at the first.
template <typename T>
T must(shardkeep::Result<T> result) {
  if (result) return *std::move(result);
  std::cerr << name_of(result.error().code) << ": " << result.error().message << "\n";
  std::exit(1);
}

std::span<const std::byte> bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

std::string_view text(const shardkeep::Block& block) {
  return {reinterpret_cast<const char*>(block.data.data()), block.data.size()};
}

}  // namespace

int main() {
  // The first block and the newest two are critical: they get more parity, and are read first.
  auto here = must(shardkeep::Client::connect());
  auto session = must(here.create("example", {.critical_first = 1, .critical_last = 2}));
  must(session.append(bytes("the prompt"), {.name = "prompt"}));
  for (const char* step : {"step 1", "step 2", "step 3"}) must(session.append(bytes(step)));
  must(session.write(3, bytes("step 3, revised")));

  // Usually in another process, on another machine.
  auto elsewhere = must(shardkeep::Client::connect());
  auto resumed = must(elsewhere.resume("example"));
  auto critical = resumed.critical_blocks();
  while (const auto block = must(critical.next())) {
    std::cout << "block " << block->info.index << ": " << text(*block) << "\n";
  }
  must(resumed.append(bytes("step 4")));

  if (session.append(bytes("too late")).is(shardkeep::ErrorCode::kFenced)) {
    std::cout << "the old owner is fenced\n";
  }
  must(elsewhere.remove("example"));
}
