#include <fmt/core.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <deque>
#include <future>
#include <vector>

#include "app/cli/commands.h"
#include "app/cli/progress.h"
#include "app/cli/replace_file.h"
#include "app/daemon/fatal_error.h"
#include "app/daemon/file.h"

namespace shardkeep::cli {
namespace {

// A file goes in chunks, and the blocks of a chunk are pipelined.
constexpr size_t kChunkBytes = 32 * kMiB;
constexpr size_t kMaxChunkBlocks = 1024;
constexpr size_t kSessionsOpenedAhead = 16;

using Stream = std::unique_ptr<FILE, int (*)(FILE*)>;

Stream borrow(FILE* stream) {
  return {stream, [](FILE*) { return 0; }};
}

// `file_bytes` is 0 if it is not known.
Status check_room(uint32_t blocks, uint64_t file_bytes, const PutOptions& options) {
  if (blocks + (file_bytes + options.block_bytes - 1) / options.block_bytes <= kMaxBlocks)
    return Ok{};
  return Error{
      ErrorCode::kInvalid,
      fmt::format("a session has at most {} blocks: give a larger --block-size", kMaxBlocks)};
}

// It only looks, so that a put which cannot be done as asked fences nobody and creates nothing.
Status check_put(Client& client, const std::string& name, uint64_t file_bytes,
                 const PutOptions& options) {
  if (const Status fits = check_room(0, file_bytes, options); !fits) return fits;
  const auto found = client.open(name);
  if (!found) return found.is(ErrorCode::kNotFound) ? Status(Ok{}) : found.error();
  if (options.evictable && !found->options().evictable) {
    return Error{ErrorCode::kInvalid,
                 "--evictable: the session exists and is not evictable, which cannot be changed"};
  }
  if (!options.name.empty() && found->find(options.name)) {
    return Error{ErrorCode::kExists, fmt::format("another block is named '{}'", options.name)};
  }
  return check_room(found->size(), file_bytes, options);
}

// The resume comes first, because it works while etcd has no majority. A create that is in doubt
// made at most an empty session, which the next resume finds. The second round is for one that did
// not take effect, or a session that was deleted between the two calls.
Result<Session> resume_or_create(Client& client, const std::string& name,
                                 const PutOptions& options) {
  if (auto found = client.resume(name); !found.is(ErrorCode::kNotFound)) return found;
  for (int round = 0; round < 2; ++round) {
    auto created =
        client.create(name, {.ttl = options.ttl.value_or(0ms), .evictable = options.evictable});
    if (!created.is(ErrorCode::kExists) && !created.is(ErrorCode::kInDoubt)) return created;
    auto resumed = client.resume(name);
    if (!resumed.is(ErrorCode::kNotFound)) return resumed;
  }
  return Error{ErrorCode::kUnavailable,
               "the session could not be created, and nothing was stored: see `shardkeep status`"};
}

Session noting_a_recovery(Session session) {
  const auto last = session.recovered();
  if (last && last->writes_may_be_missing) {
    fmt::print(stderr, "note: the session was recovered, so acknowledged writes may be missing\n");
  }
  return session;
}

// Gives the number of bytes.
Result<uint64_t> upload(FILE* input, uint64_t total_bytes, Session& session,
                        const PutOptions& options) {
  const size_t blocks = std::min(kChunkBytes / options.block_bytes, kMaxChunkBlocks);
  const Bytes chunk = BufferPool().take(blocks * options.block_bytes);
  WriteOptions write{.critical = options.critical, .name = options.name};
  Progress progress(total_bytes);
  while (const size_t bytes = fread(chunk.span.data(), 1, chunk.size(), input)) {
    const auto stored = session.extend(chunk.span.first(bytes), write, options.block_bytes);
    if (!stored) return stored.error();
    write.name.clear();
    progress.add(bytes);
  }
  if (ferror(input) != 0) return file_error("read", options.file);
  if (!write.name.empty()) {  // The file is empty, and its name needs a block.
    if (const auto stored = session.append({}, write); !stored) return stored.error();
  }
  return progress.done_bytes();
}

// Any code but kInDoubt tells the user that nothing was stored, and that the put may be repeated.
Error failed_put(const Error& cause, const std::string& name, uint32_t first, uint32_t added) {
  if (added == 0 && cause.code != ErrorCode::kInDoubt) {
    return {cause.code, cause.message + "; nothing of the file was stored"};
  }
  return {ErrorCode::kInDoubt,
          fmt::format("{} ({}); {} of the file's blocks were stored before that, from index {}. "
                      "Another put would append the whole file after them, so look at "
                      "`shardkeep ls {}` first",
                      cause.message, name_of(cause.code), added, first, name)};
}

// A block that is lost together with its header has no description.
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

void download(Session& session, FILE* output, const GetOptions& options) {
  uint64_t total_bytes = 0;
  for (const std::optional<BlockInfo>& block : describe_blocks(session)) {
    if (block && (block->critical || !options.critical)) total_bytes += block->size;
  }
  Progress progress(total_bytes);
  BlockStream blocks = options.critical ? session.critical_blocks() : session.blocks();
  while (true) {
    const auto next = or_throw(blocks.next());
    if (!next.has_value()) break;
    const ByteView data = next->data;
    if (!data.empty() && fwrite(data.data(), data.size(), 1, output) != 1) {
      throw FatalError(file_error("write", options.file));
    }
    progress.add(data.size());
  }
  if (fflush(output) != 0) throw FatalError(file_error("write", options.file));
}

void download_to(const std::string& path, Session& session, const GetOptions& options) {
  const Stream output = path == "-" ? borrow(stdout) : Stream(fopen(path.c_str(), "we"), fclose);
  if (output == nullptr) throw FatalError(file_error("write", options.file));
  download(session, output.get(), options);
}

std::string format_age(std::optional<std::chrono::sys_seconds> created_at) {
  if (!created_at) return "-";
  const int64_t now = std::chrono::system_clock::now().time_since_epoch() / 1s;
  const int64_t seconds = now - std::clamp<int64_t>(created_at->time_since_epoch().count(), 0, now);
  if (seconds < 120) return fmt::format("{}s", seconds);
  if (seconds < 7200) return fmt::format("{}m", seconds / 60);
  if (seconds < 172'800) return fmt::format("{}h", seconds / 3600);
  return fmt::format("{}d", seconds / 86'400);
}

// The length of the control character or line separator at the start of `text`, or 0.
size_t control_bytes_at(std::string_view text) {
  const auto byte = [&](size_t i) { return i < text.size() ? static_cast<uint8_t>(text[i]) : 0; };
  if (byte(0) < 0x20 || byte(0) == 0x7f) return 1;
  if (byte(0) == 0xc2 && byte(1) >= 0x80 && byte(1) < 0xa0) return 2;
  return text.starts_with("\xe2\x80\xa8") || text.starts_with("\xe2\x80\xa9") ? 3 : 0;
}

// Tenants choose names, and must not be able to add lines to an administrator's listing or to steer
// a terminal. Other names stay as they are, so that scripts can pass them on.
std::string escaped(std::string_view name) {
  std::string text;
  while (!name.empty()) {
    const size_t control = control_bytes_at(name);
    if (control == 0) text += name.front();
    for (const char byte : name.substr(0, control)) {
      text += fmt::format("\\x{:02x}", static_cast<uint8_t>(byte));
    }
    name.remove_prefix(std::max<size_t>(control, 1));
  }
  return text;
}

void print_session(const std::string& name, const Result<Session>& session) {
  if (session.is(ErrorCode::kNotFound)) return;  // It was deleted meanwhile.
  const auto blocks = session ? session->list() : session.error();
  if (!blocks) return fmt::print("{:>26}  {}\n", name_of(blocks.error().code), name);
  uint64_t bytes = 0;
  for (const BlockInfo& block : *blocks) bytes += block.size;
  fmt::print("{:>8} {:>11} {:>5}  {}\n", blocks->size(), format_bytes(bytes),
             format_age(session->created_at()), name);
}

// Only a session's own nodes know its size, so each is opened, some ahead of the one to print.
void print_sessions(Client& client, const std::vector<std::string>& names) {
  fmt::print("{:>8} {:>11} {:>5}  {}\n", "BLOCKS", "SIZE", "AGE", "NAME");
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

}  // namespace

void run_put(const ClientOptions& cluster, const std::string& name, const PutOptions& options) {
  if (options.block_bytes == 0 || options.block_bytes > kMaxBlockBytes) {
    throw FatalError(ErrorCode::kInvalid, "--block-size: give between 1 byte and 16MiB");
  }
  if (options.name.size() > kMaxNameBytes) {
    throw FatalError(ErrorCode::kInvalid,
                     fmt::format("--name: give at most {} bytes", kMaxNameBytes));
  }
  const Stream input =
      options.file == "-" ? borrow(stdin) : Stream(fopen(options.file.c_str(), "re"), fclose);
  struct stat about {};
  if (input == nullptr || fstat(fileno(input.get()), &about) != 0) {
    throw FatalError(file_error("read", options.file));
  }
  if (S_ISDIR(about.st_mode)) throw FatalError(ErrorCode::kInvalid, options.file + " is a folder");

  auto client = or_throw(Client::connect(cluster));
  ungetc(getc(input.get()), input.get());
  if (ferror(input.get()) != 0) throw FatalError(file_error("read", options.file));
  or_throw(check_put(client, name, about.st_size, options));
  auto session = noting_a_recovery(or_throw(resume_or_create(client, name, options)));

  if (options.ttl && session.options().ttl != *options.ttl) {
    if (const Status set = session.set_ttl(*options.ttl); !set) {
      const ErrorCode code =
          set.is(ErrorCode::kInDoubt) ? ErrorCode::kUnavailable : set.error().code;
      throw FatalError(failed_put({code, set.error().message}, name, 0, 0));
    }
  }

  const uint32_t first = session.size();
  const auto bytes = upload(input.get(), about.st_size, session, options);
  const uint32_t added = session.size() - first;
  if (!bytes) throw FatalError(failed_put(bytes.error(), name, first, added));
  const std::string summary =
      fmt::format("{}: appended {} in {} {} block{}, from index {}\n", name, format_bytes(*bytes),
                  added, options.critical ? "critical" : "bulk", added == 1 ? "" : "s", first);
  // The file is stored even if this line is lost, and a failure would have it stored again.
  std::signal(SIGPIPE, SIG_IGN);
  std::fputs(summary.c_str(), stdout);
  std::fflush(stdout);
  std::clearerr(stdout);
}

void run_get(const ClientOptions& cluster, const std::string& name, const GetOptions& options) {
  auto client = or_throw(Client::connect(cluster));
  auto session = noting_a_recovery(or_throw(client.open(name, {.salvage = options.salvage})));

  const auto target = options.file == "-" ? std::nullopt : replaceable_file(options.file);
  if (!target) return download_to(options.file, session, options);
  replace_file(*target, [&](FILE* draft) { download(session, draft, options); });
}

void run_ls(const ClientOptions& cluster, const std::string& name, const ListOptions& options) {
  auto client = or_throw(Client::connect(cluster));
  if (name.empty()) {
    const auto names = or_throw(client.sessions(options.prefix));
    if (options.is_long || isatty(STDOUT_FILENO) == 1) return print_sessions(client, names);
    for (const std::string& each : names) fmt::print("{}\n", escaped(each));
    return;
  }
  const auto session = noting_a_recovery(or_throw(client.open(name)));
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
    fmt::print(R"({{"critical_first":{},"critical_last":{},"ttl":{},"evictable":{}}})"
               "\n",
               options.critical_first, options.critical_last, options.ttl > 0ms ? seconds : "null",
               options.evictable);
    return;
  }
  fmt::print("critical_first  {}\ncritical_last   {}\nttl             {}\nevictable       {}\n",
             options.critical_first, options.critical_last,
             options.ttl > 0ms ? seconds + " s" : "none", options.evictable ? "yes" : "no");
}

void run_rm(const ClientOptions& cluster, const std::string& name) {
  or_throw(or_throw(Client::connect(cluster)).remove(name));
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
