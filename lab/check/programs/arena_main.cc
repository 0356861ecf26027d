// shardkeep-arena: looks at a node's arena from outside, and damages it for the `corrupt` event.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <iostream>
#include <random>

#include "disk_reader.h"
#include "ledger.h"
#include "mapped_file.h"
#include "tests/rig/arena.h"

namespace shardkeep {
namespace {

constexpr size_t kBytesFlipped = 4;

void corrupt(ByteSpan fragment, std::mt19937_64& random) {
  const size_t flipped = std::min(kBytesFlipped, fragment.size());
  const size_t first = random() % (fragment.size() - flipped + 1);
  // Not a fixed mask, which a second event on the same bytes would take back.
  for (auto& byte : fragment.subspan(first, flipped)) byte ^= ByteSpan::value_type(random() | 1);
}

int run(const std::string& path, size_t to_corrupt, uint64_t seed) {
  const bool has_disk = std::filesystem::is_directory(path);
  const load::MappedFile file(has_disk ? load::fragments_file(path).string() : path);
  const ByteSpan arena = file.bytes();
  if (arena.empty()) {
    std::perror(path.c_str());
    return EXIT_FAILURE;
  }
  auto fragments = has_disk ? load::list_fragments_on_disk(path) : list_fragments(arena);
  if (!fragments) {
    std::cerr << path << ": " << fragments.error().message << '\n';
    return EXIT_FAILURE;
  }
  std::mt19937_64 random(seed);
  if (to_corrupt > 0) {
    std::erase_if(*fragments, [](const auto& one) { return one.offset == load::kInPieces; });
    std::ranges::shuffle(*fragments, random);
    fragments->resize(std::min(to_corrupt, fragments->size()));
  }
  for (const FragmentLocation& fragment : *fragments) {
    if (to_corrupt > 0) corrupt(arena.subspan(fragment.offset, fragment.size), random);
    std::cout << static_cast<uint64_t>(fragment.extent) << '/' << fragment.record.number << '/'
              << static_cast<uint64_t>(fragment.record.ballot) << ' ' << fragment.size << ' '
              << fragment.block_size << ' ' << fragment.slot << '\n';
  }
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace shardkeep

int main(int argc, char** argv) {
  std::vector<std::string> paths;
  std::string ledger;
  size_t to_corrupt = 0;
  uint64_t seed = 0;
  CLI::App app("Lists an arena's fragments, one a line: record, bytes, block's bytes, slot.");
  app.add_option("arena", paths,
                 "The arena's file, or the folder of a node with a disk; with --ledger, any number")
      ->required();
  app.add_option("--ledger", ledger, "Until killed, add to this file what comes and goes");
  app.add_option("--corrupt", to_corrupt, "Flip bytes in so many fragments, and list only those");
  app.add_option("--seed", seed, "Chooses them");
  CLI11_PARSE(app, argc, argv);
  if (!ledger.empty()) return shardkeep::load::keep_ledger(paths, ledger);
  return shardkeep::run(paths.front(), to_corrupt, seed);
}
