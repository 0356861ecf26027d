// The commands that move a session's data from and to files and pipes.
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>

#include "app/cli/commands.h"
#include "app/cli/progress.h"
#include "app/cli/sessions.h"
#include "app/daemon/fatal_error.h"
#include "io/file/output_file.h"
#include "shardkeep/transfer.h"

namespace shardkeep::cli {
namespace {

// A file goes in chunks, and the blocks of a chunk are pipelined.
constexpr size_t kChunkBytes = 32 * kMiB;
constexpr size_t kMaxChunkBlocks = 1024;
constexpr int kMaxAttemptsToRead = 8;

using Stream = std::unique_ptr<FILE, int (*)(FILE*)>;

Stream borrow(FILE* stream) {
  return {stream, [](FILE*) { return 0; }};
}

struct Input {
  Stream stream;
  uint64_t bytes = 0;  // 0 if that is not known.
};

// It waits for the first byte, so that an input that cannot be read changes nothing.
Input open_input(const std::string& path) {
  Stream stream = path == "-" ? borrow(stdin) : Stream(fopen(path.c_str(), "re"), fclose);
  struct stat about {};
  if (stream == nullptr || fstat(fileno(stream.get()), &about) != 0)
    throw FatalError(file_error("read", path));
  if (S_ISDIR(about.st_mode)) throw FatalError(ErrorCode::kInvalid, path + " is a folder");
  ungetc(getc(stream.get()), stream.get());
  if (ferror(stream.get()) != 0) throw FatalError(file_error("read", path));
  return {std::move(stream), static_cast<uint64_t>(about.st_size)};
}

using Write = std::function<Status(ByteView)>;

// A regular file is replaced only if `fill` succeeds.
void write_output(const std::string& path, const std::function<void(const Write&)>& fill) {
  const auto outcome = [&](bool succeeded) {
    // Any other code would be taken for the cluster's.
    return succeeded ? Status(Ok{}) : Error{ErrorCode::kInvalid, file_error("write", path).message};
  };
  const bool is_standard = path == "-";
  OutputFile file;
  or_throw(outcome(is_standard || file.open(path)));
  const int descriptor = is_standard ? STDOUT_FILENO : file.descriptor();
  fill([&](ByteView data) { return outcome(write_all(descriptor, data)); });
  or_throw(outcome(is_standard ? flush_to_disk(descriptor) : file.commit()));
}

// The data is stored even if this line is lost, and a failure would have it stored again.
void report_success(FILE* stream, const std::string& line) {
  std::signal(SIGPIPE, SIG_IGN);
  std::fputs(line.c_str(), stream);
  std::fflush(stream);
  std::clearerr(stream);
}

std::string count_blocks(uint32_t blocks, std::string_view kind = "") {
  return fmt::format("{} {}block{}", blocks, kind, blocks == 1 ? "" : "s");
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
  if (options.forkable && !found->options().forkable) {
    return Error{ErrorCode::kInvalid,
                 "--forkable: the session exists and is not forkable, which cannot be changed"};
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
  const ResumeOptions labelled{.owner = options.owner};
  if (auto found = client.resume(name, labelled); !found.is(ErrorCode::kNotFound)) return found;
  for (int round = 0; round < 2; ++round) {
    auto created = client.create(name, {.ttl = options.ttl.value_or(0ms),
                                        .evictable = options.evictable,
                                        .owner = options.owner,
                                        .forkable = options.forkable});
    if (!created.is(ErrorCode::kExists) && !created.is(ErrorCode::kInDoubt)) return created;
    auto resumed = client.resume(name, labelled);
    if (!resumed.is(ErrorCode::kNotFound)) return resumed;
  }
  return Error{ErrorCode::kUnavailable,
               "the session could not be created, and nothing was stored: see `shardkeep status`"};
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

void append_file(Client& client, const std::string& name, const Input& input,
                 const PutOptions& options) {
  or_throw(check_put(client, name, input.bytes, options));
  auto session = noting_a_recovery(or_throw(resume_or_create(client, name, options)));

  if (options.ttl && session.options().ttl != *options.ttl) {
    if (const Status set = session.set_ttl(*options.ttl); !set) {
      const ErrorCode code =
          set.is(ErrorCode::kInDoubt) ? ErrorCode::kUnavailable : set.error().code;
      throw FatalError(failed_put({code, set.error().message}, name, 0, 0));
    }
  }

  const uint32_t first = session.size();
  const auto bytes = upload(input.stream.get(), input.bytes, session, options);
  const uint32_t added = session.size() - first;
  if (!bytes) throw FatalError(failed_put(bytes.error(), name, first, added));
  report_success(stdout,
                 fmt::format("{}: appended {} in {}, from index {}\n", name, format_bytes(*bytes),
                             count_blocks(added, options.critical ? "critical " : "bulk "), first));
  if (first == 0) return;
  report_success(stderr, fmt::format("note: the session had {} already, and keeps them in front of "
                                     "the file; `put --replace` would not\n",
                                     count_blocks(first)));
}

Result<Session> open_for_its_options(Client& client, const std::string& name) {
  auto session = client.open(name);
  return session.is(ErrorCode::kLost) ? client.open(name, {.salvage = true}) : session;
}

// The new session has the options of the old one, except those that are given.
CreateOptions options_of_a_replacement(Client& client, const std::string& name,
                                       const PutOptions& options) {
  auto old = open_for_its_options(client, name);
  const SessionOptions had =
      old.is(ErrorCode::kNotFound) ? SessionOptions() : or_throw(old).options();
  if (had.forkable)  // This only spares an upload that would be refused at its end.
    throw FatalError(ErrorCode::kInvalid, "a forkable session cannot be replaced: delete it first");
  return {.critical_first = had.critical_first,
          .critical_last = had.critical_last,
          .ttl = options.ttl.value_or(had.ttl),
          .evictable = options.evictable || had.evictable,
          .draft = true,
          .owner = options.owner,
          .forkable = options.forkable};
}

void replace_with_file(Client& client, const std::string& name, const Input& input,
                       const PutOptions& options) {
  auto draft = client.create(name, options_of_a_replacement(client, name, options));
  const auto bytes =
      draft ? upload(input.stream.get(), input.bytes, *draft, options) : draft.error();
  // A time to live that was lifted meanwhile must not come back, and delete the new session.
  const Status published =
      bytes ? draft->publish({.replace = true, .keep_ttl = !options.ttl}) : bytes.error();
  if (!published) {
    if (draft) std::ignore = draft->discard();  // Otherwise its steward does.
    const bool is_in_doubt = published.is(ErrorCode::kInDoubt);
    if (bytes && is_in_doubt) throw FatalError(published.error());
    throw FatalError(is_in_doubt ? ErrorCode::kUnavailable : published.error().code,
                     published.error().message + "; the session was not changed");
  }
  report_success(
      stdout, fmt::format("{}: is now {} in {}\n", name, format_bytes(*bytes),
                          count_blocks(draft->size(), options.critical ? "critical " : "bulk ")));
}

void download(Session& session, const Write& write, const GetOptions& options) {
  uint64_t total_bytes = 0;
  for (const std::optional<BlockInfo>& block : describe_blocks(session)) {
    if (block && (block->critical || !options.critical)) total_bytes += block->size;
  }
  Progress progress(total_bytes);
  BlockStream blocks = options.critical ? session.critical_blocks() : session.blocks();
  while (const auto next = or_throw(blocks.next())) {
    or_throw(write(next->data));
    progress.add(next->data.size());
  }
}

// A session that goes while it is read may have been replaced. Scripts take *not found* to mean
// that the name is free, so only an opening may say that.
void copy_out(const ClientOptions& cluster, const std::string& name, const GetOptions& options,
              const std::function<void(Session&, const Write&)>& copy) {
  auto client = or_throw(Client::connect(cluster));
  const bool can_rewind = options.file != "-" && replaceable_file(options.file);
  bool has_written = false;
  for (int attempt = 0;; ++attempt) {
    auto session = or_throw(options.snapshot ? client.open_snapshot({name, *options.snapshot})
                                             : client.open(name, {.salvage = options.salvage}));
    if ((has_written && !can_rewind) || attempt == kMaxAttemptsToRead) {
      throw FatalError(ErrorCode::kUnavailable,
                       "the session was replaced while it was being read: try again");
    }
    session = noting_a_recovery(session);
    try {
      return write_output(options.file, [&](const Write& write) {
        copy(session, [&](ByteView data) {
          has_written = true;
          return write(data);
        });
      });
    } catch (const FatalError& error) {
      if (error.code != ErrorCode::kNotFound) throw;
    }
  }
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
  auto client = or_throw(Client::connect(cluster));
  const Input input = open_input(options.file);
  (options.replace ? replace_with_file : append_file)(client, name, input, options);
}

void run_get(const ClientOptions& cluster, const std::string& name, const GetOptions& options) {
  copy_out(cluster, name, options,
           [&](Session& session, const Write& write) { download(session, write, options); });
}

void run_export(const ClientOptions& cluster, const std::string& name, const GetOptions& options) {
  if (options.file == "-" && isatty(STDOUT_FILENO) == 1) {
    throw FatalError(ErrorCode::kInvalid,
                     "an export is not for a terminal: give a file, or a pipe");
  }
  copy_out(cluster, name, options, [](Session& session, const Write& write) {
    std::optional<Progress> progress;
    or_throw(export_session(session, [&](ByteView data, uint64_t total_bytes) {
      if (!progress) progress.emplace(total_bytes);
      progress->add(data.size());
      return write(data);
    }));
  });
}

void run_import(const ClientOptions& cluster, const std::string& name, const std::string& file,
                bool replace) {
  const auto client = or_throw(Client::connect(cluster));
  const Input input = open_input(file);
  std::optional<Progress> progress(input.bytes);
  const auto read = [&](ByteSpan into) -> Result<size_t> {
    const size_t bytes = fread(into.data(), 1, into.size(), input.stream.get());
    if (ferror(input.stream.get()) != 0) return file_error("read", file);
    progress->add(bytes);
    return bytes;
  };
  const Session session = or_throw(import_session(client, name, read, {.replace = replace}));
  progress.reset();
  report_success(stdout, fmt::format("{}: imported {}\n", name, count_blocks(session.size())));
}

}  // namespace shardkeep::cli
