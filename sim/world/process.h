// A simulated process, from its start until it is killed. It provides the Runtime and the Transport
// for the code that runs in it.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "sim/world/network.h"
#include "wire/transport.h"

namespace shardkeep::sim {

class Call;
class World;

class Process final : public Clock, public Transport, public Executor {
 public:
  // The process's clock starts at an arbitrary time, and runs fast by `skew_ppm` parts per million.
  Process(World& world, Host& host, int64_t skew_ppm);

  World& world() { return world_; }
  Host& host() const { return host_; }
  const Address& address() const { return host_.address; }
  Runtime& runtime() { return runtime_; }
  Transport& transport() { return *this; }

  // Serves requests at the host's address until the process is killed.
  void listen(Service& service);
  // Gives each calling host its own service from now on, as a secure node does.
  using ServiceFor = std::function<Service&(const Host& caller)>;
  void serve_by_caller(ServiceFor service_for) { service_for_ = std::move(service_for); }

  // Like SIGSTOP and SIGCONT. Pauses nest.
  void pause();
  void resume();
  // Like SIGKILL: nothing more leaves or reaches the process, and its callers are told. Destroy the
  // objects that ran in it only afterwards, so that their destructors cannot send anything.
  void kill();
  bool is_alive() const { return alive_; }
  bool is_running() const { return alive_ && pauses_ == 0; }

  // Runs `work` now, or after the pause, or never if the process is dead by then.
  void when_running(std::function<void()> work);

  Time now() const override;
  // The same in all processes at the world's start, unless a host's is set wrong. It drifts apart
  // by their skews.
  Duration wall_time() const override { return 1h + host_.wall_clock_ahead + (now() - epoch_); }
  Pending after(Duration delay, std::function<void()> fire) override;
  bool is_machine_busy() override { return host_.extra_delay > Duration{}; }
  Pending run(size_t bytes, std::function<void()> work, std::function<void()> done) override;
  Pending call(const Address& to, const wire::Request& request, CallBuffers buffers,
               ReplyHandler on_reply) override;
  Pending call_node(const Address& to, NodeId node, ClusterId cluster, const wire::Request& request,
                    CallBuffers buffers, ReplyHandler on_reply) override;
  Time last_arrival(const Address& from) const override;

 private:
  friend Call;

  World& world_;
  Host& host_;
  Random random_;
  Runtime runtime_;
  const Time epoch_;
  const int64_t ticks_per_million_;
  Scheduler::Lane timers_;
  bool alive_ = true;
  int pauses_ = 0;
  std::vector<std::function<void()>> after_pause_;
  ServiceFor service_for_;
  // Calls that have reached this process, and whose reply has not left it.
  std::map<uint64_t, std::shared_ptr<Call>> serving_;
  uint64_t calls_served_ = 0;
  std::map<const Host*, Time> last_replies_;
};

}  // namespace shardkeep::sim
