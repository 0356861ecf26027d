#include "lab/fleet/process.h"

#include "lab/fleet/costs.h"
#include "lab/fleet/traffic_class.h"

namespace shardkeep::fleet {
namespace {

Duration cost_of(size_t header_bytes, size_t payload_bytes) {
  return kCpuPerMessage + nanoseconds_for(header_bytes, kCpuNsPerHeaderByte) +
         nanoseconds_for(payload_bytes, kCpuNsPerPayloadByte);
}

// A task that crosses no link.
class LocalTask : public Task {
 public:
  explicit LocalTask(Process& process) : process_(process) {}
  void arrive(std::unique_ptr<Packet> self) override {
    process_.take(std::unique_ptr<Task>(static_cast<Task*>(self.release())));
  }

 private:
  Process& process_;
};

}  // namespace

class Process::Timer final : public Operation {
 public:
  ~Timer() override;

  TimerEvent* event = nullptr;
  std::function<void()> fire;
};

class Process::TimerEvent final : public LocalTask {
 public:
  TimerEvent(Process& process, Timer& set_by) : LocalTask(process), timer(&set_by) {
    timer->event = this;
  }
  ~TimerEvent() override {
    if (timer) timer->event = nullptr;
  }

  void arrive(std::unique_ptr<Packet> self) override {
    if (timer) LocalTask::arrive(std::move(self));
  }
  void run() override {
    if (!timer) return;
    timer->event = nullptr;
    finish(std::exchange(timer, nullptr)->fire);
  }

  Timer* timer;
};

Process::Timer::~Timer() {
  if (event) event->timer = nullptr;
}

class Process::Wake final : public Event {
 public:
  explicit Wake(Process& process) : process_(process) {}
  void fire(std::unique_ptr<Event> /*self*/) override { process_.wake(); }

 private:
  Process& process_;
};

// A request, its reply, or the news that the other end is unreachable.
class Process::Message final : public Task {
 public:
  Message(Process& caller, Host* callee, CallId id) : caller(caller), callee(callee), id(id) {}

  void arrive(std::unique_ptr<Packet> packet) override {
    std::unique_ptr<Message> self(static_cast<Message*>(packet.release()));
    const bool connected = refused || caller.network_.connects(caller.host_, *callee);
    if (!connected) return refuse(std::move(self), kGiveUpOnSilentHost);
    if (is_reply) return caller.take(std::move(self));
    server = callee->node;
    if (server) return server->take(std::move(self));
    const Shard& here = callee->shard();
    refuse(std::move(self),
           here.latency() + caller.network_.added_latency(*callee, caller.host_, here.now()));
  }

  void run() override { is_reply ? caller.on_reply(*this) : server->on_request(*this); }

  void refuse(std::unique_ptr<Message> self, Duration delay) {
    Shard& here = is_reply || !callee ? caller.shard_ : callee->shard();
    is_reply = refused = true;
    here.post(caller.shard_, here.now() + delay, std::move(self));
  }

  Process& caller;
  Host* callee;
  CallId id;
  Process* server = nullptr;
  bool dialled = false;
  bool is_reply = false;
  bool refused = false;
  std::string header;
  size_t payload_bytes = 0;
  size_t ahead_bytes = 0;  // Of the payload, or of the reply's.
  Duration ahead_time{};   // That those took.
  Time request_arrived{};
  Time sent{};
};

class Process::Call final : public Operation {
 public:
  Call(Process& process, size_t receive_buffer_bytes, ReplyHandler on_reply)
      : receive_buffer_bytes(receive_buffer_bytes),
        on_reply(std::move(on_reply)),
        process_(process) {
    if (process.free_places_.empty()) {
      process.free_places_.push_back(process.calls_.size());
      process.calls_.emplace_back();
    }
    const uint32_t place = process.free_places_.back();
    process.free_places_.pop_back();
    process.calls_[place].call = this;
    id = {place, process.calls_[place].use};
  }
  ~Call() override {
    process_.calls_[id.place] = {nullptr, id.use + 1};
    process_.free_places_.push_back(id.place);
  }

  CallId id;
  size_t receive_buffer_bytes;
  ReplyHandler on_reply;
  std::unique_ptr<Message> unsent;
  Pending transfer;

