#include "lab/fleet/engine.h"

#include <algorithm>

namespace shardkeep::fleet {
namespace {

constexpr Duration kNear = 2ms;
constexpr Time kStartTime = Time(1h);  // Far from zero, as a real clock is.

// Most windows are too short to sleep through. But a longer wait may be for a thread that needs
// this very core.
uint32_t await_change(const std::atomic<uint32_t>& value, uint32_t from) {
  constexpr Duration kLongestSpin = 400us;
  const Time limit = std::chrono::steady_clock::now() + kLongestSpin;
  while (value == from) {
    if (std::chrono::steady_clock::now() > limit) value.wait(from);
  }
  return value;
}

}  // namespace

Shard::~Shard() {
  for (auto& inbox : inboxes_) drain_inbox(inbox);
  for (const Heap* heap : {&near_, &far_}) {
    for (const Entry& entry : *heap) delete entry.event;
  }
}

void Shard::at(Time due, std::unique_ptr<Event> event) {
  Heap& heap = due - now_ < kNear ? near_ : far_;
  heap.push_back({due, scheduled_++, event.release()});
  std::push_heap(heap.begin(), heap.end());
}

void Shard::post(Shard& to, Time due, std::unique_ptr<Event> event) {
  if (&to == this) return at(due, std::move(event));
  next_due_ = std::min(next_due_, due);
  Event* posted = event.release();
  posted->due_ = due;
  posted->order_ = posted_++;
  std::atomic<Event*>& inbox = to.inboxes_[(window_ + 1) % 2];
  posted->next_ = inbox.exchange(posted, std::memory_order_relaxed);  // Unread in this window.
}

void Shard::drain_inbox(std::atomic<Event*>& inbox) {
  for (Event* posted = inbox.exchange(nullptr); posted; posted = posted->next_) {
    incoming_.push_back(posted);
  }
  std::ranges::sort(incoming_, {}, &Event::order_);
  for (Event* posted : incoming_) at(posted->due_, std::unique_ptr<Event>(posted));
  incoming_.clear();
}

Shard::Heap* Shard::earliest() {
  if (far_.empty()) return near_.empty() ? nullptr : &near_;
  return near_.empty() || near_.front() < far_.front() ? &far_ : &near_;
}

void Shard::run(uint32_t window, Time until) {
  window_ = window;
  next_due_ = Time::max();
  drain_inbox(inboxes_[window % 2]);
  Heap* heap = earliest();
  for (; heap && heap->front().due < until; heap = earliest()) {
    std::pop_heap(heap->begin(), heap->end());
    const Entry entry = heap->back();
    heap->pop_back();
    now_ = entry.due;
    entry.event->fire(std::unique_ptr<Event>(entry.event));
  }
  if (heap) next_due_ = std::min(next_due_, heap->front().due);
  now_ = until;
}

Engine::Engine(size_t shards, size_t threads, Duration latency)
    : threads_(std::clamp<size_t>(threads, 1, shards)), latency_(latency), now_(kStartTime) {
  for (size_t number = 0; number < shards; ++number) shards_.emplace_back(number, now_, latency_);
  for (size_t thread = 1; thread < threads_; ++thread) {
    workers_.emplace_back([this, thread] { run_worker(thread); });
  }
}

Engine::~Engine() {
  ending_ = true;
  ++window_;
  window_.notify_all();
}

void Engine::run_until(Time end) {
  for (Time next = now_; now_ < end; now_ = window_end_) {
    window_end_ = std::min(end, std::min(end, next) + latency_);
    shards_left_ = shards_.size();
    const uint32_t window = ++window_;
    window_.notify_all();
    work(0, window);
    await_change(finished_, window - 1);
    next = std::ranges::min_element(shards_, {}, &Shard::next_due_)->next_due_;
  }
}

void Engine::run_worker(size_t thread) {
  for (uint32_t window = await_change(window_, 0); !ending_;
       window = await_change(window_, window)) {
    work(thread, window);
  }
}

// Each thread begins with its own shards, which are in its cache, and then takes what is left. So
// a thread that has lost its core between two shards holds nobody up.
void Engine::work(size_t thread, uint32_t window) {
  const size_t count = shards_.size();
  const size_t first = thread * count / threads_;
  const size_t own = (thread + 1) * count / threads_ - first;
  for (size_t i = 0; i < count; ++i) {
    Shard& shard = shards_[(i < own ? first + i : first + count + own - 1 - i) % count];
    uint32_t last = window - 1;
    if (shard.claimed_ != last || !shard.claimed_.compare_exchange_strong(last, window)) continue;
    shard.run(window, window_end_);
    if (--shards_left_ > 0) continue;
    finished_ = window;
    finished_.notify_one();
  }
}

void Engine::for_each(size_t count, const std::function<void(size_t)>& job) const {
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < threads_) {
    threads.emplace_back([&] {
      for (size_t i = next++; i < count; i = next++) job(i);
    });
  }
}

}  // namespace shardkeep::fleet
