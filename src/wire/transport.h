// The interfaces through which the core sends and serves requests. src/io/net implements them over
// TCP, and sim/ over a virtual network.
#pragma once

#include <functional>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/runtime.h"
#include "wire/message.pb.h"
#include "wire/reply.h"
#include "wire/traffic_class.h"

namespace shardkeep {

// To and from the time stamps in a reply. A false stamp may be any number, so its top bits are
// dropped and the difference of two never overflows.
inline uint64_t stamp_of(Time time) {
  return static_cast<uint64_t>(time.time_since_epoch().count());
}
inline Time time_of(uint64_t stamp) { return Time(Duration(stamp & (UINT64_MAX >> 3))); }

// A copy of the request that only this node will carry out (R15).
inline wire::Request addressed(wire::Request request, NodeId node, ClusterId cluster) {
  request.set_to_node(raw(node));
  request.set_to_cluster(raw(cluster));
  return request;
}

// Buffers of the caller, which the transport uses in place. It stops touching them before the
// reply's handler runs, or as soon as the call's Pending is destroyed.
struct CallBuffers {
  size_t receive_bytes() const {
    size_t bytes = receive_buffer.size();
    for (const ByteSpan buffer : further_buffers) bytes += buffer.size();
    return bytes;
  }
  // For a transport that has a whole payload of that size in its own memory.
  void fill_from(ByteView received) const {
    const auto fill = [&received](ByteSpan buffer) {
      copy_bytes(received.first(buffer.size()), buffer);
      received = received.subspan(buffer.size());
    };
    fill(receive_buffer);
    std::ranges::for_each(further_buffers, fill);
  }

  ByteView payload;  // Sent with the request.
  // The reply's payload fills this, and then each of the further ones, of which none is empty. An
  // OK reply that does not fill them exactly becomes INVALID.
  ByteSpan receive_buffer;
  // Optional. It is shown consecutive parts of the payload from its start, each just after it has
  // landed and on the thread that has it in its cache. It may not be shown all of them.
  std::function<void(ByteView)> on_received;
  std::span<const ByteSpan> further_buffers;
};

using ReplyHandler = std::function<void(wire::Reply&)>;

// When calls last failed before they had left this machine, and why.
struct LocalFailure {
  Time at = Time::min();          // It lacked a descriptor, a port, memory or the like.
  Time no_path_at = Time::min();  // It had no route, or its name server gave no answer.
  std::string what;
};

class Transport {
 public:
  virtual ~Transport() = default;

  // Delivers the request at most once, in no particular order relative to other calls. A refused or
  // broken connection gives UNREACHABLE. A silent peer may never produce a reply, so the caller
  // needs its own timeout. Cancelling drops the request if none of it has been sent yet.
  [[nodiscard]] virtual Pending call(const Address& to, const wire::Request& request,
                                     CallBuffers buffers, ReplyHandler on_reply) = 0;

  // Calls with the request `addressed`. A transport overrides this to save that copy.
  [[nodiscard]] virtual Pending call_node(const Address& to, NodeId node, ClusterId cluster,
                                          const wire::Request& request, CallBuffers buffers,
                                          ReplyHandler on_reply) {
    return call(to, addressed(request, node, cluster), std::move(buffers), std::move(on_reply));
  }

  // Has later calls to this address use a new connection, which a load balancer or a name with
  // several addresses may give to another node. Calls that are open go on.
  virtual void reconnect(const Address& /*to*/) {}

  // When any part of any reply last came from there, even one to a call that was cancelled. It is
  // Time::min() if that is not known.
  virtual Time last_arrival(const Address& /*from*/) const { return Time::min(); }
  virtual LocalFailure last_shortage() const { return {}; }
};

// Sends the reply. Call it once, now or later; it does nothing if the caller has gone.
using Responder = std::function<void(const wire::Reply&, Bytes payload)>;

// The serving side of a node.
class Service {
 public:
  virtual ~Service() = default;

  // Whether the request names another node or cluster. `handle` then only refuses it (R15).
  virtual bool is_for_another(const wire::Request& /*request*/) const { return false; }

  // Returns the memory into which the transport should read a request's payload of `size` bytes, so
  // that it reaches the arena without a copy. If this returns no memory, the transport skips the
  // payload and passes an empty one to `handle`.
  virtual Bytes receive_buffer_for(const wire::Request& request, size_t size) = 0;

  // Must validate every field, because requests come from outside the process.
  virtual void handle(const wire::Request& request, Bytes payload, Responder respond) = 0;
};

}  // namespace shardkeep
