// The clients' doings. They know nothing of one another: any of them resumes, opens or removes any
// session at any time, and a handle is used on long after it has been deposed.
#pragma once

#include <deque>
#include <vector>

#include "sim/campaign/oracle.h"
#include "sim/campaign/seed_config.h"

namespace shardkeep::sim {

class Workload {
 public:
  struct Session {
    Session(Court& court, std::string name) : referee(court, std::move(name)) {}

    Referee referee;
    std::vector<TenurePtr> tenures;  // The newest is last.
    bool thought_to_exist = false;
  };

  Workload(Court& court, const Mix& mix);
  ~Workload();

  void start();
  void stop() { next_deed_.reset(); }
  bool is_quiet() const;

  std::deque<Session>& sessions() { return sessions_; }

 private:
  void act_later();
  void act(Session& session, Deed deed);
  void take_turn(Session& session, Client& client);
  void act_through(Session& session, const TenurePtr& tenure, Deed deed);
  void write(Session& session, const TenurePtr& tenure, Edit::Kind kind);
  void write_pipeline(Session& session, const TenurePtr& tenure);
  Edit draw_edit(const Log& log, Edit::Kind kind);
  void spoil(const Log& log, Edit& edit);
  void close(Session& session, const TenurePtr& tenure);
  Referee::ThenWithHandle keep(Session& session);
  TenurePtr pick_tenure(Session& session, bool owner);
  std::string name_from(std::string name) const;
  Duration draw_timeout();

  Court& court_;
  const Mix& mix_;
  Random random_;
  std::deque<Session> sessions_;
  int names_given_ = 0;
  Pending next_deed_;
};

}  // namespace shardkeep::sim
