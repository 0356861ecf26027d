// Carries out the lab's orders, and answers each. lab/backends/simulated/run.py gives them.
#pragma once

#include "lab/fleet/client.h"

namespace shardkeep::fleet {

class Run {
 public:
  using Json = boost::json::object;

  explicit Run(const Json& order) : cluster_(order) {}
  Json obey(const Json& order);

 private:
  Json start_nodes();
  Json preload(const Json& order);
  Json start(const Json& order);
  Json advance(const Json& order);
  Json weigh(const Json& order);
  Json corrupt(const Json& order);
  Json set_faults(const Json& order);
  Json move(const Json& order);
  Json footprints();
  Json audit();
  Json finish(const Json& order);

  void set_host(const Json& state);
  void add_damage(HoldingKey key, RecordId id, const FakeRecord& record, Json& damage);

  std::deque<PreloadedSession> sessions_;
  Cluster cluster_;
  std::deque<Client> clients_;
  std::map<std::string, std::pair<const load::SessionPlan*, Client*>> owners_;
  std::map<ExtentId, std::vector<bool>> damaged_;
};

}  // namespace shardkeep::fleet
