// Uses one session through all faults, and knows every state that it may be in. A pipeline of
// writes ends before the next call begins, so those states are a chain.
#pragma once

#include <deque>

#include "sim/campaign/claim_check.h"
#include "sim/cluster/script.h"

namespace shardkeep::sim::disks {

// What the users of one run share.
struct Stage {
  void fail(const std::string& why);
  void note_fault(const Host& host, Duration length);
  // Whether faults since then have hit etcd, that client, or more nodes than its blocks can spare.
  bool excuses_a_failure(const Host& client, Duration since);

  Random random;
  Cluster cluster;
  int largest_block = 0;
  int fragile_disks = 0;  // So many may lose what they have. No block's class allows fewer.
  bool is_mixed = false;  // Some nodes have no disk yet.
  bool is_all_critical = false;
  bool has_room = true;  // Otherwise a call may fail without any fault.
  bool is_working = true;
  std::map<const Host*, Duration> faulty_until = {};
  std::string violation = {};
};

class User {
 public:
  User(Stage& stage, std::string name);

  void work();  // Goes on by itself while the stage is working.
  bool is_idle() const { return is_idle_; }
  const std::string& name() const { return name_; }
  Client& client() const { return *client_; }

  // These run the world. The first needs a healed cluster, and the second follows a loss of disks
  // beyond the tolerance, after which an answer must be right or say that it may not be.
  void check_that_all_is_there();
  void check_that_no_loss_is_silent();

 private:
  using Texts = std::vector<std::string>;

  void go_on();
  void judge(const Error& error, const char* call);
  void create();
  void remove();
  void resume();
  void observe();
  void find_by_owner();
  void judge_claim(const std::string& wrong);
  void write_pipeline();
  void use_deposed();
  std::string draw_text();
  Change draw_change(Texts& state);
  void check_disks(const Log& log, const Change& change, uint32_t result);
  void check_fragments(const Log& log, const Change& change, uint32_t index);
  // Ends with whether it could read all blocks. The states before theirs are then ruled out.
  void read_all(const HandlePtr& handle, std::function<void(bool)> done);

  Stage& stage_;
  const std::string name_;
  Client* client_;
  std::weak_ptr<Handle> owner_;
  std::weak_ptr<Handle> deposed_;
  std::deque<Texts> states_;  // From the latest that anybody has seen on. Empty without a session.
  Duration began_{};          // The running calls.
  ClaimCheck claims_;
  std::optional<Claim> claim_;  // Unless a call that may change it has failed since.
  bool must_resume_ = false;
  bool must_remove_ = false;
  bool is_idle_ = false;
  int texts_made_ = 0;
  int newest_acknowledged_ = 0;  // Of the running pipeline.
};

}  // namespace shardkeep::sim::disks
