// Virtual time on many threads. The world is cut into shards that affect each other only after a
// latency, so within a window of that length each can run by itself. The outcome depends on the
// shards, and not on the number of threads.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <thread>
#include <vector>

#include "base/runtime.h"

namespace shardkeep::fleet {

class Event {
 public:
  virtual ~Event() = default;
  virtual void fire(std::unique_ptr<Event> self) = 0;
  virtual bool is_cancelled() const { return false; }  // It may then be dropped at any time.
};

class alignas(64) Shard {
 public:
  Shard(uint64_t number, size_t threads, Time now, const Duration& latency)
      : latency_(latency), now_(now), posted_(number << 48) {
    inboxes_.fill(std::vector<Inbox>(threads));
  }
  ~Shard();

  Time now() const { return now_; }
  Duration latency() const { return latency_; }
  void at(Time due, std::unique_ptr<Event> event);
  // From this shard's thread. If `to` is another shard, `due` is at least the latency from now.
  void post(Shard& to, Time due, std::unique_ptr<Event> event);

 private:
  friend class Engine;

  struct Entry {
    Time due;
    uint64_t order;
    Event* event;
    bool operator<(const Entry& other) const {
      return due != other.due ? due > other.due : order > other.order;
    }
  };
  using Heap = std::vector<Entry>;
  // What one thread has posted to this shard.
  struct alignas(64) Inbox {
    std::vector<Entry> entries;
  };

  void run(size_t thread, uint32_t window, Time until);
  void drain(std::vector<Inbox>& inboxes);
  Heap* earliest();
  void drop_cancelled();

  const Duration& latency_;
  Time now_;
  Time next_due_ = Time::min();  // Of its own events, and of those that it has just posted.
  size_t thread_ = 0;            // The one that runs it, or ran it last.
  uint32_t window_ = 0;
  uint64_t scheduled_ = 0;
  uint64_t posted_;
  // Most far events are deadlines that were cancelled. Apart, they do not slow down the near ones.
  Heap near_, far_;
  size_t far_after_dropping_ = 0;
  std::vector<Entry> incoming_;
  alignas(64) std::array<std::vector<Inbox>, 2> inboxes_;  // For odd and for even windows.
  alignas(64) std::atomic<uint32_t> claimed_ = 0;
};

class Engine {
 public:
  Engine(size_t shards, size_t threads, Duration latency);
  ~Engine();

  Shard& shard(size_t number) { return shards_[number]; }
  Time now() const { return now_; }
  void set_latency(Duration latency) { latency_ = latency; }
  // Between runs the caller has the whole world to itself.
  void run_until(Time end);
  // Between runs: for long jobs that change nothing which they share.
  void for_each(size_t count, const std::function<void(size_t)>& job) const;

 private:
  void open_window(Time first_due);
  void close_window();
  void signal();
  void work_until(size_t thread, const std::atomic<bool>& done);
  void work(size_t thread, uint32_t window);

  const size_t threads_;
  Duration latency_;
  Time now_;
  Time end_{};
  Time window_end_{};
  std::deque<Shard> shards_;
  alignas(64) std::atomic<uint32_t> window_ = 0;
  alignas(64) std::atomic<size_t> shards_left_ = 0;
  alignas(64) std::atomic<uint32_t> signals_ = 0;  // Rises when `window_` or a flag has changed.
  std::atomic<bool> has_reached_end_ = false;
  std::atomic<bool> ending_ = false;
  std::vector<std::jthread> workers_;
};

}  // namespace shardkeep::fleet
