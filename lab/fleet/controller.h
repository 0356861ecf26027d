// Executes the lab's commands on the simulated cluster, and answers each. They come from
// lab/backends/simulated/run.py.
#pragma once

#include "lab/fleet/client.h"

namespace shardkeep::fleet {

class Controller {
 public:
  using Json = boost::json::object;

  explicit Controller(const Json& command) : cluster_(command) {}
  Json execute(const Json& command);

 private:
  Json start_nodes();
  Json add_sessions(const Json& command);
  Json preload();
  Json start(const Json& command);
  Json advance(const Json& command);
  Json measure_damage(const Json& command);
  Json corrupt(const Json& command);
  Json set_faults(const Json& command);
  Json move(const Json& command);
  Json footprints();
  Json check_fragments();
  Json finish(const Json& command);

  void set_host(const Json& state);
  void add_damage(HoldingKey key, RecordId id, const FakeRecord& record, Json& damage);

  std::deque<PreloadedSession> sessions_;
  Cluster cluster_;
  std::deque<Client> clients_;
  // A session that is still parked has no client.
  std::map<std::string_view, std::pair<const PreloadedSession*, Client*>> owners_;
  uint64_t parked_bytes_ = 0;
  std::map<ExtentId, std::vector<bool>> damaged_;
};

}  // namespace shardkeep::fleet
