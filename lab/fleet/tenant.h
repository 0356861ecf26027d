// One session in one process: taking it over, its load, and its deaths and rebirths. It follows
// lab/loadgen/tenant.cc.
#pragma once

#include "lab/fleet/traffic.h"

namespace shardkeep::fleet {

class Tenant {
 public:
  Tenant(Client& client, const load::SessionPlan& plan) : client_(client), plan_(plan) {}

  void take_up(std::function<void(const wire::SessionView&)> done);
  void start() { carry_on(client_.now()); }
  void resume(Time due, bool read_all);
  void depose() { deposed_ = true; }  // It runs on until it is fenced.

  bool is_deposed() const { return deposed_; }
  bool is_idle() const { return calls_ == 0 && (!traffic_ || traffic_->is_idle()); }
  const Traffic* traffic() const { return traffic_.get(); }

 private:
  using Then = std::function<void(bool ok)>;
  struct Streamed {
    StreamId stream;
    uint64_t call;
  };

  void warm_up(Time due, bool read_all);
  Streamed open_stream(Blocks which);
  void drain(Streamed streamed, std::function<void()> done);
  void carry_on(Time turns_from);
  void end_life();
  void begin_life();
  void create(Then then);
  void take_over(Then then);
  void retry(std::function<void()> attempt);
  uint64_t begin(const char* kind, std::string_view keys = "");
  template <typename T>
  void end(uint64_t call, const Result<T>& result, const std::string& keys = "");

  Client& client_;
  const load::SessionPlan& plan_;
  size_t life_ = 0;
  size_t calls_ = 0;
  bool deposed_ = false;
  std::unique_ptr<Traffic> traffic_;
  std::unique_ptr<Handle> opening_;
  Pending step_;
};

}  // namespace shardkeep::fleet
