#include "app/cli/sessions.h"

#include <fmt/core.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <boost/json/value.hpp>
#include <cstdio>
#include <deque>
#include <future>
#include <vector>

#include "app/cli/commands.h"
#include "app/cli/escaped.h"
#include "app/cli/progress.h"
#include "app/daemon/fatal_error.h"
#include "io/monitor/json_text.h"

namespace shardkeep::cli {
namespace {

constexpr size_t kSessionsOpenedAhead = 16;
constexpr size_t kSessionsRemovedAtOnce = 16;

std::string format_age(std::optional<std::chrono::sys_seconds> created_at) {
  if (!created_at) return "-";
  const int64_t now = std::chrono::system_clock::now().time_since_epoch() / 1s;
  const int64_t seconds = now - std::clamp<int64_t>(created_at->time_since_epoch().count(), 0, now);
  if (seconds < 120) return fmt::format("{}s", seconds);
  if (seconds < 7200) return fmt::format("{}m", seconds / 60);
  if (seconds < 172'800) return fmt::format("{}h", seconds / 3600);
  return fmt::format("{}d", seconds / 86'400);
}

void print_session(const std::string& name, const Result<Session>& session) {
  if (session.is(ErrorCode::kNotFound)) return;  // It was deleted meanwhile.
  const auto blocks = session ? session->list() : session.error();
  if (!blocks) return fmt::print("{:>26}  {}\n", name_of(blocks.error().code), name);
  uint64_t bytes = 0;
  for (const BlockInfo& block : *blocks) bytes += block.size;
  // A name may have spaces, but no tab once it is escaped.
  const std::string owner = session->owner();
  fmt::print("{:>8} {:>11} {:>5}  {}{}\n", blocks->size(), format_bytes(bytes),
             format_age(session->created_at()), name,
             owner.empty() ? "" : "\towner=" + escaped(owner));
}

// Only a session's own nodes know its size, so each is opened, some ahead of the one to print.
void print_sessions(Client& client, const std::vector<std::string>& names) {
  std::deque<std::future<Result<Session>>> opening;
  for (size_t printed = 0; printed < names.size(); ++printed) {
    while (opening.size() < std::min(kSessionsOpenedAhead, names.size() - printed)) {
      const auto opened = std::make_shared<std::promise<Result<Session>>>();
      client.open_async(names[printed + opening.size()], {},
                        [opened](auto session) { opened->set_value(std::move(session)); });
      opening.push_back(opened->get_future());
    }
    print_session(escaped(names[printed]), opening.front().get());
    opening.pop_front();
  }
}

void list_sessions(Client& client, const ListOptions& options) {
  const bool is_table = options.is_long || isatty(STDOUT_FILENO) == 1;
  bool lacks_heading = is_table;
  const auto print = [&](const std::vector<std::string>& names) {
    if (std::exchange(lacks_heading, false))
      fmt::print("{:>8} {:>11} {:>5}  {}\n", "BLOCKS", "SIZE", "AGE", "NAME");
    if (is_table) return print_sessions(client, names);
    for (const std::string& each : names) fmt::print("{}\n", escaped(each));
  };
  std::vector<std::string> owned;
  if (options.owner) {
    for (const Claim& claim : or_throw(client.owned_by({*options.owner}))) {
      if (claim.name.starts_with(options.prefix)) owned.push_back(claim.name);
    }
  } else {
    or_throw(client.sessions_by_page(options.prefix, print));
  }
  print(owned);
}

// Reads every block, because nothing else proves that it is readable.
struct LostBlocks {
  std::vector<uint32_t> for_good;
  std::vector<uint32_t> for_now;
};

Result<LostBlocks> find_lost_blocks(Client& client, const std::string& name) {
  auto session = client.open(name);
  if (!session) return session.error();
  LostBlocks lost;
  BlockStream blocks = session->blocks({.skip_lost = true});
  while (true) {
    const auto next = blocks.next();
    if (!next) return next.error();
    if (!next->has_value()) return lost;
    const Block& block = **next;
    if (block.lost) (block.lost_for_now ? lost.for_now : lost.for_good).push_back(block.info.index);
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

// The last error is left for `main` to print.
void fail_for(const std::vector<std::pair<std::string, Error>>& failures) {
  if (failures.empty()) return;
  for (const auto& [name, error] : failures) {
    const std::string message = fmt::format("{}: {}", escaped(name), error.message);
    if (failures.size() == 1) throw FatalError(error.code, message);
    fmt::print(stderr, "shardkeep: {} [{}]\n", message, name_of(error.code));
  }
  throw FatalError(failures.front().second.code,
                   fmt::format("it has failed for {} sessions", failures.size()));
}

boost::json::object json_of(uint64_t bytes, std::optional<uint64_t> quota_bytes) {
  return {{"bytes", bytes}, {"quota_bytes", quota_bytes ? *quota_bytes : boost::json::value()}};
}

void print_usage_as_json(const Usage& usage, UsageBy by) {
  boost::json::array parts;
  for (const auto& [name, bytes, quota_bytes] : usage.parts) {
    boost::json::object part = json_of(bytes, quota_bytes);
    part["name"] = name;
    if (by == UsageBy::kSession) part.erase("quota_bytes");
    parts.emplace_back(std::move(part));
  }
  boost::json::object all = json_of(usage.bytes, usage.quota_bytes);
  all["silent_nodes"] = usage.silent_nodes;
  all[by == UsageBy::kSession ? "sessions" : "tenants"] = std::move(parts);
  fmt::print("{}\n", json_text(all));
}

}  // namespace

Session noting_a_recovery(Session session) {
  const auto last = session.recovered();
  if (last && last->writes_may_be_missing) {
    fmt::print(stderr, "note: the session was recovered, so acknowledged writes may be missing\n");
  }
  return session;
}

std::vector<std::optional<BlockInfo>> describe_blocks(const Session& session) {
  const auto listed = session.list();
  if (!listed.is_loss()) {
    const std::vector<BlockInfo> blocks = or_throw(listed);
    return {blocks.begin(), blocks.end()};
  }
  std::vector<std::optional<BlockInfo>> blocks(session.size());
  for (uint32_t index = 0; index < blocks.size(); ++index) {
    const auto info = session.info(index);
    if (!info.is_loss()) blocks[index] = or_throw(info);
  }
  return blocks;
}

void run_ls(const ClientOptions& cluster, const std::string& name, const ListOptions& options) {
  auto client = or_throw(Client::connect(cluster));
  if (name.empty()) return list_sessions(client, options);
  const auto session = noting_a_recovery(or_throw(
      options.snapshot ? client.open_snapshot({name, *options.snapshot}) : client.open(name)));
  const auto blocks = describe_blocks(session);
  fmt::print("{:>7} {:>9}  {:<8}  {}NAME\n", "BLOCK", "BYTES", "CLASS",
             options.versions ? "VERSION           " : "");
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (const std::optional<BlockInfo>& block = blocks[index]) {
      fmt::print(
          "{:>7} {:>9}  {:<8}  {}{}\n", index, block->size, block->critical ? "critical" : "bulk",
          options.versions ? fmt::format("{:016x}  ", block->version) : "", escaped(block->name));
    } else {
      fmt::print("{:>7} {:>9}  {:<8}\n", index, "?", "lost");
    }
  }
}

void run_options(const ClientOptions& cluster, const std::string& name,
                 std::optional<std::chrono::milliseconds> ttl, bool json) {
  auto client = or_throw(Client::connect(cluster));
  auto session = or_throw(ttl ? client.resume(name) : client.open(name));
  if (ttl) or_throw(session.set_ttl(*ttl));
  const SessionOptions options = session.options();
  const std::string seconds = fmt::format("{}", std::chrono::duration<double>(options.ttl).count());
  if (json) {
    fmt::print(R"({{"critical_first":{},"critical_last":{},"ttl":{},"evictable":{},"forkable":{}}})"
               "\n",
               options.critical_first, options.critical_last, options.ttl > 0ms ? seconds : "null",
               options.evictable, options.forkable);
    return;
  }
  fmt::print("critical_first  {}\ncritical_last   {}\nttl             {}\nevictable       {}\n",
             options.critical_first, options.critical_last,
             options.ttl > 0ms ? seconds + " s" : "none", options.evictable ? "yes" : "no");
  fmt::print("forkable        {}\n", options.forkable ? "yes" : "no");
}

void run_rm(const ClientOptions& cluster, const std::vector<std::string>& names) {
  auto client = or_throw(Client::connect(cluster));
  std::vector<std::pair<std::string, Error>> failures;
  std::deque<std::future<Status>> removing;
  for (size_t ended = 0; ended < names.size(); ++ended, removing.pop_front()) {
    while (removing.size() < std::min(kSessionsRemovedAtOnce, names.size() - ended)) {
      const auto removed = std::make_shared<std::promise<Status>>();
      client.remove_async(names[ended + removing.size()], {},
                          [removed](const Status& outcome) { removed->set_value(outcome); });
      removing.push_back(removed->get_future());
    }
    const Status outcome = removing.front().get();
    if (!outcome) failures.emplace_back(names[ended], outcome.error());
  }
  fail_for(failures);
}

void run_rm_lost(const ClientOptions& cluster, const std::string& prefix) {
  const auto print = [](const std::string& name) {
    // Unlike fmt, these do not throw on the client's thread. `main` reports a failed write.
    std::puts(escaped(name).c_str());
    std::fflush(stdout);
  };
  fail_for(or_throw(or_throw(Client::connect(cluster)).remove_lost(prefix, {}, print)).undecided);
}

void run_du(const ClientOptions& cluster, const UsageOptions& options, bool json) {
  Usage usage = or_throw(or_throw(Client::connect(cluster)).usage(options));
  if (json) return print_usage_as_json(usage, options.by);
  std::ranges::stable_sort(usage.parts, std::greater(), &Usage::Part::bytes);
  const auto print = [](uint64_t bytes, std::optional<uint64_t> quota, const std::string& name) {
    fmt::print("{:>11} {:>11}  {}\n", format_bytes(bytes), quota ? format_bytes(*quota) : "-",
               name);
  };
  fmt::print("{:>11} {:>11}  {}\n", "USED", "QUOTA",
             options.by == UsageBy::kSession ? "SESSION" : "TENANT");
  for (const auto& [name, bytes, quota] : usage.parts)
    print(bytes, quota, name.empty() ? "(none)" : escaped(name));
  print(usage.bytes, usage.quota_bytes, "(total)");
  if (usage.silent_nodes == 0) return;
  fmt::print(stderr, "note: {} of the nodes did not answer, and what they hold is left out\n",
             usage.silent_nodes);
}

void run_recover(const ClientOptions& cluster, const std::string& name) {
  auto client = or_throw(Client::connect(cluster));
  const auto recovery = or_throw(client.recover(name));
  if (!recovery.was_lost) {
    fmt::print("{}: can be resumed as it is, so nothing was changed\n", name);
    return;
  }
  fmt::print("{}: recovered with {} block{}, and can be resumed and written again.\n{}\n", name,
             recovery.blocks, recovery.blocks == 1 ? "" : "s",
             recovery.writes_may_be_missing
                 ? "This is the latest state that any node remembers. Acknowledged writes after it "
                   "may be\nmissing: appended blocks may be absent, overwritten blocks may have "
                   "older bytes, and\ntruncated blocks may be back."
                 : "Its log has every acknowledged write.");
  std::fflush(stdout);

  const auto lost = find_lost_blocks(client, name);
  if (!lost) {
    throw FatalError(lost.error().code, "it is recovered, but its blocks could not be checked: " +
                                            lost.error().message);
  }
  if (lost->for_good.empty() && lost->for_now.empty()) {
    fmt::print("Every block that it has can be read.\n");
  }
  if (!lost->for_good.empty()) {
    fmt::print("These blocks are lost, so overwrite or truncate them: {}\n",
               format_ranges(lost->for_good));
  }
  if (!lost->for_now.empty()) {
    fmt::print("These blocks are lost for now, and a read of one says why: {}\n",
               format_ranges(lost->for_now));
  }
}

}  // namespace shardkeep::cli
