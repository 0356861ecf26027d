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
      const Outcome failure =
          clock().now() - began >= kDialTimeout ? Outcome::kTimedOut : Outcome::kRefused;
      dialer_.note_outcome(to_, stream ? Outcome::kConnected : failure);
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
  if (!may_try(to)) {
    runtime_.counters.add("net.dials_skipped");
    return runtime_.clock.after(0s, [done = std::move(done)] {
      done(Error{ErrorCode::kUnavailable, "not tried again yet, because so many peers refuse"});
    });
  }
  Queue* queue = excess_timeouts_ >= kMaxDoubtfulDials ? &to_other_peers_ : nullptr;
  if (silent_.contains(to)) queue = &to_silent_peers_;
  return std::make_unique<Request>(*this, queue, to, options, std::move(done));
}

// Each peer gets one try in a round whose length grows with their number, so none is passed over.
// A dial need not wait for that if no other has just been made.
bool Dialer::may_try(const Address& to) {
  const auto found = refusing_.find(to);
  if (found == refusing_.end() || refusing_.size() <= kManyRefusingPeers) return true;
  const Time now = runtime_.clock.now();
  const bool is_due = now - found->second >= std::ssize(refusing_) * kRefusedDialSpacing;
  if (!is_due && now < retried_at_ + kRefusedDialSpacing) return false;
  found->second = retried_at_ = now;
  return true;
}

// Turns are drawn at random. Callers retry in a fixed rhythm, so any fixed order could pass over
// the same peer every time.
void Dialer::start_waiting_dials(Queue& queue) {
  queue.next_turn = nullptr;
  while (queue.running < kMaxDoubtfulDials && !queue.waiting.empty()) {
    queue.waiting[runtime_.random.below(queue.waiting.size())]->start();
  }
}

void Dialer::note_outcome(const Address& to, Outcome outcome) {
  if (outcome == Outcome::kRefused) {
    refusing_[to] = runtime_.clock.now();
  } else if (refusing_.erase(to) > 0 && outcome == Outcome::kConnected) {
    refusing_.clear();  // Peers that stopped together usually return together.
  }
  if (outcome == Outcome::kTimedOut) {
    // A peer that stays dead says nothing new about our own link.
    if (!silent_.insert(to).second) return;
    // The count has room above the threshold, so that a few answers do not end the pacing.
    excess_timeouts_ = std::min(excess_timeouts_ + 1, 2 * kMaxDoubtfulDials);
  } else {
    silent_.erase(to);
    excess_timeouts_ -= std::min<size_t>(excess_timeouts_, 1);
  }
}

}  // namespace shardkeep::net
