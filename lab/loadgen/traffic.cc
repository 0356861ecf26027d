#include "traffic.h"

namespace shardkeep::load {
namespace {

// Keeps a flat-out session from spinning while its calls fail at once, or it has nothing to read.
constexpr std::chrono::milliseconds kIdleDelay{10};

}  // namespace

Traffic::Traffic(Backend& backend, const SessionPlan& plan, Owner& owner, uint64_t seed)
    : backend_(backend),
      plan_(plan),
      owner_(owner),
      write_times_(seed, 1),
      read_times_(seed, 2),
      write_choices_(seed, 3),
      read_choices_(seed, 4) {}

void Traffic::start(Time from, Time turns_from) {
  if (plan_.bursts.flat_out || plan_.bursts.per_s > 0) {
    next_block_ = backend_.make_payload(draw_block_bytes());
  }
  if (plan_.bursts.flat_out)
    backend_.at(from, [this] { continue_flat_out(true, &Traffic::write_burst); });
  if (plan_.reads.flat_out)
    backend_.at(from, [this] { continue_flat_out(true, &Traffic::read_one); });
  schedule(write_times_, plan_.bursts, from, &Traffic::write_burst);
  schedule(read_times_, plan_.reads, from, &Traffic::read_one);
  const double from_s = backend_.seconds_at(turns_from);
  schedule_turn(std::ranges::lower_bound(plan_.turns, from_s, {}, &Turn::at_s) -
                plan_.turns.begin());
}

void Traffic::stop() {
  stopped_ = true;
  next_block_ = {};
}

bool Traffic::is_on(Time due) const { return !stopped_ && !owner_.fenced() && due < backend_.end; }

void Traffic::schedule(Rng& rng, Pace pace, Time after, Action action) {
  if (pace.per_s <= 0) return;
  const double due_s = backend_.seconds_at(after) + rng.poisson_gap_s(pace.per_s);
  if (due_s >= backend_.seconds_at(backend_.end)) return;
  backend_.at(backend_.time_at(due_s), [this, &rng, pace, action, due = backend_.time_at(due_s)] {
    if (!is_on(due)) return;
    (this->*action)(due);
    schedule(rng, pace, due, action);
  });
}

void Traffic::continue_flat_out(bool ok, Action action) {
  const Time now = backend_.now();
  if (!is_on(now)) return;
  if (ok) return (this->*action)(now);
  backend_.at(now + kIdleDelay, [this, action] { continue_flat_out(true, action); });
}

void Traffic::write_burst(Time due) {
  burst_in_flight_ += plan_.burst;
  for (uint32_t i = 0; i < plan_.burst; ++i) {
    write_one(due, [this](const Status& status) {
      if (--burst_in_flight_ == 0 && plan_.bursts.flat_out)
        continue_flat_out(status.ok(), &Traffic::write_burst);
    });
    next_block_ = backend_.make_payload(draw_block_bytes());
  }
}

void Traffic::write_one(Time due, Owner::Done done) {
  const Reason reason{"load", due};
  const uint32_t blocks = owner_.sizes().size();
  if (write_choices_.chance(plan_.truncate) && blocks >= 4) {
    owner_.truncate(blocks - 1 - write_choices_.below(blocks / 4), reason);
  }
  const uint32_t settled = owner_.settled_blocks();
  if (write_choices_.chance(plan_.overwrite) && settled > 0) {
    const uint32_t index = write_choices_.zipf(settled, plan_.skew);
    owner_.overwrite(index, std::move(next_block_), reason, std::move(done));
  } else {
    owner_.append(std::move(next_block_), false, reason, std::move(done));
  }
}

void Traffic::read_one(Time due) {
  const auto next = [this](bool ok) {
    if (plan_.reads.flat_out) continue_flat_out(ok, &Traffic::read_one);
  };
  const uint32_t settled = owner_.settled_blocks();
  if (settled == 0) return next(false);
  owner_.read(read_choices_.zipf(settled, plan_.skew), {"load", due},
              [next](const Status& status) { next(status.ok()); });
}

void Traffic::schedule_turn(size_t turn) {
  if (turn == plan_.turns.size()) return;
  const Time due = backend_.time_at(plan_.turns[turn].at_s);
  backend_.at(due, [this, turn, due] {
    if (!is_on(due)) return;
    play(plan_.turns[turn], due);
    schedule_turn(turn + 1);
  });
}

// Whole blocks within the kept bytes stay. One that the turn cuts into is written again.
void Traffic::play(const Turn& turn, Time due) {
  const Reason reason{"load", due};
  const std::vector<uint32_t>& sizes = owner_.sizes();
  uint32_t whole = 0;
  uint64_t bytes = 0;
  while (whole < sizes.size() && bytes + sizes[whole] <= turn.kept_bytes) bytes += sizes[whole++];
  bool rewrite = whole < sizes.size() && bytes < turn.kept_bytes;
  if (whole + rewrite < sizes.size()) owner_.truncate(whole + rewrite, reason);
  while (bytes < turn.total_bytes) {
    const uint64_t size = std::min<uint64_t>(draw_block_bytes(), turn.total_bytes - bytes);
    if (std::exchange(rewrite, false)) {
      owner_.overwrite(whole, backend_.make_payload(size), reason);
    } else {
      owner_.append(backend_.make_payload(size), false, reason);
    }
    bytes += size;
  }
}

uint32_t Traffic::draw_block_bytes() {
  return write_choices_.log_uniform(plan_.min_block_bytes, plan_.max_block_bytes);
}

}  // namespace shardkeep::load
