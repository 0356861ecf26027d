// `shardkeep accept-restore` without its IO. It has the seeds begin a new epoch, and then retraces
// and recovers every session (R8). It may be interrupted and run again at any point, and leaves
// alone what an earlier run has recovered.
#pragma once

#include <map>
#include <set>

#include "core/session/context/context.h"

namespace shardkeep::epoch {

struct Acceptance {
  uint64_t epoch = 0;
  bool has_begun_it = false;
  uint64_t recovered = 0;
  // These six include what earlier runs have found in this epoch.
  std::set<std::string> cut_short;             // Sessions whose end could not be confirmed.
  std::map<std::string, uint32_t> incomplete;  // With how many of their blocks cannot be read.
  // Retraced, and left for the operator to recover. Each is `incomplete`, or else has later records
  // that a recovery would free.
  std::set<std::string> held_back;
  std::set<std::string> lost;                     // Nothing is left of these.
  std::set<std::string> lost_for_now;             // Those of them that late nodes may have.
  std::map<std::string, std::string> unreadable;  // With why. Their manifests are damaged, say.
  // Sessions that etcd lacks. The nodes keep them, unless the options say otherwise.
  std::set<std::string> later;
  std::set<std::string> later_may_lack_parts;
  std::string later_error;  // Why not all of them could be listed, or given up.

  // What keeps the procedure from its end: the sessions that are left, each with why, and the nodes
  // for which they wait.
  std::map<std::string, std::string> left;
  std::set<std::string> silent_members;
  bool awaits_newer_nodes = false;
  std::set<std::string> lack_parts;  // Those that wait for that reason.
};

struct AcceptOptions {
  std::vector<Address> seeds;
  ClusterId cluster{};
  // For each step, and for how long sessions that are left are tried again while none gets further.
  Duration patience = 30s;
  bool even_if_unnoticed = false;  // Begins an epoch even if no seed has noticed a rollback.
  // Gives up what no member has, although nodes that joined after the snapshot might.
  bool without_newer_nodes = false;
  bool frees_later_sessions = false;
  bool waits_for_nodes = false;  // For those it waits without limit, whatever its patience.
  // Runs after each attempt that has left sessions waiting for nodes.
  std::function<void(const Acceptance&)> on_waiting = [](const Acceptance&) {};
};

[[nodiscard]] Pending accept_rollback(Context& context, AcceptOptions options,
                                      Callback<Acceptance> done);

}  // namespace shardkeep::epoch
