#include "lab/fleet/history.h"

#include <fmt/format.h>

#include <fstream>

namespace shardkeep::fleet {

History::History(std::string process, std::string_view host)
    : process_(std::move(process)), text_(fmt::format("{{\"host\":\"{}\"}}\n", host)) {}

uint64_t History::call(Time time, std::string_view kind, std::string_view session,
                       std::string_view keys) {
  text_ += fmt::format(R"({{"t":{},"id":{},"call":"{}","session":"{}"{}}})"
                       "\n",
                       to_ns(time), ++calls_, kind, session, keys);
  return calls_;
}

void History::answer(Time time, uint64_t call, std::string_view keys) {
  text_ += fmt::format("{{\"t\":{},\"id\":{}{}}}\n", to_ns(time), call, keys);
}

void History::lost_block(Time time, uint64_t stream, const Block& block) {
  text_ += fmt::format("{{\"t\":{},\"of\":{},\"index\":{},\"error\":\"{}\"}}\n", to_ns(time),
                       stream, block.info.index, block.lost_for_now ? "lost_for_now" : "lost");
}

void History::counters(Time time, const std::map<std::string_view, uint64_t>& values) {
  std::vector<std::string> members;
  for (const auto& [name, value] : values) members.push_back(fmt::format("\"{}\":{}", name, value));
  text_ += fmt::format("{{\"t\":{},\"counters\":{{{}}}}}\n", to_ns(time), fmt::join(members, ","));
}

void History::write_into(const std::filesystem::path& folder) const {
  std::ofstream file(folder / (process_ + ".jsonl"));
  file.exceptions(std::ios::failbit | std::ios::badbit);
  file << text_;
}

}  // namespace shardkeep::fleet
