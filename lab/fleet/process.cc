#include "lab/fleet/process.h"

#include <boost/container/small_vector.hpp>

#include "lab/fleet/costs.h"
#include "lab/fleet/traffic_class.h"
#include "wire/relay.h"

namespace shardkeep::fleet {
namespace {

Duration cost_of(size_t header_bytes) {
  return costs.per_message + nanoseconds_for(header_bytes, costs.ns_per_header_byte);
}

std::optional<net::Rank> rank_of_connection(TrafficClass traffic) {
  if (traffic != TrafficClass::kBackground) return {};
  return net::rank_of_idle_work({});
}

// A message's header. Most are short, and then need no memory of their own.
using Header = boost::container::small_vector<uint8_t, 64>;

void serialize(const google::protobuf::MessageLite& message, Header& header) {
  header.resize(message.ByteSizeLong(), boost::container::default_init);
  message.SerializeWithCachedSizesToArray(header.data());
}

// A message that lives on the stack, with its parts, unless it is long.
template <typename Proto>
class Parsed {
 public:
  explicit Parsed(const Header& header) {
    message_.ParseFromArray(header.data(), static_cast<int>(header.size()));
  }
  Proto& get() { return message_; }

 private:
  alignas(8) std::array<char, 2048> first_block_;
  google::protobuf::Arena arena_{first_block_.data(), first_block_.size()};
  Proto& message_ = *google::protobuf::Arena::CreateMessage<Proto>(&arena_);
};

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

  bool is_cancelled() const override { return timer == nullptr; }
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
  Message(Process& caller, Host& callers_host, Host* callee, CallId id)
      : caller(caller), callers_host(callers_host), callee(callee), id(id) {}

  void arrive(std::unique_ptr<Packet> packet) override {
    std::unique_ptr<Message> self(static_cast<Message*>(packet.release()));
    const Network& network = callers_host.rack.network;
    const bool connected = refused || network.connects(callers_host, *callee);
    if (!connected) return refuse(std::move(self), kGiveUpOnSilentHost);
    if (is_reply) return caller.take(std::move(self));
    server = callee->node;
    if (server) return server->take(std::move(self));
    const Shard& here = callee->shard();
    refuse(std::move(self),
           here.latency() + network.added_latency(*callee, callers_host, here.now()));
  }

  void run() override { is_reply ? caller.on_reply(*this) : server->on_request(*this); }

  void refuse(std::unique_ptr<Message> self, Duration delay) {
    Shard& here = is_reply || !callee ? caller.shard_ : callee->shard();
    is_reply = refused = true;
    header.clear();
    here.post(caller.shard_, here.now() + delay, std::move(self));
  }

  Process& caller;
  Host& callers_host;
  Host* callee;
  CallId id;
  Process* server = nullptr;
  bool dialled = false;    // It caused a new connection.
  TrafficClass traffic{};  // Of its connection.
  Time connected_at{};
  bool is_reply = false;
  bool refused = false;
  size_t payload_bytes = 0;
  size_t ahead_bytes = 0;  // Of the payload, or of the reply's.
  Duration ahead_time{};   // That those took.
  Time request_arrived{};
  Time sent{};
  Header header;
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
    leave_connection();
  }

  void leave_connection() {
    transfer = nullptr;
    if (run) std::exchange(run, nullptr)->end_call(process_.now());
    if (connection) --std::exchange(connection, nullptr)->open_calls;
  }

  CallId id;
  size_t receive_buffer_bytes;
  ReplyHandler on_reply;
  std::unique_ptr<Message> unsent;
  Connection* connection = nullptr;
  net::Run* run = nullptr;
  Pending transfer;

 private:
  Process& process_;
};

Process::Process(Network& network, Host& host, uint64_t seed, Limits limits)
    : shard_(host.shard()),
      network_(network),
      host_(host),
      cpu_(host, limits.threads, limits.weight),
      connections_(limits.connections),
      slow_start_(network, host),
      random_(seed),
      runtime_{*this, random_, counters_, buffers_} {}

void Process::serve(Service& service) {
  service_ = &service;
  host_.node = this;
}

Pending Process::after(Duration delay, std::function<void()> fire) {
  return set_timer(delay, {}, std::move(fire));
}

Pending Process::when_idle(std::function<void()> fire) {
  return set_timer({}, net::rank_of_idle_work({}), std::move(fire));
}

