// One random history: its cluster, its workload, its faults and its oracle. Each of those has a
// file of its own. See docs/testing/simulator.md.
#pragma once

#include <fmt/format.h>

#include <deque>

#include "sim/cluster/script.h"
#include "sim/histories/holdings.h"
#include "sim/histories/run.h"
#include "sim/world/random.h"

namespace shardkeep::sim::histories {

using wire::Request;

class History {
 public:
  History(uint64_t seed, Options options);

  // Returns the first violation.
  std::string run();
  Duration now();

 private:
  struct Block {
    std::set<std::string> texts;                  // More than one after a write in doubt.
    bool excused = false;                         // A fault has left it fewer than k fragments.
    std::optional<Duration> called_lost_at = {};  // For good. It is when that call began.
    bool is_pinned = false;
  };
  struct Session {
    std::string name;
    CreateOptions options;
    Client* client;
    std::optional<wire::Manifest> manifest;
    std::weak_ptr<Handle> handle, reader, deposed;
    bool is_deposed = false;
    int life_of_reader = 0;
    std::vector<std::vector<Block>> states;  // That it has or may have had.
    std::vector<Block> blocks;
    size_t shortest = 0;  // Less than blocks.size() after a write in doubt.
    bool may_be_deleted = false, end_called_lost = false, recovered = false, end_excused = false,
         end_called_lost_for_good = false;
    bool knows_only_its_seeds = false;    // Its client has restarted, and has had no answer since.
    bool is_rolled_back = false;          // It has come from a snapshot, and is not recovered yet.
    bool must_be_whole = false;           // Its slots have every write for that recovery to find.
    bool is_intact = false;               // No node has lost anything since the snapshot either.
    bool has_met_a_forget = false;        // Of a node that had one of its slots.
    wire::Manifest undone;                // Its last manifest before the rollback.
    uint64_t open_in_the_snapshot = 0;    // That extent's position.
    bool is_whole_unless_listed = false;  // Its last state before the rollback is known.
    int life = 0;                         // Rises when it expires or is recovered.
    int calls_left = 0;
    Duration used_at{};
    Duration rescued_at = -1h;  // By a roll out of an extent that had no majority on calm nodes.
  };
  struct Health {
    int faults = 0, cuts = 0;
    Duration since{};
    bool is_taken_down = false, is_dead = false;
    Memory old_memory;
  };

  // Some bugs need a rare mix of faults, so some seeds are given over to one.
  enum class Theme : uint8_t {
    kNone,
    kAftermath,     // Machines die until blocks are lost, and the others keep crashing.
    kNewAddresses,  // Nodes restart at each other's addresses, as containers do.
  };

  static Theme theme_of(uint64_t seed);
  Shape draw_shape();
  void begin();

  // The workload: one call at a time for each session.

  void work(Session& session);
  void drop_handle(Session& session);
  void create(Session& session);
  void use_deposed(Session& session);
  void remove(Session& session);
  void recover(Session& session);
  void resume(Session& session, std::function<void()> then);
  void write(Session& session, Change::Kind kind, uint32_t index);

  // Through a read-only handle that stays open for as long as it works.
  void read_elsewhere(Session& session);
  void read(Session& session, uint32_t index, std::function<void()> then, bool elsewhere = false);
  void on_manifest(const wire::Manifest& manifest);
  void on_deleted(Session& session);
  void reset(Session& session);

  // The oracle.

  bool is_calm(Host& host, Duration since);
  Holdings on_all_nodes(Session& session);
  Holdings on_calm_nodes(Session& session, Duration since);
  static int margin_of(const Holdings& held, const Session& session, uint32_t index);

  // Just after a destructive fault. Whatever can still be read must stay so.
  void excuse(Session& session);
  void excuse_the_departed();  // After a member's record has changed.
  void watch_for_late_trims();
  void excuse_what_a_trim_takes(Session& session);  // Just before it arrives.
  void check_that_nothing_is_destroyed();
  void judge_error(Session& session, const char* call, const Error& error, Duration began,
                   std::optional<uint32_t> index);
  bool needs_a_node_that_has_moved(Session& session, uint32_t index, Duration since);

  // Once nothing has changed for a while, every call gets its answer, even if that is *lost*.
  bool is_a_hang(Session& session, const Error& error, Duration began, bool needs_room);
  bool has_a_calm_seed(Duration since);
  std::set<std::string> calm_racks(Duration since);
  static bool is_calm(const Health& of, Duration since);

  // `status` may trail the truth for some seconds, so only a claim that lasts counts.
  void check_status();
  Holdings on_reachable_nodes(Session& session);

  // After a yes, every block that can be read must survive the loss of that rack.
  void check_ok_to_stop();

  // Whatever a salvage finds is a state that the session once had, apart from lost blocks.
  void check_salvage(Session& session);
  std::string false_claim();
  void check_at_the_end(Session& session);
  std::string troubles();

  // The faults.

  enum {
    kCrash,
    kStop,
    kPause,
    kIsolate,
    kCut,
    kEtcd,
    kLateCommits,
    kDrain,
    kPauseRepair,
    kGrow,
    kFlap,
    kFilter,
    kReboot,
    kDeath,
    kNoWitness,
    kOldMemory,
    kCorrupt,
    kForget,
    kFaults,  // Any history may have those above.
    kExchange,
  };

