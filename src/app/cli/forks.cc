// The commands for snapshots and forks, with their flags.
#include <fmt/core.h>

#include <boost/json/value.hpp>

#include "app/cli/client_flags.h"
#include "app/cli/commands.h"
#include "app/cli/escaped.h"
#include "app/cli/sessions.h"
#include "app/daemon/fatal_error.h"
#include "core/session/write/change.h"
#include "io/monitor/json_text.h"

namespace shardkeep::cli {
namespace {

struct ForkFlags {
  ClientOptions cluster;
  std::string session;
  std::optional<uint64_t> snapshot;
  SnapshotOptions taking;
  bool json = false;
  std::string child;
  CreateOptions creating;
  std::optional<std::chrono::milliseconds> ttl;

  Client connect() const { return or_throw(Client::connect(cluster)); }
  Snapshot given() const { return {session, *snapshot}; }
};

// It only looks, so that a command which cannot be done as asked fences nobody.
Session open_forkable(Client& client, const std::string& name) {
  Session seen = or_throw(client.open(name));
  if (seen.options().forkable) return seen;
  throw FatalError(ErrorCode::kInvalid, "the session was not created with --forkable");
}

void run_snapshot(const ForkFlags& flags) {
  Client client = flags.connect();
  if (flags.taking.keep_last) open_forkable(client, flags.session);
  Session session =
      or_throw(flags.taking.keep_last ? client.resume(flags.session) : client.open(flags.session));
  fmt::print("{}\n", or_throw(noting_a_recovery(session).snapshot(flags.taking)).id);
}

// An id is a string in JSON, because many readers keep only 53 bits of a number.
void run_snapshots(const ForkFlags& flags) {
  const std::vector<Snapshot> snapshots = or_throw(flags.connect().snapshots(flags.session));
  if (flags.json) {
    boost::json::array all;
    for (const auto& [session, id, label, blocks] : snapshots)
      all.push_back({{"id", std::to_string(id)}, {"label", label}, {"blocks", blocks}});
    return fmt::print("{}\n", json_text(all));
  }
  fmt::print("{:>19} {:>8}  {}\n", "SNAPSHOT", "BLOCKS", "LABEL");
  for (const auto& [session, id, label, blocks] : snapshots)
    fmt::print("{:>19} {:>8}  {}\n", id, blocks, escaped(label));
}

void run_fork(const ForkFlags& flags) {
  CreateOptions options = flags.creating;
  options.ttl = flags.ttl.value_or(std::chrono::milliseconds(0));
  or_throw(flags.connect().fork(flags.given(), flags.child, options));
}

// It counts no more than the rewind will, which still decides: the owner may write on, and blocks
// whose headers are lost cannot be listed.
void check_rewind_fits(const Session& session, const Session& snapshot) {
  const Result<std::vector<BlockInfo>> ours = session.list();
  const Result<std::vector<BlockInfo>> theirs = snapshot.list();
  if (!ours || !theirs) return;
  size_t changes = theirs->size() < ours->size() ? 1 : 0;
  size_t bytes = 0;
  for (const BlockInfo& block : *theirs) {
    if (block.index < ours->size() && (*ours)[block.index].version == block.version) continue;
    ++changes;
    bytes += block.size;
  }
  if (const Status fits = check_commit_limits(changes, bytes); !fits) {
    throw FatalError(
        ErrorCode::kInvalid,
        "too much has changed since the snapshot, so fork it instead: " + fits.error().message);
  }
}

void run_rewind(const ForkFlags& flags) {
  Client client = flags.connect();
  const Session seen = open_forkable(client, flags.session);
  check_rewind_fits(seen, or_throw(client.open_snapshot(flags.given())));
  or_throw(or_throw(client.resume(flags.session)).rewind(flags.given()));
}

}  // namespace

void add_fork_commands(CLI::App& app) {
  const auto flags = std::make_shared<ForkFlags>();
  const auto add = [&](const char* name, const char* help, void (*run)(const ForkFlags&)) {
    CLI::App& command = add_client_command(app, flags->cluster, name, help);
    command.add_option("SESSION", flags->session)->required();
    return command.callback([flags, run] { run(*flags); });
  };
  const auto with_a_snapshot = [&](CLI::App* command) {
    add_snapshot(*command, "SNAPSHOT", flags->snapshot, "")->required();
    return command;
  };
  const auto fits = [](const std::string& label) {
    return label.size() <= kMaxSnapshotLabelBytes ? "" : "give at most 255 bytes";
  };

  CLI::App* take =
      add("snapshot", "Take a snapshot of a forkable session, and print its id", run_snapshot);
  take->add_option("--label", flags->taking.label, "For your own use")->check(fits);
  take->add_option("--keep-last", flags->taking.keep_last,
                   "Take the session from its owner, and drop all but so many of its snapshots")
      ->check(CLI::Range(1, kMaxSnapshots));

  add("snapshots", "List a session's snapshots, oldest first", run_snapshots)
      ->add_flag("--json", flags->json, "As one line of JSON");

  CLI::App* fork = with_a_snapshot(add(
      "fork", "Create a session that starts with a snapshot's blocks, and copies none", run_fork));
  fork->add_option("CHILD", flags->child, "The new session")->required();
  add_ttl(*fork, flags->ttl, "Delete it once it has been idle this long (default: none)");
  fork->add_flag("--evictable", flags->creating.evictable,
                 "Let it be deleted when it is idle and memory runs short");
  fork->add_flag("--forkable", flags->creating.forkable, "Let it have snapshots of its own");
  add_owner(*fork, flags->creating.owner);

  with_a_snapshot(add("rewind",
                      "Take a session from its owner, and give it a snapshot's blocks again",
                      run_rewind));
  with_a_snapshot(
      add("drop", "Drop a snapshot; its forks keep their blocks",
          [](const ForkFlags& given) { or_throw(given.connect().drop(given.given())); }));
}

}  // namespace shardkeep::cli