Pending Process::set_timer(Duration delay, std::optional<net::Rank> rank,
                           std::function<void()> fire) {
  auto timer = std::make_unique<Timer>();
  timer->fire = std::move(fire);
  auto event = std::make_unique<TimerEvent>(*this, *timer);
  event->rank = rank;
  shard_.at(now() + std::max(delay, Duration{}), std::move(event));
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
  auto call = std::make_unique<Call>(*this, buffers.receive_bytes(), std::move(on_reply));
  Host* callee = network_.find(to);
  auto owned = std::make_unique<Message>(*this, host_, callee, call->id);
  Message& message = *owned;
  if (!callee) {
    message.refuse(std::move(owned), {});
    return call;
  }
  serialize(request, message.header);
  message.payload_bytes = buffers.payload.size();
  const size_t bytes = std::max(buffers.payload.size(), buffers.receive_bytes());
  choose_connection(*call, message, class_of(request.priority()), bytes);
  const TrafficClass traffic = message.traffic;
  message.queue = queue_for(outbound_class(traffic));
  message.rank = net::rank_of(request, {});
  if (!message.rank) message.rank = rank_of_connection(traffic);
  if (bytes == 0 || callee == &host_) {
    send_request(std::move(owned));
    return call;
  }
  call->unsent = std::move(owned);
  const SlowStart::Route route{callee, buffers.payload.empty(), message.queue, queue_for(traffic)};
  call->transfer = slow_start_.transfer(call->connection->window, route, bytes,
                                        [this, &call = *call, began = now()](size_t ahead_bytes) {
                                          if (ahead_bytes > 0)
                                            call.unsent->ahead_time = now() - began;
                                          call.unsent->ahead_bytes = ahead_bytes;
                                          send_request(std::move(call.unsent));
                                        });
  return call;
}

