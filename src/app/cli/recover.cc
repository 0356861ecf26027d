#include "app/cli/recover.h"

#include <fmt/format.h>

#include <cstdio>
#include <vector>

#include "app/daemon/fatal_error.h"

namespace shardkeep::cli {
namespace {

// Reads every block, because nothing else proves that it is readable.
Result<std::vector<uint32_t>> find_lost_blocks(Client& client, const std::string& name) {
  auto session = client.open(name);
  if (!session) return session.error();
  std::vector<uint32_t> lost;
  BlockStream blocks = session->blocks({.skip_lost = true});
  while (true) {
    const auto next = blocks.next();
    if (!next) return next.error();
    if (!next->has_value()) return lost;
    if ((*next)->lost) lost.push_back((*next)->info.index);
  }
}

// As "0-3, 7". The indexes are sorted.
std::string format_ranges(const std::vector<uint32_t>& indexes) {
  std::string text;
  for (size_t first = 0, last = 0; first < indexes.size(); first = ++last) {
    while (last + 1 < indexes.size() && indexes[last + 1] == indexes[last] + 1) ++last;
    text += fmt::format("{}{}", first == 0 ? "" : ", ", indexes[first]);
    if (last > first) text += fmt::format("-{}", indexes[last]);
  }
  return text;
}

}  // namespace

void run_recover(const ClientOptions& cluster, const std::string& name,
                 const RecoverOptions& options) {
  auto client = or_throw(Client::connect(cluster));
  const auto recovery = or_throw(client.recover(name, options));
  if (!recovery.was_lost) {
    fmt::print("{}: can be resumed as it is, so nothing was changed\n", name);
    return;
  }
  fmt::print(
      "{}: recovered with {} block{}, and can be resumed and written again.\n"
      "This is the latest state that any node remembers. Acknowledged writes after it may be\n"
      "missing: appended blocks may be absent, overwritten blocks may have older bytes, and\n"
      "truncated blocks may be back.\n",
      name, recovery.blocks, recovery.blocks == 1 ? "" : "s");
  std::fflush(stdout);

  const auto lost = find_lost_blocks(client, name);
  if (!lost) {
    throw FatalError(lost.error().code, "it is recovered, but its blocks could not be checked: " +
                                            lost.error().message);
  }
  if (lost->empty()) {
    fmt::print("Every block that it has can be read.\n");
  } else {
    fmt::print("These blocks are lost, so overwrite or truncate them: {}\n", format_ranges(*lost));
  }
}

}  // namespace shardkeep::cli
