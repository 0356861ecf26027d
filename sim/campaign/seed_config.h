// The configuration that a seed determines. Each seed switches off about half of the faults and
// actions, because a run with a little of everything seldom explores any of them deeply.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sim/cluster/cluster.h"

namespace shardkeep::sim {

enum class Fault : uint8_t {
  kCrash,         // The memory stays intact.
  kCrashToEmpty,  // Sometimes another machine takes the node's name.
  kCrashToOld,    // The memory goes back to what it was earlier.
  kCrashWithoutWitness,
  kCleanRestart,
  kRestartOfAll,  // With their memory intact: at once or in turn, and perhaps while etcd is frozen.
  kPowerLoss,
  kBlackout,  // Every node loses power, in the few seeds that allow so much destruction.
  kRackFlap,
  kPause,
  kIsolation,
  kDisaster,
  kCorruption,
  kRetirement,  // A machine dies for good, and a new one joins its rack.
  kDrain,
  kClientCrash,
  kEtcdFull,  // It excuses only calls that need to write to etcd.
  // The next five and kClientPause excuse a call that times out, however few racks are affected.
  kSlowHost,
  kPartition,      // Between random sets of hosts, often one way only.
  kFilter,         // Of one kind of request or reply.
  kHiddenHeaders,  // Of one extent, which leaves a gap in the log.
  kBadNetwork,
  // These excuse only what needs etcd's majority, and only while that is missing.
  kEtcdOutage,
  kEtcdElection,
  kEtcdStaleCopy,
  kClientPause,
  // Only with disks.
  kPowerCut,  // Of any number of nodes, or of the whole site.
  kDiskStall,
  kFailedFlush,
  // Only with forks. It excuses a call that times out.
  kLateChange,  // One kind of request or transaction arrives after the horizon or a sweep.
};

enum class Action : uint8_t {
  kAppend,
  kOverwrite,
  kTruncate,
  kDemote,
  kRead,
  kStream,
  kRestore,
  kRefresh,
  kResume,
  kOpen,
  kClose,
  kRemove,
  kTurn,      // A resume, one write and a close, as a stateless worker makes them.
  kPipeline,  // Several writes of any kind at once, of which some are made to fail.
  kCommit,    // A truncation, overwrites and appends as one write. Some are made to fail.
  kClaim,     // A resume with a label, or several rivals with one condition, which may be wrong.
  kRelease,
  kFindByOwner,
  kFollow,  // A read-only handle awaits changes, a few times in a row.
  kSnapshot,
  kListSnapshots,
  kReadSnapshot,
  kDropSnapshot,
  kRewind,
};

// What the operator does to one node or rack after another (maintenance.h).
enum class Procedure : uint8_t {
  kReboot,
  kReplace,      // By machines with new names, which start before or after the old ones stop.
  kDrain,        // And then replace.
  kChangeArena,  // And then go back to the old one.
  kResize,
  kRename,  // And then restart.
  kMove,    // To another rack.
  kChangeAddress,
  kMisconfigure,
};

// It is also the name of a counter.
const char* name_of(Procedure procedure);

struct SeedConfig {
  Shape shape;
  NetworkConditions conditions;
  EtcdBehaviour etcd;
  bool etcd_is_busy = false;  // Others write to it as fast as a large cluster would.
  uint64_t link_bytes_per_s = 0;
  int64_t max_skew_ppm = 0;
  Duration slowest_disk{};  // For a read or a commit.

  int rounds = 1;  // Each has faults, then healing and a convergence check.
  Duration round_length{};

  std::vector<Fault> faults;  // One is listed several times to make it more likely.
  Duration fault_gap{};
  Duration longest_fault{};
  double targeted_fault_chance = 0;  // Of a fault at a critical step of the protocol.
  // How many racks may lose memory, and how many may lose their votes, in one round.
  size_t racks_to_destroy = 0;
  size_t racks_to_restart = 0;

  std::optional<Procedure> procedure;  // After the last round.
  bool maintains_under_load = false;
  bool asks_ok_to_stop = false;  // Instead of waiting for `/readyz`.

  int clients = 1;
  int sessions = 1;
  std::vector<Action> actions;
  int actions_per_round = 0;
  uint32_t max_blocks = 0;
  uint32_t max_block_bytes = 0;
  Duration longest_ttl{};                // Of the sessions that have one. Zero if there are none.
  double evictable_share = 0;            // Of the workload's sessions.
  bool longest_names = false;            // Of sessions and of blocks.
  bool has_read_only_followers = false;  // Their clients have a node write marks back for them.
  bool largest_blocks = false;  // A few have the greatest size that is allowed, or one byte more.
  double forkable_share = 0;    // Of the workload's sessions.
  double forked_share = 0;      // Of those that are created while some snapshot is known.
  double mortal_share = 0;      // Of the workload's sessions, which then have a time to live.
  bool rivals_take_turns = false;      // No two resumes or removals of one session overlap.
  bool has_crowds_of_readers = false;  // All clients stream one snapshot at once.
  bool rolls_etcd_back = false;        // After the rounds (rollback.h).
  double short_deadline_share = 0;     // The share of calls with a deadline that is too short.
};

SeedConfig draw_config(uint64_t seed);
// Variants of a seed's configuration, which reach what chance alone hardly ever does.
// etcd's failures and drains outlast the calls, and no other fault excuses a timeout.
SeedConfig with_long_outages(SeedConfig config);
// So many sessions come and go that hints go in batches, and clerks group etcd's writes.
SeedConfig with_a_crowd(SeedConfig config);
std::string describe(const SeedConfig& config);

}  // namespace shardkeep::sim
