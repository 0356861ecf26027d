#include "core/flow/batcher.h"

#include <algorithm>

#include "core/flow/peers.h"
#include "core/flow/tuning.h"
#include "wire/batch.h"
#include "wire/reply.h"

namespace shardkeep {
namespace {

size_t bytes_of(CallBuffers buffers) {
  return buffers.payload.size() + buffers.receive_buffer.size();
}

const wire::SlotRef& slot_of(const wire::Request& request) {
  return request.has_get() ? request.get().slot() : request.put().slot();
}

// Calls share a message only if they agree in all of these.
auto route_of(const Peer& peer, const wire::Request& request) {
  const wire::SlotRef& slot = slot_of(request);
  return std::tuple(&peer, slot.extent(), slot.slot(), slot.incarnation(), request.body_case(),
                    request.priority());
}

}  // namespace

// One caller's share of a batch. The message is cancelled with the last of them.
struct Batcher::Part : Operation {
  ~Part() override;

  std::shared_ptr<Batch> batch;
  size_t index = 0;
  wire::Request request;
  ReplyHandler on_reply;
  CallBuffers buffers;
  size_t offset = 0;  // In the payload of the message or of its reply.
};

class Batcher::Batch : public std::enable_shared_from_this<Batch> {
 public:
  using Route = decltype(route_of(std::declval<Peer&>(), {}));

  Batch(Peer& peer, Route route) : peer_(peer), route_(std::move(route)) {}

  bool takes(const Route& route, size_t bytes) const {
    return route == route_ && parts_.size() < kMaxBatchParts && bytes_ + bytes <= 16 * kKiB;
  }

  void add(Part& part) {
    part.batch = shared_from_this();
    part.index = parts_.size();
    part.offset = std::exchange(bytes_, bytes_ + bytes_of(part.buffers));
    parts_.push_back(&part);
  }

  void remove(const Part& part) { parts_[part.index] = nullptr; }

  void send(Runtime& runtime) {
    bytes_ = 0;
    for (Part* part : std::exchange(parts_, {})) {
      if (part) add(*part);
    }
    if (parts_.size() > 1) return send_together(runtime);
    if (parts_.empty()) return;
    Part& only = *parts_.front();
    call_ = peer_.call(only.request, std::move(only.on_reply), only.buffers);
  }

 private:
  void send_together(Runtime& runtime) {
    runtime.counters.add("flow.calls_batched", parts_.size());
    wire::Request request;
    request.set_priority(parts_.front()->request.priority());
    wire::Batch& batch = *request.mutable_batch();
    *batch.mutable_slot() = slot_of(parts_.front()->request);
    buffer_ = runtime.buffers.take(bytes_);
    for (Part* part : parts_) {
      if (part->request.has_get()) {
        part->request.mutable_get()->clear_slot();
        batch.mutable_gets()->AddAllocated(part->request.release_get());
      } else {
        part->request.mutable_put()->clear_slot();
        batch.mutable_puts()->AddAllocated(part->request.release_put());
        batch.add_put_bytes(part->buffers.payload.size());
        copy_bytes(part->buffers.payload, buffer_.span.subspan(part->offset));
      }
    }
    const CallBuffers buffers = batch.gets().empty() ? CallBuffers{.payload = buffer_.span}
                                                     : CallBuffers{.receive_buffer = buffer_.span};
    call_ = peer_.call(
        request, [this](wire::Reply& reply) { on_reply(reply); }, buffers);
  }

  // A handler may cancel any of the parts.
  void on_reply(wire::Reply& reply) {
    const std::shared_ptr<Batch> keep = shared_from_this();
    if (reply.status() == wire::Reply::OK && reply.parts_size() != std::ssize(parts_)) {
      reply = reply_of(wire::Reply::INVALID, "the reply does not match the batch");
    }
    for (Part* const& part : parts_) {
      if (!part) continue;
      wire::Reply own = reply_for(*part, reply);
      if (own.status() == wire::Reply::OK) {
        const ByteSpan into = part->buffers.receive_buffer;
        copy_bytes(buffer_.span.subspan(part->offset, into.size()), into);
      }
      finish(part->on_reply, own);
    }
  }

  static wire::Reply reply_for(const Part& part, wire::Reply& whole) {
    if (whole.status() != wire::Reply::OK) return whole;
    wire::Reply own = std::move(*whole.mutable_parts(static_cast<int>(part.index)));
    own.set_request_arrived_ns(whole.request_arrived_ns());
    own.set_sent_ns(whole.sent_ns());
    own.set_arrived_ns(whole.arrived_ns());
    return own;
  }

  Peer& peer_;
  const Route route_;
  std::vector<Part*> parts_;  // Null where cancelled.
  size_t bytes_ = 0;
  Bytes buffer_;
  Pending call_;
};

Batcher::Part::~Part() { batch->remove(*this); }

bool Batcher::takes(const wire::Request& request, CallBuffers buffers) const {
  // A Get without bytes is a probe, which stays out after it is cancelled.
  const bool has_the_kind =
      request.has_put() ||
      (request.has_get() && request.get().further().empty() && bytes_of(buffers) > 0);
  return is_collecting_ && has_the_kind && bytes_of(buffers) <= flow::kLargestBatchedBytes;
}

Pending Batcher::add(Peer& peer, const wire::Request& request, ReplyHandler on_reply,
                     CallBuffers buffers) {
  auto part = std::make_unique<Part>();
  part->request = request;
  part->on_reply = std::move(on_reply);
  part->buffers = buffers;
  const Batch::Route route = route_of(peer, request);
  const auto found = std::find_if(collected_.rbegin(), collected_.rend(), [&](const auto& batch) {
    return batch->takes(route, bytes_of(buffers));
  });
  const bool is_new = found == collected_.rend();
  (is_new ? collected_.emplace_back(std::make_shared<Batch>(peer, route)) : *found)->add(*part);
  return part;
}

void Batcher::send_collected() {
  is_collecting_ = false;
  for (const std::shared_ptr<Batch>& batch : collected_) batch->send(runtime_);
  collected_.clear();
}

}  // namespace shardkeep