 private:
  Process& process_;
};

Process::Process(Network& network, Host& host, uint64_t seed)
    : shard_(host.shard()),
      network_(network),
      host_(host),
      connected_(kConnectionsPerPeer * network.size()),
      slow_start_(network, host),
      random_(seed),
      runtime_{*this, random_, counters_, buffers_} {}

void Process::serve(Service& service) {
  service_ = &service;
  host_.node = this;
}

Pending Process::after(Duration delay, std::function<void()> fire) {
  auto timer = std::make_unique<Timer>();
  timer->fire = std::move(fire);
  shard_.at(now() + std::max(delay, Duration{}), std::make_unique<TimerEvent>(*this, *timer));
  return timer;
}

void Process::at(Time time, std::function<void()> task) {
  class Deferred final : public LocalTask {
   public:
    Deferred(Process& process, std::function<void()> task)
        : LocalTask(process), task_(std::move(task)) {}
    void run() override { task_(); }

   private:
    std::function<void()> task_;
  };
  shard_.at(std::max(time, now()), std::make_unique<Deferred>(*this, std::move(task)));
}

Pending Process::call(const Address& to, const wire::Request& request, CallBuffers buffers,
                      ReplyHandler on_reply) {
  auto call = std::make_unique<Call>(*this, buffers.receive_buffer.size(), std::move(on_reply));
  Host* callee = network_.find(to);
  auto owned = std::make_unique<Message>(*this, callee, call->id);
  Message& message = *owned;
  if (!callee) {
    message.refuse(std::move(owned), {});
    return call;
  }
  request.SerializeToString(&message.header);
  message.payload_bytes = buffers.payload.size();
  const size_t connection = kConnectionsPerPeer * callee->index + connection_for(request);
  const TrafficClass traffic = class_of(request.priority());
  message.queue = queue_for(outbound_class(traffic));
  message.dialled = dials(connection);
  const size_t bytes = std::max(buffers.payload.size(), buffers.receive_buffer.size());
  if (bytes == 0 || callee == &host_) {
    send_request(std::move(owned));
    return call;
  }
  call->unsent = std::move(owned);
  const SlowStart::Route route{callee, connection, buffers.payload.empty(), message.queue,
                               queue_for(traffic)};
  call->transfer =
      slow_start_.transfer(route, bytes, [this, &call = *call, began = now()](size_t ahead_bytes) {
        if (ahead_bytes > 0) call.unsent->ahead_time = now() - began;
        call.unsent->ahead_bytes = ahead_bytes;
        send_request(std::move(call.unsent));
      });
  return call;
}

void Process::send_request(std::unique_ptr<Message> owned) {
  Message& message = *owned;
  if (message.dialled) {
    // The handshake of TCP takes a round trip.
    message.hold_up(2 * (kLatency + network_.added_latency(host_, *message.callee, now())));
  }
  send(std::move(owned), *message.callee, message.header.size(), message.payload_bytes,
       message.ahead_bytes);
}

void Process::send_for_free(Host& to, std::shared_ptr<const wire::Request> request) {
  class FreeRequest final : public LocalTask {
   public:
    FreeRequest(Process& node, std::shared_ptr<const wire::Request> request)
        : LocalTask(node), service_(*node.service_), request_(std::move(request)) {}
    void run() override {
      service_.handle(*request_, {}, [](const wire::Reply&, const Bytes&) {});
    }

   private:
    Service& service_;
    std::shared_ptr<const wire::Request> request_;
  };
  shard_.post(to.shard(), now() + shard_.latency(),
              std::make_unique<FreeRequest>(*to.node, std::move(request)));
}

bool Process::dials(size_t connection) {
  if (connected_[connection]) return false;
  connected_[connection] = true;
  counters_.add("net.dials");
  charge(kCpuPerDial);
  return true;
}

void Process::send(std::unique_ptr<Packet> packet, Host& to, size_t header_bytes,
                   size_t payload_bytes, size_t ahead_bytes) {
  ++messages_sent_;
  // The first bytes leave while the rest are being copied.
  charge(cost_of(header_bytes, 0));
  const size_t bytes = header_bytes + payload_bytes - std::min(payload_bytes, ahead_bytes);
  Packet::send(std::move(packet), host_, to, bytes, busy_until_);
  charge(nanoseconds_for(payload_bytes, kCpuNsPerPayloadByte));
}

void Process::on_request(Message& message) {
  charge(cost_of(message.header.size(), message.payload_bytes));
  bytes_received_ += message.header.size() + message.payload_bytes;
  if (message.dialled) counters_.add("net.accepted");
  wire::Request request;
  request.ParseFromString(message.header);
  Bytes payload;
  if (message.payload_bytes > 0)
    payload = service_->receive_buffer_for(request, message.payload_bytes);
  auto respond = [this, &caller = message.caller, id = message.id,
                  queue = queue_for(class_of(request.priority())),
                  ahead_bytes = message.ahead_bytes, arrived = message.tail(),
                  ahead_time = message.ahead_time](const wire::Reply& reply, const Bytes& bytes) {
    auto owned = std::make_unique<Message>(caller, &host_, id);
    Message& answer = *owned;
    answer.is_reply = true;
    answer.request_arrived = arrived - (bytes.size() == 0 ? ahead_time : Duration{});
    answer.sent = std::max(now(), busy_until_);
    answer.queue = queue;
    reply.SerializeToString(&answer.header);
    answer.payload_bytes = bytes.size();
    send(std::move(owned), caller.host_, answer.header.size(), bytes.size(), ahead_bytes);
  };
  service_->handle(request, std::move(payload), respond);
}

void Process::on_reply(Message& message) {
  if (!message.refused) {
    charge(cost_of(message.header.size(), message.payload_bytes));
    bytes_received_ += message.header.size() + message.payload_bytes;
  }
  const CallPlace place = calls_[message.id.place];
  if (place.use != message.id.use) return;
  wire::Reply reply;
  if (message.refused) {
    reply.set_status(wire::Reply::UNREACHABLE);
  } else {
    reply.ParseFromString(message.header);
    reply.set_request_arrived_ns(stamp_of(message.request_arrived));
    reply.set_sent_ns(stamp_of(message.sent));
    reply.set_arrived_ns(stamp_of(message.tail()));
  }
  if (reply.status() == wire::Reply::OK &&
      message.payload_bytes != place.call->receive_buffer_bytes) {
    reply.set_status(wire::Reply::INVALID);
  }
  place.call->transfer = nullptr;
  finish(place.call->on_reply, reply);
}

void Process::take(std::unique_ptr<Task> task) {
  if (!alive_) return;
  if (!paused_ && !waking_ && busy_until_ <= now()) return run(*task);
  tasks_.push_back(std::move(task));
  wake_when_free();
}

void Process::run(Task& task) {
  uncharged_cpu = {};
  task.run();
  charge({});
}

// Beside spinning threads, it waits for a slice of each whenever it has used up one of its own. So
// a thread with little to do is seldom held up, and one with much gets its fair share of the core.
void Process::charge(Duration cpu) {
  cpu += std::exchange(uncharged_cpu, {});
  const int64_t slices_ended = (cpu_used_ + cpu) / kSchedulerSlice - cpu_used_ / kSchedulerSlice;
  cpu_used_ += cpu;
  busy_until_ = std::max(busy_until_, now()) + cpu +
                slices_ended * host_.spinning_threads_per_core * kSchedulerSlice;
}

void Process::wake_when_free() {
  if (paused_ || tasks_.empty() || std::exchange(waking_, true)) return;
  shard_.at(std::max(busy_until_, now()), std::make_unique<Wake>(*this));
}

// A few tasks at once, a little early, save events.
void Process::wake() {
  constexpr Duration kBatch = 30us;
  while (!paused_ && !tasks_.empty() && busy_until_ <= now() + kBatch) {
    const std::unique_ptr<Task> task = std::move(tasks_.front());
    tasks_.pop_front();
    run(*task);
  }
  waking_ = false;
  wake_when_free();
}

void Process::set_paused(bool paused) {
  paused_ = paused;
  wake_when_free();
}

void Process::kill() {
  alive_ = false;
  tasks_.clear();
  if (host_.node == this) host_.node = nullptr;
}

std::map<std::string_view, uint64_t> Process::counters() const {
  auto values = counters_.values();
  values["net.messages_sent"] = messages_sent_;
  values["net.bytes_received"] = bytes_received_;
  values["cpu.microseconds"] = cpu_used_ / 1us;
  return values;
}

}  // namespace shardkeep::fleet
