// Makes sessions that expire or may be evicted, and so fills the disks. Each must stay whole for as
// long as it is promised, and stay gone once it has gone, whatever the power does.
#pragma once

#include "sim/disks/user.h"

namespace shardkeep::sim::disks {

class PassersBy {
 public:
  explicit PassersBy(Stage& stage) : stage_(stage) {}

  void work();  // Goes on by itself while the stage is working.
  // Runs a healed cluster until all that should have expired has, and deletes the rest.
  void check_that_all_leave();

 private:
  struct Visitor {
    std::string name;
    bool expires = false;
    Duration safe_for{};
    Duration used_at{};                 // The start of the last use that succeeded.
    std::shared_ptr<std::string> text;  // Of each block.
    uint32_t acknowledged = 0;
    bool has_gone = false;
  };

  void go_on();
  void look_at(Visitor& visitor);
  void judge(Visitor& visitor, const Error& error);
  void create();
  void append(Visitor& visitor, const std::weak_ptr<Handle>& handle, int count);
  void resume(Visitor& visitor);
  void read_from(uint32_t index, Visitor& visitor, const std::weak_ptr<Handle>& handle);
  void close(const std::weak_ptr<Handle>& handle);

  Stage& stage_;
  Random& random_ = stage_.random;
  World& world_ = stage_.cluster.world();
  Client& client_ = stage_.cluster.client("passers-by");
  std::deque<Visitor> visitors_;
  int names_made_ = 0;
  bool is_idle_ = false;
};

}  // namespace shardkeep::sim::disks
