#include "io/net/dialer.h"

#include <algorithm>

namespace shardkeep::net {

class Dialer::Request final : public Operation {
 public:
  // Without a queue it starts at once, and takes no turn.
  Request(Dialer& dialer, Queue* queue, Address to, SocketOptions options,
          Callback<std::unique_ptr<ByteStream>> done)
      : dialer_(dialer),
        queue_(queue),
        to_(std::move(to)),
        options_(options),
        done_(std::move(done)) {
    if (queue == nullptr || (queue->running < kMaxDoubtfulDials && queue->waiting.empty())) {
      start();
      return;
    }
    queue->waiting.push_back(this);
    step_ = clock().after(kDialTimeout, [this] {
      dialer_.runtime_.counters.add("net.dials_skipped");
      end(Error{ErrorCode::kUnavailable, "not tried, because so many other peers give no answer"});
    });
  }
  ~Request() override { leave_queue(); }

  void start() {
    has_started_ = true;
    Duration first_redial = kFirstRedialDelay;
    if (queue_ != nullptr) {
      ++queue_->running;
      std::erase(queue_->waiting, this);
      if (queue_ == &dialer_.to_silent_peers_) first_redial = kRedialDelayToSilentHost;
      if (!queue_->waiting.empty()) first_redial = kKernelRepeatsSynAfter;  // No second socket.
    }
    const auto on_dialled = [this, began = clock().now()](auto stream) {
      dialer_.note_outcome(to_, !stream && clock().now() - began >= kDialTimeout);
      end(std::move(stream));
    };
    step_ = net::dial(dialer_.io_, dialer_.runtime_, to_, options_, on_dialled, first_redial);
  }

 private:
  Clock& clock() const { return dialer_.runtime_.clock; }

  void end(Result<std::unique_ptr<ByteStream>> result) {
    leave_queue();
    finish(done_, std::move(result));
  }

  void leave_queue() {
    Queue* queue = std::exchange(queue_, nullptr);
    if (queue == nullptr) return;
    if (!has_started_) {
      std::erase(queue->waiting, this);
      return;
    }
    --queue->running;
    if (queue->waiting.empty() || queue->next_turn) return;
    queue->next_turn =
        clock().after(0s, [&dialer = dialer_, queue] { dialer.start_waiting_dials(*queue); });
  }

  Dialer& dialer_;
  Queue* queue_;
  const Address to_;
  const SocketOptions options_;
  Callback<std::unique_ptr<ByteStream>> done_;
  bool has_started_ = false;
  Pending step_;
};

Pending Dialer::dial(const Address& to, SocketOptions options,
                     Callback<std::unique_ptr<ByteStream>> done) {
  Queue* queue = excess_timeouts_ >= kMaxDoubtfulDials ? &to_other_peers_ : nullptr;
  if (silent_.contains(to)) queue = &to_silent_peers_;
  return std::make_unique<Request>(*this, queue, to, options, std::move(done));
}

// Turns are drawn at random. Callers retry in a fixed rhythm, so any fixed order could pass over
// the same peer every time.
void Dialer::start_waiting_dials(Queue& queue) {
  queue.next_turn = nullptr;
  while (queue.running < kMaxDoubtfulDials && !queue.waiting.empty()) {
    queue.waiting[runtime_.random.below(queue.waiting.size())]->start();
  }
}

// The count has room above the threshold, so that a few answers do not end the pacing.
void Dialer::note_outcome(const Address& to, bool timed_out) {
  if (timed_out) {
    silent_.insert(to);
    excess_timeouts_ = std::min(excess_timeouts_ + 1, 2 * kMaxDoubtfulDials);
  } else {
    silent_.erase(to);
    excess_timeouts_ -= std::min<size_t>(excess_timeouts_, 1);
  }
}

}  // namespace shardkeep::net
