#include "core/flow/heap_refusals.h"

#include "core/flow/tuning.h"
#include "wire/reply.h"

namespace shardkeep {

void HeapRefusals::note(const wire::Reply& reply) {
  if (reply.status() == wire::Reply::UNREACHABLE) return;
  if (reply.status() != wire::Reply::UNAVAILABLE || reply.detail() != kNoHeapLeft) {
    in_a_row_ = 0;
    return;
  }
  const Time now = clock_.now();
  if (now - std::exchange(last_, now) > flow::kLongestGapInHeapRefusals) in_a_row_ = 0;
  if (++in_a_row_ == 1) first_ = now;
  if (in_a_row_ < flow::kFewestHeapRefusals || now - first_ < flow::kHeapRefusalsFor) return;
  in_a_row_ = 0;
  telling_ = clock_.after({}, [this] {
    subscribers_.notify({ErrorCode::kUnavailable,
                         "the nodes refuse this tenant, because its unanswered requests and unread "
                         "replies take too much of their memory: make fewer calls at once, or "
                         "close its clients that are stuck"});
  });
}

}  // namespace shardkeep
