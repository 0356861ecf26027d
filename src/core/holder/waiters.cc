#include "core/holder/waiters.h"

#include <algorithm>

#include "core/holder/tuning.h"
#include "core/paxos/mark.h"

namespace shardkeep {
namespace {

using wire::Reply;

HoldingKey key_of(const wire::SlotRef& slot) { return {ExtentId{slot.extent()}, slot.slot()}; }

// It reveals no vote, so it need not wait for a disk (R17).
Reply hint_for(const wire::Mark& known, const Reply& peeked) {
  if (peeked.status() != Reply::OK) return reply_of(peeked.status());
  return reply_of(precedes(known, peeked.vote().mark()) ? Reply::CONFLICT : Reply::OK);
}

}  // namespace

void Waiters::handle(const wire::Wait& wait, Responder respond) {
  const Reply peeked = peek(wait.slot());
  if (peeked.status() != Reply::OK) return respond(hint_for(wait.mark(), peeked), {});
  if (count_ == kMaxWaiters) {
    runtime_.counters.add("holder.waits_refused");
    return respond(reply_of(Reply::UNAVAILABLE, "this node has too many followers"), {});
  }
  Queue& queue = queues_[key_of(wait.slot())];
  queue.slot = wait.slot();
  queue.waiters.push_back({rank_of(wait.mark()), runtime_.clock.now(), std::move(respond)});
  ++count_;
  if (!tick_) tick_ = runtime_.clock.after(kWaitersTick, [this] { expire(); });
  if (!queue.turn && precedes(wait.mark(), peeked.vote().mark())) wake(queue);
}

// The owner's answer goes first.
void Waiters::on_accept(const wire::SlotRef& slot) {
  const auto found = queues_.find(key_of(slot));
  if (found == queues_.end() || found->second.turn || found->second.waiters.empty()) return;
  found->second.turn = runtime_.clock.after({}, [this, &queue = found->second] { wake(queue); });
}

Reply Waiters::peek(const wire::SlotRef& slot) {
  wire::Request request;
  *request.mutable_peek()->mutable_slot() = slot;
  return std::move(holder_.answer(request, {})->reply);
}

void Waiters::wake(Queue& queue) {
  queue.turn = nullptr;
  const Time now = runtime_.clock.now();
  const Reply peeked = peek(queue.slot);
  for (auto waiter = queue.waiters.begin(); waiter != queue.waiters.end();) {
    const Reply hint = hint_for(waiter->mark, peeked);
    if (hint.status() == Reply::OK) {
      ++waiter;
      continue;
    }
    if (const Time allowed = queue.paid_until - kHintsInABurst * kTimePerHint; allowed > now) {
      runtime_.counters.add("holder.hints_put_off");
      queue.turn = runtime_.clock.after(allowed - now, [this, &queue] { wake(queue); });
      return;
    }
    queue.paid_until = std::max(queue.paid_until, now) + kTimePerHint;
    const Responder respond = std::move(waiter->respond);
    waiter = queue.waiters.erase(waiter);
    --count_;
    respond(hint, {});
  }
}

// All that are due are answered in one turn, so those of one process share a packet.
void Waiters::expire() {
  const Time now = runtime_.clock.now();
  for (auto& [key, queue] : queues_) {
    std::list<Waiter>& waiters = queue.waiters;
    const auto is_due = [&] { return !waiters.empty() && now - waiters.front().since >= kWaitFor; };
    if (!is_due()) continue;
    const Reply peeked = peek(queue.slot);
    for (; is_due(); --count_) {
      const Waiter waiter = std::move(waiters.front());
      waiters.pop_front();
      waiter.respond(hint_for(waiter.mark, peeked), {});
    }
  }
  std::erase_if(queues_, [now](const auto& entry) {
    return entry.second.waiters.empty() && entry.second.paid_until <= now;
  });
  tick_ = queues_.empty() ? nullptr : runtime_.clock.after(kWaitersTick, [this] { expire(); });
}

}  // namespace shardkeep