  // Mostly nodes of one extent, often more than it tolerates, and at times their whole racks.
  std::vector<Node*> victims(int most);
  std::vector<Node*> victims_in_an_aftermath(bool to_die);
  void inject();
  void disturb_messages(int kind, const std::vector<Node*>& nodes, Duration length);
  void disturb_nodes(int kind, const std::vector<Node*>& nodes, Duration length);
  void take_down(Node& node, int kind, Duration length);
  void exchange_addresses(std::vector<Node*> nodes, Duration length);
  void corrupt(Node& node);
  void add_node(const std::string& rack, const std::string& zone);
  void cut(const std::vector<Host*>& hosts, GatePtr gate, Duration length);
  void disturb(std::vector<Host*> hosts, Duration length, std::function<void()> cure);
  // Only nodes that are off, as `forget` demands.
  void forget_nodes(bool even_if_they_return);
  void forget(const Node& node);
  void check_before_destroying();
  void undrain(const std::string& name);

  void heal_everything();
  Node* a_calm_node();
  void steer(std::function<void(wire::Steer&)> fill);
  void wait(Duration span);

  // Rollbacks of etcd.

  void consider_a_backup();
  // As incidents.md says, but applications go on. Nodes that are down stay so for a while.
  void roll_back_etcd();
  void calm_once_it_has_entered(Node& node, uint64_t epoch_of_the_snapshot);
  void check_that_all_have_entered();
  void find_in_the_snapshot(Session& session);
  // Runs the operator's command until it has recovered every session, beside all other faults.
  void accept_rollback(int era, uint64_t epoch_of_the_snapshot, Duration taken_at);
  uint32_t blocks_in_no_arena(const Session& session);
  void on_rolled_back_manifest(Session& session, const wire::Manifest& manifest);

  template <typename T>
  static std::string outcome(const Result<T>& result) {
    if (result) return "ok";
    return fmt::format("{} ({:.50})", name_of(result.error().code), result.error().message);
  }

  // A slot is "holder", "holder>incoming" or, if it is reversed, "holder<former holder". Each
  // parked node follows with a "+".
  std::string describe(const wire::Manifest& manifest);

  template <typename... Args>
  void say(fmt::format_string<Args...> format, Args&&... args) {
    if (options_.tells_story)
      fmt::print("{:11.6f} {}\n", now() / 1us / 1e6,
                 fmt::format(format, std::forward<Args>(args)...));
  }

  template <typename... Args>
  void fail(const std::string& kind, fmt::format_string<Args...> format, Args&&... args) {
    if (!violation_.empty() || is_ignored(kind)) return;
    violation_ = fmt::format("{}: {}", kind, fmt::format(format, std::forward<Args>(args)...));
    say("VIOLATION {}", violation_);
  }

  bool is_ignored(const std::string& kind) const { return options_.ignored.contains(kind); }

  const Options options_;
  const Theme theme_;
  Random random_;
  bool fills_up_ = false;
  int largest_block_ = 0;
  Cluster cluster_;
  const Duration longest_gap_ =
      one_of<Duration>(random_, {5s, 5s, 10s, 10s, 30s, 30s, 1min, 1min, 1min, 5min});
  Duration longest_fault_ = longest_gap_ * one_of(random_, {1, 4, 4, 30});
  const double lasting_share_ =
      one_of(random_, {0.0, 0.0, 0.1});  // Of faults that last until the end.
  const uint32_t most_blocks_ = one_of(random_, {3, 16, 16, 16, 200});
  int beyond_tolerance_ = one_of(random_, {0, 0, 1, 2, 4});
  double critical_share_ = one_of(random_, {0.0, 0.4, 1.0});
  const double strikes_at_changes_ = one_of(random_, {0.0, 0.05, 0.3});
  bool overwrites_ = chance(random_, 0.6), empty_blocks_ = chance(random_, 0.2),
       recovers_ = chance(random_, 0.7);
  const bool deletes_ = chance(random_, 0.2), rolls_back_ = chance(random_, 0.25);
  const bool gives_up_ = chance(random_, 0.5), forgets_the_living_ = chance(random_, 0.3),
             has_readers_ = chance(random_, 0.5);
  std::vector<int> faults_;
  std::deque<Session> sessions_;
  std::map<uint64_t, size_t> digests_by_version_;  // Of all sessions, in all their lives.
  std::map<size_t, uint64_t> versions_by_digest_;
  std::map<Host*, Health> health_;
  std::map<std::string, Health> drains_;
  std::map<int, std::pair<std::function<void()>, Pending>> active_;
  std::map<std::string, Duration> trims_held_since_;  // By their bytes.
  Duration think_ = 50ms, last_change_{}, last_destruction_ = -1s, last_corruption_ = -1h;
  int faults_made_ = 0, texts_made_ = 0, deaths_ = 0, partial_cuts_ = 0, strikes_left_ = 20;
  ptrdiff_t departed_ = 0;
  int era_ = 0;  // Rises when etcd is rolled back.
  bool rolling_back_ = false, working_ = true, injecting_ = true, has_forgotten_ = false;
  Revision backup_ = 0;
  Duration backup_at_{}, rolled_back_at_ = -1h;
  std::string violation_;
};

}  // namespace shardkeep::sim::histories
