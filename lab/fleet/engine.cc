#include "lab/fleet/engine.h"

#include <algorithm>

namespace shardkeep::fleet {
namespace {

constexpr Duration kNear = 2ms;
constexpr Time kStartTime = Time(1h);  // Far from zero, as a real clock is.

// Most windows are too short to sleep through. A waiting thread yields, because on a busy machine
// it should lose its core now, and not in the middle of a shard, where all others would wait for
// it.
uint32_t await_change(const std::atomic<uint32_t>& value, uint32_t from) {
  constexpr Duration kLongestSpin = 400us;
  const Time limit = std::chrono::steady_clock::now() + kLongestSpin;
  while (value == from) {
    std::chrono::steady_clock::now() > limit ? value.wait(from) : std::this_thread::yield();
  }
  return value;
}

// An event was last touched long ago or by another core, and takes several cache lines.
void prefetch(const Event* event) {
  for (size_t line = 0; line < 4; ++line) {
    __builtin_prefetch(reinterpret_cast<const char*>(event) + 64 * line, 1);
  }
}

}  // namespace

Shard::~Shard() {
  for (auto& inboxes : inboxes_) drain(inboxes);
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
  to.inboxes_[(window_ + 1) % 2][thread_].entries.push_back({due, posted_++, event.release()});
}

void Shard::drain(std::vector<Inbox>& inboxes) {
  for (const Inbox& inbox : inboxes) __builtin_prefetch(inbox.entries.data());
  for (Inbox& inbox : inboxes) {
    if (inbox.entries.empty()) continue;
    incoming_.insert(incoming_.end(), inbox.entries.begin(), inbox.entries.end());
    inbox.entries.clear();
  }
  std::ranges::sort(incoming_, {}, &Entry::order);
  for (const Entry& entry : incoming_) at(entry.due, std::unique_ptr<Event>(entry.event));
  incoming_.clear();
}

Shard::Heap* Shard::earliest() {
  if (far_.empty()) return near_.empty() ? nullptr : &near_;
  return near_.empty() || near_.front() < far_.front() ? &far_ : &near_;
}

// Repair cancels millions of deadlines a second, minutes before they are due.
void Shard::drop_cancelled() {
  std::erase_if(far_, [](const Entry& entry) {
    const bool is_cancelled = entry.event->is_cancelled();
    if (is_cancelled) delete entry.event;
    return is_cancelled;
  });
  std::make_heap(far_.begin(), far_.end());
  far_after_dropping_ = far_.size();
}

void Shard::run(size_t thread, uint32_t window, Time until) {
  thread_ = thread;
  window_ = window;
  next_due_ = Time::max();
  drain(inboxes_[window % 2]);
  if (far_.size() > 2 * far_after_dropping_) drop_cancelled();
  Heap* heap = earliest();
  for (; heap && heap->front().due < until; heap = earliest()) {
    std::pop_heap(heap->begin(), heap->end());
    const Entry entry = heap->back();
    heap->pop_back();
    // The next event is the first of either heap, and the one after it is likely a child of that.
    for (size_t i = 0; i < std::min<size_t>(3, heap->size()); ++i) prefetch((*heap)[i].event);
    now_ = entry.due;
    entry.event->fire(std::unique_ptr<Event>(entry.event));
  }
  if (heap) next_due_ = std::min(next_due_, heap->front().due);
  now_ = until;
}

Engine::Engine(size_t shards, size_t threads, Duration latency)
    : threads_(std::clamp<size_t>(threads, 1, shards)), latency_(latency), now_(kStartTime) {
  for (size_t number = 0; number < shards; ++number)
    shards_.emplace_back(number, threads_, now_, latency_);
  for (size_t thread = 1; thread < threads_; ++thread) {
    workers_.emplace_back([this, thread] { work_until(thread, ending_); });
  }
}

Engine::~Engine() {
  ending_ = true;
  signal();
}

void Engine::run_until(Time end) {
  if (end <= now_) return;
  end_ = end;
  has_reached_end_ = false;
  open_window(now_);
  work_until(0, has_reached_end_);
}

void Engine::open_window(Time first_due) {
  window_end_ = std::min(end_, std::min(end_, first_due) + latency_);
  shards_left_ = shards_.size();
  ++window_;
  signal();
}

// Whichever thread finishes a window opens the next, so the run waits for no particular one.
void Engine::close_window() {
  now_ = window_end_;
  if (now_ < end_) {
    return open_window(std::ranges::min_element(shards_, {}, &Shard::next_due_)->next_due_);
  }
  has_reached_end_ = true;
  signal();
}

void Engine::signal() {
  ++signals_;
  signals_.notify_all();
}

void Engine::work_until(size_t thread, const std::atomic<bool>& done) {
  for (uint32_t seen = signals_; !done; seen = await_change(signals_, seen)) work(thread, window_);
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
    shard.run(thread, window, window_end_);
    if (--shards_left_ == 0) return close_window();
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