void Process::send_request(std::unique_ptr<Message> owned) {
  Message& message = *owned;
  message.hold_up(std::max(message.connected_at - now(), Duration{}));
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

// As RpcClient::call does.
void Process::choose_connection(Call& call, Message& message, TrafficClass traffic, size_t bytes) {
  const size_t number = connection_for(*message.callee, traffic);
  const Connection* own = connections_.find(number);
  const bool is_open = own != nullptr;
  const bool shares =
      net::begins_on_shared_connection(traffic) && !(is_open && own->established_at <= now());
  message.traffic = shares ? TrafficClass::kInteractive : traffic;
  call.connection = connect(message, connection_for(*message.callee, message.traffic));
  message.connected_at = call.connection->established_at;
  if (!shares) return;
  call.run = &call.connection->runs[static_cast<size_t>(traffic)];
  call.run->begin_call(now(), bytes);
  if (call.run->has_become_long() && !is_open) --connect(message, number)->open_calls;
}

Connection* Process::connect(Message& message, size_t number) {
  const auto [connection, is_new] = connections_.begin_call(number);
  if (is_new) {
    counters_.add("net.dials");
    charge(costs.per_connection);
    const Duration one_way = costs.latency + network_.added_latency(host_, *message.callee, now());
    connection->established_at = now() + costs.handshake_round_trips * 2 * one_way;
  }
  message.dialled = message.dialled || is_new;
  return connection;
}

void Process::send(std::unique_ptr<Packet> packet, Host& to, size_t header_bytes,
                   size_t payload_bytes, size_t ahead_bytes) {
  ++messages_sent_;
  // The first bytes leave while the rest are being copied.
  charge(cost_of(header_bytes));
  const size_t bytes = header_bytes + payload_bytes - std::min(payload_bytes, ahead_bytes);
  Packet::send(std::move(packet), host_, to, bytes, cpu_.busy_until());
  charge({}, nanoseconds_for(payload_bytes, costs.ns_per_sent_byte));
}

void Process::charge_for_receiving(const Message& message) {
  charge(cost_of(message.header.size()) + (message.dialled ? costs.per_connection : Duration{}),
         nanoseconds_for(message.payload_bytes, costs.ns_per_received_byte));
  bytes_received_ += message.header.size() + message.payload_bytes;
}

void Process::on_request(Message& message) {
  charge_for_receiving(message);
  Parsed<wire::Request> parsed(message.header);
  wire::Request& request = parsed.get();
  if (needs_its_host(request))
    request.set_from_host(std::string(host_in(Network::address_of(message.callers_host))));
  Bytes payload;
  if (message.payload_bytes > 0)
    payload = service_->receive_buffer_for(request, message.payload_bytes);
  auto respond = [this, &caller = message.caller, &callers_host = message.callers_host,
                  id = message.id, traffic = message.traffic, ahead_bytes = message.ahead_bytes,
                  arrived = message.tail(),
                  ahead_time = message.ahead_time](const wire::Reply& reply, const Bytes& bytes) {
    auto owned = std::make_unique<Message>(caller, callers_host, &host_, id);
    Message& answer = *owned;
    answer.is_reply = true;
    answer.request_arrived = arrived - (bytes.size() == 0 ? ahead_time : Duration{});
    answer.sent = std::max(now(), cpu_.busy_until());
    answer.queue = queue_for(traffic);
    answer.rank = rank_of_connection(traffic);
    serialize(reply, answer.header);
    answer.payload_bytes = bytes.size();
    send(std::move(owned), callers_host, answer.header.size(), bytes.size(), ahead_bytes);
  };
  service_->handle(request, std::move(payload), respond);
}

void Process::on_reply(Message& message) {
  if (!message.refused) charge_for_receiving(message);
  const CallPlace place = calls_[message.id.place];
  if (place.use != message.id.use) return;
  Parsed<wire::Reply> parsed(message.header);
  wire::Reply& reply = parsed.get();
  if (message.refused) {
    reply.set_status(wire::Reply::UNREACHABLE);
  } else {
    reply.set_request_arrived_ns(stamp_of(message.request_arrived));
    reply.set_sent_ns(stamp_of(message.sent));
    reply.set_arrived_ns(stamp_of(message.tail()));
  }
  if (reply.status() == wire::Reply::OK &&
      message.payload_bytes != place.call->receive_buffer_bytes) {
    reply.set_status(wire::Reply::INVALID);
  }
  place.call->leave_connection();
  finish(place.call->on_reply, reply);
}

void Process::take(std::unique_ptr<Task> task) {
  if (!alive_) return;
  if (task->rank) {
    const net::Rank rank{task->rank->level, task->rank->due + now().time_since_epoch()};
    const auto place = ranked_tasks_.insert(ranked_tasks_.end(), {std::move(task)});
    place->turn = scheduler_.push(rank, [this, place] {
      const std::unique_ptr<Task> due = std::move(place->task);
      ranked_tasks_.erase(place);
      run(*due);
    });
  } else {
    tasks_.push_back(std::move(task));
  }
  if (!paused_ && cpu_.busy_until() <= now()) run_next();
  wake_when_free();
}

void Process::run(Task& task) {
  uncharged_cpu = {};
  task.run();
  charge({});
}

void Process::charge(Duration serial, Duration on_bytes) {
  cpu_.charge(now(), serial, on_bytes + std::exchange(uncharged_cpu, {}));
}

// As EventLoop::run_one does. Returns false if nothing is ready.
bool Process::run_next() {
  if (tasks_.empty() && scheduler_.ready_at() > free_at()) return false;
  if (cpu_.busy_until() < now()) cpu_.wake_up(now(), random_);
  if (tasks_.empty() || scheduler_.owed_at() <= free_at()) {
    scheduler_.take_turn();
    return true;
  }
  const std::unique_ptr<Task> task = std::move(tasks_.front());
  tasks_.pop_front();
  run(*task);
  return true;
}

void Process::wake_when_free() {
  if (paused_) return;
  const Time due = std::max(free_at(), tasks_.empty() ? scheduler_.ready_at() : now());
  if (due >= wake_at_) return;
  wake_at_ = due;
  shard_.at(due, std::make_unique<Wake>(*this));
}

// A few tasks at once, a little early, save events.
void Process::wake() {
  constexpr Duration kBatch = 30us;
  if (now() != wake_at_) return;  // An earlier one has taken its place.
  while (!paused_ && cpu_.busy_until() <= now() + kBatch) {
    if (!run_next()) break;
  }
  wake_at_ = Time::max();
  wake_when_free();
}

void Process::set_paused(bool paused) {
  paused_ = paused;
  wake_when_free();
}

void Process::kill() {
  alive_ = false;
  tasks_.clear();
  ranked_tasks_.clear();
  if (host_.node == this) host_.node = nullptr;
}

std::vector<size_t> Process::connected_hosts() const {
  std::vector<size_t> hosts;
  if (!alive_) return hosts;
  for (const Connection& one : connections_.all())
    hosts.push_back(one.number / kConnectionsPerPeer);
  return hosts;
}

std::map<std::string_view, uint64_t> Process::counters() const {
  auto values = counters_.values();
  values["net.messages_sent"] = messages_sent_;
  values["net.bytes_received"] = bytes_received_;
  values["cpu.microseconds"] = cpu_.used() / 1us;
  return values;
}

}  // namespace shardkeep::fleet
