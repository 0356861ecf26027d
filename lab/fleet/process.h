// A simulated process: one thread that does one task at a time, with its timers and its calls. It
// is the Clock and the Transport of the production code. Events point to it, so it must outlive the
// engine's last run, even if it has been killed.
#pragma once

#include <deque>
#include <list>
#include <vector>

#include "lab/fleet/connections.h"
#include "lab/fleet/cpu.h"
#include "lab/fleet/network.h"
#include "lab/fleet/slow_start.h"
#include "wire/transport.h"

namespace shardkeep::fleet {

// Something for a process to do, which may have crossed the network.
class Task : public Packet {
 public:
  virtual void run() = 0;

  // Its place in the scheduler if it arrived at time zero. Without one, it runs as it arrives.
  std::optional<net::Rank> rank;
};

// A call that a process has made, and whose answer it may still want.
struct CallId {
  uint32_t place = 0;
  uint32_t use = 0;
};

class Process final : public Clock, public Transport {
 public:
  struct Limits {
    size_t connections = SIZE_MAX;  // Outgoing ones.
    uint32_t threads = 1;
    uint32_t weight = 1;
  };

  Process(Network& network, Host& host, uint64_t seed, Limits limits);

  Host& host() const { return host_; }
  Runtime& runtime() { return runtime_; }
  void serve(Service& service);

  Time now() const override { return shard_.now(); }
  Duration wall_time() const override { return now().time_since_epoch(); }
  Pending after(Duration delay, std::function<void()> fire) override;
  Pending when_idle(std::function<void()> fire) override;
  bool is_machine_busy() override { return scheduler_.is_machine_busy(); }
  // A timer that only the death of the process cancels.
  void at(Time time, std::function<void()> task);
  Pending call(const Address& to, const wire::Request& request, CallBuffers buffers,
               ReplyHandler on_reply) override;

  // For the preload, while no node fails: a request that costs nothing and gets no reply.
  void send_for_free(Host& to, std::shared_ptr<const wire::Request> request);

  // Runs it once the process is awake and has done all that came before.
  void take(std::unique_ptr<Task> task);
  // Sends it once the process has done what it is doing. `ahead_bytes` of it have crossed already.
  void send(std::unique_ptr<Packet> packet, Host& to, size_t header_bytes, size_t payload_bytes,
            size_t ahead_bytes = 0);

  void set_paused(bool paused);
  void kill();  // After all that used it is destroyed.

  // The index of the host at the other end of each connection that it has opened and not closed.
  std::vector<size_t> connected_hosts() const;
  // The runtime's, and those of the transport and the thread.
  std::map<std::string_view, uint64_t> counters() const;

 private:
  class Timer;
  class TimerEvent;
  class Wake;
  class Call;
  class Message;

  struct CallPlace {
    Call* call = nullptr;
    uint32_t use = 0;
  };

  struct RankedTask {
    std::unique_ptr<Task> task;
    Pending turn;
  };

  Pending set_timer(Duration delay, std::optional<net::Rank> rank, std::function<void()> fire);
  void run(Task& task);
  Time free_at() const { return std::max(now(), cpu_.busy_until()); }
  bool run_next();
  void wake_when_free();
  void wake();
  void charge(Duration serial, Duration on_bytes = {});
  void charge_for_receiving(const Message& message);
  void choose_connection(Call& call, Message& message, TrafficClass traffic, size_t bytes);
  Connection* connect(Message& message, size_t number);
  void send_request(std::unique_ptr<Message> message);
  void on_request(Message& message);
  void on_reply(Message& message);

  Shard& shard_;
  Network& network_;
  Host& host_;
  Service* service_ = nullptr;
  bool alive_ = true;
  bool paused_ = false;
  Time wake_at_ = Time::max();
  Cpu cpu_;
  net::Scheduler scheduler_{[this] { return free_at(); }, [this] { return cpu_.waits(); }};
  std::deque<std::unique_ptr<Task>> tasks_;
  std::list<RankedTask> ranked_tasks_;
  std::vector<CallPlace> calls_;
  std::vector<uint32_t> free_places_;
  Connections connections_;
  SlowStart slow_start_;
  uint64_t messages_sent_ = 0;
  uint64_t bytes_received_ = 0;
  Counters counters_;
  BufferPool buffers_;
  Random random_;
  Runtime runtime_;
};

}  // namespace shardkeep::fleet
