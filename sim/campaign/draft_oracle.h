// What callers may be told about drafts and the sessions that they replace (R20). Sessions and
// drafts are known by their ids. `began` is when the call that gave the answer was made.
#pragma once

#include <map>

#include "sim/campaign/verdict.h"
#include "sim/cluster/cluster.h"

namespace shardkeep::sim {

class DraftOracle {
 public:
  DraftOracle(Cluster& cluster, Verdict& verdict);

  void on_publishing(const Log& draft);
  // By an answer of any kind, or by the death of its process.
  void on_publisher_ended(uint64_t draft);
  void on_called_published(uint64_t draft);
  void on_refused(uint64_t draft);
  void on_found(uint64_t session, bool is_a_resume, Duration began);
  void on_not_found(Duration began);
  // Only for calls that had enough nodes, and members of etcd with all that was committed.
  void on_timed_out(Duration began);
  void on_deleting() { ++deletions_; }
  void on_deletion_ended(bool succeeded, Duration began);

 private:
  static constexpr Duration kNotYet = Duration::max();
  struct Fate {
    uint64_t heir = 0;
    Duration resumed_at = Duration::min();
    Duration publisher_ended_at = kNotYet;
    Duration decided_at = kNotYet;
    Duration called_published_at = kNotYet;
    Duration deleted_at = kNotYet;
    Duration found_at = kNotYet;
    bool is_a_draft = false;
    bool got_the_name = false;
    bool was_replaced = false;
    bool was_refused = false;
    bool lacked_a_block = false;
  };

  void on_manifest(const wire::Manifest& manifest);
  void on_link(uint64_t draft);
  void check_decisions();
  Duration now() const { return cluster_.world().now(); }

  Cluster& cluster_;
  Verdict& verdict_;
  std::map<uint64_t, Fate> fates_;
  int deletions_ = 0;  // In progress.
  Duration deletion_ended_at_{};
  Duration found_since_a_deletion_at_ = kNotYet;
};

}  // namespace shardkeep::sim
