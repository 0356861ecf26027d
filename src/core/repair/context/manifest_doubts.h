// The sessions whose manifests this node must read again before it vouches for them.
//
// A copy is kept current by hints, which can be lost. One that lacks a holder hides that holder's
// failure from the steward. So a copy supports a verdict only if it was read from etcd after the
// last event that could matter, such as a change of any member, whether the copy names it or not.
// A first holder confirms all its copies at once, if no deputy has moved a slot (deputies.h).
#pragma once

#include <list>
#include <map>
#include <string>

#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

class ManifestDoubts {
 public:
  explicit ManifestDoubts(RepairContext& ctx) : ctx_(ctx) {}

  // The doubt lasts until a read succeeds that began at that time or later. `own_copy` is the
  // revision of a copy that only a deputy's moves can have outdated, or 0.
  void add(const std::string& session, Time time, Revision own_copy = 0);
  // Whether a doubt of that time or earlier lasts, and the sessions for which one does.
  bool has(const std::string& session, Time time) const;
  std::vector<std::string> sessions(Time time) const;

  // Reads as fast as etcd allows, for a survey. `done` runs once the present doubts have ended, or
  // if that takes too long. It may run at once.
  void hurry(std::function<void()> done);

 private:
  struct Doubt {
    Time first;
    Time last;
    Revision own_copy = 0;
  };
  struct Waiter {
    Time since;
    std::function<void()> done;
    Pending timer;
  };

  void read();
  void on_deputy_key(Revision moved_at, Time began);
  void read_manifests();
  void confirm(const std::string& session, Time began);
  void retry();
  void release_waiters();
  void go_on(Time began);
  void read_after(Duration pause);
  void release(std::list<Waiter>::iterator waiter, Duration after);

  RepairContext& ctx_;
  std::map<std::string, Doubt> doubts_;  // Only of sessions that are or lately were held here.
  std::list<Waiter> waiters_;
  std::string read_up_to_;
  bool awaits_deputy_key_ = false;
  bool hurries_ = false;
  bool is_at_leisure_ = false;  // `step_` is a pause that a survey may cut short.
  Pending step_;
};

}  // namespace shardkeep::repair
