// A simulated client process. It is the backend on which lab/loadgen's drivers run in virtual time.
#pragma once

#include "core/session/sessions.h"
#include "lab/fleet/history.h"
#include "lab/fleet/preload.h"
#include "lab/fleet/session.h"
#include "lab/loadgen/session_driver.h"

namespace shardkeep::fleet {

class Client final : public load::Backend {
 public:
  Client(Cluster& cluster, size_t host, const std::string& name);

  // Opens its preloaded sessions one by one, spread over a time, as the owner that wrote them.
  void open_preloaded(std::vector<PreloadedSession*> sessions, Duration over);
  bool is_opening() const { return !to_open_.empty(); }
  void start_traffic();
  void take_over(const load::SessionPlan& plan, bool read_all);
  void depose(const std::string& session, bool zombie);
  void kill();

  // These leave out sessions that another process has taken over.
  bool is_idle() const;
  uint64_t live_bytes() const;
  // The current generation of the session that the workload calls `name`, if it is open.
  const SimulatedSession* session(const std::string& name) const;

  void count_read(size_t bytes);
  void count_appended(size_t bytes);

  Time now() const override { return process.now(); }
  void at(Time time, std::function<void()> task) override { process.at(time, std::move(task)); }
  load::Payload make_payload(uint32_t bytes) override;
  void create(const std::string& name, const load::SessionPlan& plan, Expected expected,
              SessionCallback done) override;
  void resume(const std::string& name, const load::SessionPlan& plan, Expected expected,
              SessionCallback done) override;
  void remove(const std::string& name, Expected expected, std::function<void()> done) override;

  Cluster& cluster;
  Process process;
  History history;
  uint64_t bytes_read = 0;
  uint64_t bytes_read_in_time = 0;  // Before the end of the timed part.
  uint64_t bytes_appended_in_time = 0;
  std::map<std::string, std::set<uint32_t>> lost_within_tolerance;

 private:
  void publish_from(size_t next, Duration over);
  void open_next(Duration gap);
  void claim(const load::SessionPlan& plan, std::function<void()> done);
  load::SessionDriver& add_driver(const load::SessionPlan& plan);
  HandleCallback on_opened(uint64_t call, Expected expected, SessionCallback done);

  std::optional<Context> context_;
  std::map<std::string, load::SessionDriver> drivers_;
  std::map<uint64_t, Pending> calls_;  // To create, resume and delete, by their id in the history.

  // Of the preload:
  std::vector<PreloadedSession*> to_open_;
  std::optional<Publisher> publisher_;
  std::unique_ptr<Handle> opening_;
  Pending step_;
};

}  // namespace shardkeep::fleet
