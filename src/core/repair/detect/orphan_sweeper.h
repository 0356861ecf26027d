// Finds sessions that have no steward. A steward is one of a session's own holders, so when those
// lose their memory or are down, only etcd knows of the session. The first member that is up
// therefore reads all manifests, again and again. It reports such sessions as lost, and
// expires those of which nothing is left. spec/expiry.pml models the expiry.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/repair/detect/total_loss.h"

namespace shardkeep::repair {

class OrphanSweeper {
 public:
  explicit OrphanSweeper(RepairContext& ctx);

  void on_health();
  // Begins a sweep without the usual pause, unless the last one still vouches for the report.
  void hurry();
  void report(wire::RepairReport& report) const;
  size_t damaged_manifests() const;

  // The sessions whose voters are all down but may return, and which name any of these nodes. With
  // no nodes, all such sessions.
  std::vector<std::string> awaiting_nodes(const std::set<NodeId>& stopping) const;
  // The sessions that have lost their majority for good, and name any of these nodes. Empty if this
  // node should know them, and has yet to sweep.
  std::optional<std::vector<std::string>> with_remains_on(const std::set<NodeId>& nodes);
  // Whether these lists and the report are complete: this node has finished a sweep, and since that
  // began too few racks have failed or rebooted to take all voters from a session with a steward.
  bool knows_all() const;

 private:
  // A session whose open extent seems to have no majority that is up.
  struct Suspect {
    std::shared_ptr<const wire::Manifest> manifest;  // Null if it is damaged.
    SessionId id{};
    Revision changed_at = 0;   // Of the manifest that the rest is about.
    uint32_t lost_blocks = 0;  // 0 if it has a steward, which reports it.
    bool may_return = false;
    std::optional<Time> idle_since;  // When its loss was proven. Nobody can have used it since.

    bool is_reported() const { return lost_blocks > 0 || !manifest; }
  };
  // What a sweep allows this node to say of the sessions that are not suspects.
  struct Coverage {
    Time began{};
    std::set<NodeId> down;  // Or departed, since before then, so no session counted on them.
    std::optional<int> fewest_voters;  // Of a session that has a steward. A majority at most.
    bool has_skipped_some = false;
    int64_t sessions = 0;
  };
  using Step = void (OrphanSweeper::*)();

  bool is_our_job() const;
  bool may_have_missed_some() const;
  void begin_sweep();
  void list_names();
  void read_manifests();
  void give_up_sweep();
  void end_sweep();
  void examine_next();
  void count_on(int voters);
  void take_as_suspect();
  void find_steward();
  void conclude(bool is_lost);
  void on_proof(bool proven);
  void expire();
  void recheck_reported();
  bool is_cleared_by(const Suspect& known, const ManifestRead& read) const;
  void recheck_after(Duration pause);
  void then(Step step, Duration pause);

  const wire::Manifest& manifest() const { return *read_.manifest; }
  Suspect& suspect() { return suspects_.at(manifest().name()); }

  RepairContext& ctx_;
  std::map<std::string, Suspect> suspects_;  // At most one for each session in etcd.

  std::optional<Coverage> covered_;  // By the last complete sweep.

  // The sweep that is under way.
  std::optional<Coverage> covering_;  // Empty between sweeps.
  std::string listed_up_to_;
  bool has_more_names_ = false;
  std::deque<std::string> names_;
  std::deque<ManifestRead> reads_;
  Duration last_read_took_{};
  ManifestRead read_;  // The manifest that is being examined.
  Pending step_;

  Pending recheck_;
};

}  // namespace shardkeep::repair
