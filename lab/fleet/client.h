// A process that uses sessions, as lab/loadgen is in a real run.
#pragma once

#include "lab/fleet/history.h"
#include "lab/fleet/preload.h"
#include "session/context.h"

namespace shardkeep::fleet {

class Tenant;

class Client {
 public:
  Client(Cluster& cluster, size_t host, const std::string& name);
  ~Client();

  // Takes up its preloaded sessions one by one, as the owner that wrote them.
  void take_up(std::vector<PreloadedSession*> sessions, Duration over);
  bool is_taking_up() const { return !to_take_up_.empty(); }
  void start();
  void resume(const load::SessionPlan& plan, bool read_all);
  void depose(const std::string& session, bool zombie);
  void kill();

  const std::map<std::string, std::unique_ptr<Tenant>>& tenants() const { return tenants_; }
  Time now() const { return process.now(); }

  const Cluster& cluster;
  Process process;
  History history;
  std::optional<Context> context;
  uint64_t bytes_read = 0;
  uint64_t bytes_read_in_time = 0;
  uint64_t bytes_appended_in_time = 0;
  std::map<std::string, std::set<uint32_t>> lost_within_tolerance;

 private:
  void publish_from(size_t next, Duration gap);
  void take_up_next(Duration gap);

  Cluster& cluster_;
  std::map<std::string, std::unique_ptr<Tenant>> tenants_;
  std::vector<PreloadedSession*> to_take_up_;
  std::optional<Publisher> publisher_;
  Pending step_;
};

}  // namespace shardkeep::fleet
