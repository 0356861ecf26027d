// Requests and replies between processes: over TCP in src/net, and in virtual time in sim/.
#pragma once

#include <functional>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/runtime.h"
#include "wire/message.pb.h"

namespace shardkeep {

inline bool is_background(wire::Priority priority) { return priority >= wire::REPAIR_NO_MARGIN; }

// The caller's memory, used in place. The transport stops touching it before the reply's handler
// runs, or as soon as the call's Pending is destroyed.
struct CallBuffers {
  ByteView payload;  // Sent with the request.
  ByteSpan landing;  // Takes the reply's payload. An OK reply fills it exactly, or becomes INVALID.
};

using ReplyHandler = std::function<void(wire::Reply&)>;

class Transport {
 public:
  virtual ~Transport() = default;

  // Delivers the request at most once, in no particular order with others. A refused or broken
  // connection gives UNREACHABLE, but a silent peer may give nothing for ever: keep your own timer.
  // Cancelling drops the request if none of it has left yet.
  [[nodiscard]] virtual Pending call(const Address& to, const wire::Request& request,
                                     CallBuffers buffers, ReplyHandler on_reply) = 0;
};

// Sends the reply. Call it once, now or later; it does nothing if the caller has gone.
using Responder = std::function<void(const wire::Reply&, Bytes payload)>;

// The serving side of a node.
class Service {
 public:
  virtual ~Service() = default;

  // Where the `size` bytes of a request's payload should go, so that they reach the arena without a
  // copy. Given no memory, the transport skips the payload and hands over an empty one.
  virtual Bytes landing_for(const wire::Request& request, size_t size) = 0;

  // Requests come from outside: any field may hold anything.
  virtual void handle(const wire::Request& request, Bytes payload, Responder respond) = 0;
};

}  // namespace shardkeep
