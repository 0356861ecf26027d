// The reads and writes of one owner. It draws them as lab/loadgen/traffic.cc does, from the same
// dice, so a seed gives the same arrivals here as in a real run.
#pragma once

#include <set>

#include "lab/fleet/client.h"
#include "lab/loadgen/rng.h"
#include "session/handle.h"

namespace shardkeep::fleet {

inline constexpr Duration kTimeout = 30s;

class Traffic {
 public:
  using Done = std::function<void(bool ok)>;

  Traffic(Client& client, const load::SessionPlan& plan, size_t life,
          std::unique_ptr<Handle> handle);

  void start(Time turns_from);
  void stop();
  // The block that shows that a resumed session can work.
  void append_after_resume(Time due, Done done);
  void note_lost(uint32_t index);

  Handle& handle() const { return *handle_; }
  const std::string& session() const { return handle_->log().manifest().name(); }
  bool is_idle() const { return reads_in_flight_ + writes_in_flight_ == 0; }
  uint64_t live_bytes() const { return live_bytes_; }

 private:
  // Only some calls are sampled. The others are recorded if they fail, and count in no latency.
  struct Call {
    const char* kind;
    Time due;
    size_t bytes = 0;
    uint64_t id = 0;
  };
  struct Arrivals {
    load::Dice dice;
    load::Pace pace;
    void (Traffic::*action)(Time due);
    Pending timer;
  };

  bool is_on(Time due) const { return !stopped_ && due < client_.cluster.end; }
  void schedule(Arrivals& arrivals, double after_s);
  void follow_on(Arrivals& arrivals, bool ok);
  void write_burst(Time due);
  void write_one(Time due, Done done);
  void read_one(Time due);
  void schedule_turn(size_t turn);
  void play(const load::Turn& turn, Time due);

  void write(std::optional<uint32_t> index, uint32_t bytes, Time due, Done done);
  void truncate(uint32_t blocks, Time due);
  void submit(Change change, Call call, Done done);
  Call begin(const char* kind, Time due, size_t bytes);
  void record(Call& call, const char* purpose);
  template <typename T>
  void end(Call call, const Result<T>& result, std::string keys);
  void adopt_the_handles_view();
  uint32_t settled_blocks() const;
  uint32_t draw_block_bytes();

  Client& client_;
  const load::SessionPlan& plan_;
  Arrivals writes_, reads_;
  load::Dice write_choices_, read_choices_;
  uint32_t next_block_bytes_ = 0;
  std::vector<uint32_t> sizes_;  // As they will be once the writes in flight are done.
  uint64_t live_bytes_ = 0;
  std::multiset<uint32_t> truncations_in_flight_;
  uint64_t truncations_begun_ = 0;
  size_t reads_in_flight_ = 0, writes_in_flight_ = 0, burst_in_flight_ = 0;
  bool plan_is_off_ = false;
  bool stopped_ = false;
  Pending turn_;
  std::unique_ptr<Handle> handle_;
};

}  // namespace shardkeep::fleet
