// Merges the small Gets, or the small Puts, that are sent to one slot together into one message.
//
// A flow begins as many pieces as its window allows in one go, and collects them here meanwhile. So
// no call waits for a timer or for company, and batches grow only when the client or its link is
// behind. A call that is alone leaves as it is.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "wire/transport.h"

namespace shardkeep {

class Peer;

class Batcher {
 public:
  explicit Batcher(Runtime& runtime) : runtime_(runtime) {}

  // Both must be called in the same event.
  void begin_collecting() { is_collecting_ = true; }
  void send_collected();

  bool takes(const wire::Request& request, CallBuffers buffers) const;
  // The contract is that of Transport::call, except that a call which shares a message is dropped
  // only if all the others are cancelled too.
  [[nodiscard]] Pending add(Peer& peer, const wire::Request& request, ReplyHandler on_reply,
                            CallBuffers buffers);

 private:
  class Batch;
  struct Part;

  Runtime& runtime_;
  bool is_collecting_ = false;
  std::vector<std::shared_ptr<Batch>> collected_;
};

}  // namespace shardkeep
