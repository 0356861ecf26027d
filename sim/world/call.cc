#include "sim/world/call.h"

#include <algorithm>

#include "base/check.h"
#include "sim/world/random.h"
#include "sim/world/world.h"
#include "wire/relay.h"
#include "wire/reply.h"

namespace shardkeep::sim {
namespace {

constexpr size_t kFramingBytes = 80;
constexpr std::byte kRubbish{0xa5};

}  // namespace

class Call::Ticket final : public Operation {
 public:
  explicit Ticket(std::shared_ptr<Call> call) : call_(std::move(call)) {}
  ~Ticket() override { call_->on_reply_ = nullptr; }

 private:
  std::shared_ptr<Call> call_;
};

Pending Call::start(Process& caller, const Address& to, wire::Request request, CallBuffers buffers,
                    ReplyHandler on_reply) {
  auto call = std::make_shared<Call>(caller, std::move(request), buffers, std::move(on_reply));
  World& world = caller.world();
  call->from = &caller.host();
  call->to = world.network().find(to);
  if (call->to == nullptr) {
    call->break_off();
  } else if (chance(world.random(), 0.5)) {
    world.network().send(call);
  } else {
    // It waits for its connection or its turn, and a cancellation meanwhile withdraws it.
    world.scheduler().post(world.network().draw_delay() / 4,
                           [call] { call->network().send(call); });
  }
  return std::make_unique<Ticket>(std::move(call));
}

Call::Call(Process& caller, wire::Request request, CallBuffers buffers, ReplyHandler on_reply)
    : caller_(caller),
      request_(std::move(request)),
      buffers_(buffers),
      on_reply_(std::move(on_reply)) {
  this->request = &request_;
}

Network& Call::network() const { return caller_.world().network(); }

bool Call::depart() {
  if (reply == nullptr) {
    if (!is_awaited()) return false;
    load(buffers_.payload);
    return true;
  }
  if (server_ == nullptr) return reply_.status() == wire::Reply::UNREACHABLE;
  load(server_memory_.span);
  leave_server();
  // From here on the caller's memory may hold any part of the payload.
  if (!is_awaited() || in_flight_.empty()) return true;
  std::ranges::fill(buffers_.receive_buffer, kRubbish);
  for (const ByteSpan buffer : buffers_.further_buffers) std::ranges::fill(buffer, kRubbish);
  return true;
}

void Call::load(ByteView payload) {
  in_flight_.assign(payload.begin(), payload.end());
  Random& random = caller_.world().random();
  if (!payload.empty() && chance(random, network().conditions().flip_chance)) {
    one_of(random, in_flight_) ^= std::byte{1};
  }
}

void Call::arrive() {
  if (reply == nullptr) return reach_server();
  if (caller_.is_running()) return hand_over();
  caller_.when_running([self = shared_from_this()] { self->hand_over(); });
}

void Call::break_off() {
  caller_.world().scheduler().post(network().draw_delay(), [self = shared_from_this()] {
    self->reply_ = reply_of(wire::Reply::UNREACHABLE);
    self->reply = &self->reply_;
    self->arrive();
  });
}

size_t Call::size_bytes() const {
  return kFramingBytes + in_flight_.size() +
         (reply != nullptr ? reply_.ByteSizeLong() : request_.ByteSizeLong());
}

std::string Call::describe() const {
  const std::string payload = in_flight_.empty() ? "" : fmt::format(" +{}B", in_flight_.size());
  if (reply == nullptr) return request_.ShortDebugString() + payload;
  const auto* body = wire::Request::descriptor()->FindFieldByNumber(request_.body_case());
  wire::Reply rest = reply_;
  rest.clear_status();
  return fmt::format("{} to {} {}{}{}", wire::Reply::Status_Name(reply_.status()),
                     body != nullptr ? body->name() : "nothing", rest.ShortDebugString(), payload,
                     is_awaited() ? "" : " (cancelled)");
}

void Call::lose_server() {
  server_ = nullptr;
  if (responded_) {
    break_off();  // The reply still waits for the link, and will be withdrawn.
  } else {
    turn_round(reply_of(wire::Reply::UNREACHABLE));
  }
  server_memory_ = {};
}

void Call::reach_server() {
  server_ = to->listener;
  if (server_ == nullptr) return turn_round(reply_of(wire::Reply::UNREACHABLE));
  number_at_server_ = server_->calls_served_++;
  server_->serving_[number_at_server_] = shared_from_this();
  if (server_->is_running()) return receive_payload();
  server_->when_running([self = shared_from_this()] { self->receive_payload(); });
}

void Call::receive_payload() {
  if (in_flight_.empty()) return serve();
  server_memory_ = server_->service_for_(*from).receive_buffer_for(request_, in_flight_.size());
  check(server_memory_.size() == 0 || server_memory_.size() == in_flight_.size(),
        "a landing has the size of the payload");
  World& world = caller_.world();
  if (chance(world.random(), 0.75)) return serve();
  // Other events may run at the server between the first and the last byte of a payload.
  world.scheduler().post(network().draw_delay(), [self = shared_from_this()] {
    if (self->server_ != nullptr) self->server_->when_running([self] { self->serve(); });
  });
}

void Call::serve() {
  if (server_memory_.size() != 0) std::ranges::copy(in_flight_, server_memory_.span.begin());
  in_flight_.clear();
  if (needs_its_host(request_)) request_.set_from_host(std::string(host_in(from->address)));
  server_->service_for_(*from).handle(
      request_, std::exchange(server_memory_, {}),
      [self = shared_from_this()](const wire::Reply& answer, Bytes payload) {
        self->respond(answer, std::move(payload));
      });
}

void Call::respond(const wire::Reply& answer, Bytes payload) {
  check(!std::exchange(responded_, true), "a request is answered once");
  if (server_ == nullptr) return;
  server_memory_ = std::move(payload);
  request_stamp_ = stamp_of(server_->now());
  turn_round(answer);
}

void Call::leave_server() {
  std::exchange(server_, nullptr)->serving_.erase(number_at_server_);
  server_memory_ = {};
}

void Call::turn_round(const wire::Reply& answer) {
  if (server_ == nullptr) in_flight_.clear();
  reply_ = answer;
  reply = &reply_;
  std::swap(from, to);
  network().send(shared_from_this());
}

void Call::hand_over() {
  if (reply_.status() != wire::Reply::UNREACHABLE) caller_.last_replies_[from] = caller_.now();
  if (!is_awaited()) return;
  if (reply_.status() == wire::Reply::OK) {
    if (in_flight_.size() == buffers_.receive_bytes()) {
      buffers_.fill_from(in_flight_);
    } else {
      reply_ = reply_of(wire::Reply::INVALID);
    }
  }
  // The stamps are added last, to keep them out of traces.
  if (request_stamp_ != 0) {
    reply_.set_request_arrived_ns(request_stamp_);
    reply_.set_sent_ns(request_stamp_);
    reply_.set_arrived_ns(stamp_of(caller_.now()));
  }
  finish(on_reply_, reply_);
}

}  // namespace shardkeep::sim
