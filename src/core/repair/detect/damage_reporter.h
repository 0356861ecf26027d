// A holder's part in repair. It tells a session's steward what only a holder can see: a fragment
// that it has dropped as corrupt, a record for which no mark has followed, a write that fell
// short, or a task that has outlived its pass.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

class DamageReporter {
 public:
  explicit DamageReporter(RepairContext& ctx);

  void on_put(HoldingKey key) { last_put_[key] = ctx_.now(); }
  void on_short_write(const std::string& session) { alerts_[session].fell_short = true; }
  // The steward's counts are then out of date, as they are after damage.
  void on_late_task(const std::string& session) { raise(session, /*damaged=*/true); }
  // Alerts the session's new steward, in case it has missed the hint about the manifest.
  void hand_over(const std::string& session) { alerts_[session].hands_over = true; }
  // Whether that alert is unconfirmed. A busy session may have others at all times.
  bool awaits_steward(const std::string& session) const;

  // The sessions of which this node has dropped something as corrupt, and whose stewards have not
  // confirmed that they know it.
  std::vector<std::string> unreported_damage();

 private:
  struct Alert {
    bool look = false;
    bool damaged = false;
    bool fell_short = false;
    bool hands_over = false;
    int tries = 0;
    Time next_try{};
    Pending call;
  };

  void tick();
  void take_damage();
  void raise(const std::string& session, bool damaged);
  void find_orphans();
  bool send(const std::string& session, Alert& alert);

  RepairContext& ctx_;
  std::map<HoldingKey, Time> last_put_;
  std::map<std::string, Alert> alerts_;  // Only of sessions that are held here.
  Pending timer_;
};

}  // namespace shardkeep::repair
