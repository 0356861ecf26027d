#include "lab/fleet/traffic.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "lab/fleet/audit.h"

namespace shardkeep::fleet {
namespace {

constexpr Duration kBreather = 10ms;

}  // namespace

Traffic::Traffic(Client& client, const load::SessionPlan& plan, size_t life,
                 std::unique_ptr<Handle> handle)
    : client_(client),
      plan_(plan),
      writes_{{plan.seed + life, 1}, plan.bursts, &Traffic::write_burst},
      reads_{{plan.seed + life, 2}, plan.reads, &Traffic::read_one},
      write_choices_(plan.seed + life, 3),
      read_choices_(plan.seed + life, 4),
      handle_(std::move(handle)) {
  adopt_the_handles_view();
}

void Traffic::start(Time turns_from) {
  const auto seconds_at = [this](Time time) {
    return std::chrono::duration<double>(time - client_.cluster.start).count();
  };
  next_block_bytes_ = draw_block_bytes();
  for (Arrivals* arrivals : {&writes_, &reads_}) {
    follow_on(*arrivals, true);
    schedule(*arrivals, seconds_at(client_.now()));
  }
  schedule_turn(
      std::ranges::lower_bound(plan_.turns, seconds_at(turns_from), {}, &load::Turn::at_s) -
      plan_.turns.begin());
}

void Traffic::stop() { stopped_ = true; }

void Traffic::schedule(Arrivals& arrivals, double after_s) {
  if (arrivals.pace.per_s <= 0) return;
  const double due_s = after_s + arrivals.dice.poisson_gap_s(arrivals.pace.per_s);
  const Time due = client_.cluster.start + from_seconds(std::min(due_s, 1e9));
  arrivals.timer = client_.process.after(due - client_.now(), [this, &arrivals, due, due_s] {
    if (!is_on(due)) return;
    (this->*arrivals.action)(due);
    schedule(arrivals, due_s);
  });
}

void Traffic::follow_on(Arrivals& arrivals, bool ok) {
  if (!arrivals.pace.flat_out) return;
  arrivals.timer = client_.process.after(ok ? Duration{} : kBreather, [this, &arrivals] {
    if (is_on(client_.now())) (this->*arrivals.action)(client_.now());
  });
}

void Traffic::write_burst(Time due) {
  burst_in_flight_ += plan_.burst;
  for (uint32_t i = 0; i < plan_.burst; ++i) {
    write_one(due, [this](bool ok) {
      if (--burst_in_flight_ == 0) follow_on(writes_, ok);
    });
    next_block_bytes_ = draw_block_bytes();
  }
}

void Traffic::write_one(Time due, Done done) {
  const uint32_t blocks = sizes_.size();
  if (write_choices_.chance(plan_.truncate) && blocks >= 4) {
    truncate(blocks - 1 - write_choices_.below(blocks / 4), due);
  }
  std::optional<uint32_t> index;
  if (write_choices_.chance(plan_.overwrite) && settled_blocks() > 0) {
    index = write_choices_.zipf(settled_blocks(), plan_.skew);
  }
  write(index, next_block_bytes_, due, std::move(done));
}

void Traffic::read_one(Time due) {
  if (settled_blocks() == 0) return follow_on(reads_, false);
  const uint32_t index = read_choices_.zipf(settled_blocks(), plan_.skew);
  ++reads_in_flight_;
  handle_->read(
      index, std::nullopt, kTimeout,
      [this, index, call = begin("read", due, 0),
       truncations = truncations_begun_](const Result<Block>& block) {
        --reads_in_flight_;
        const size_t bytes = block ? block->data.size() : 0;
        client_.bytes_read += bytes;
        if (client_.now() <= client_.cluster.end) client_.bytes_read_in_time += bytes;
        if (block.is(ErrorCode::kLost)) note_lost(index);
        const bool overtaken = truncations != truncations_begun_ && block.is(ErrorCode::kNotFound);
        end(call, block, overtaken ? R"(,"expected":true)" : fmt::format(R"(,"bytes":{})", bytes));
        follow_on(reads_, block.ok());
      });
}

void Traffic::note_lost(uint32_t index) {
  if (!is_beyond_tolerance(client_.cluster, handle_->log(), index)) {
    client_.lost_within_tolerance[session()].insert(index);
  }
}

void Traffic::schedule_turn(size_t turn) {
  if (turn == plan_.turns.size()) return;
  const Time due = client_.cluster.start + from_seconds(plan_.turns[turn].at_s);
  turn_ = client_.process.after(due - client_.now(), [this, turn, due] {
    if (!is_on(due)) return;
    play(plan_.turns[turn], due);
    schedule_turn(turn + 1);
  });
}

void Traffic::play(const load::Turn& turn, Time due) {
  uint32_t whole = 0;
  uint64_t bytes = 0;
  while (whole < sizes_.size() && bytes + sizes_[whole] <= turn.kept_bytes)
    bytes += sizes_[whole++];
  bool rewrite = whole < sizes_.size() && bytes < turn.kept_bytes;
  if (whole + rewrite < sizes_.size()) truncate(whole + rewrite, due);
  while (bytes < turn.total_bytes) {
    const uint64_t size = std::min<uint64_t>(draw_block_bytes(), turn.total_bytes - bytes);
    write(std::exchange(rewrite, false) ? std::optional(whole) : std::nullopt, size, due, nullptr);
    bytes += size;
  }
}

void Traffic::append_after_resume(Time due, Done done) {
  const uint32_t bytes =
      load::Dice(plan_.seed, 5).log_uniform(plan_.min_block_bytes, plan_.max_block_bytes);
  Call call{"append", due, bytes};
  record(call, "resume");
  sizes_.push_back(bytes);
  live_bytes_ += bytes;
  submit({.data = client_.process.runtime().buffers.take(bytes).span,
          .critical = plan_.critical_last == 0 ? std::optional(true) : std::nullopt},
         call, std::move(done));
}

void Traffic::write(std::optional<uint32_t> index, uint32_t bytes, Time due, Done done) {
  live_bytes_ += bytes;
  live_bytes_ -= std::exchange(index ? sizes_.at(*index) : sizes_.emplace_back(), bytes);
  submit({.kind = index ? Change::Kind::kOverwrite : Change::Kind::kAppend,
          .index = index.value_or(0),
          .data = client_.process.runtime().buffers.take(bytes).span},
         begin(index ? "write" : "append", due, bytes), std::move(done));
}

void Traffic::truncate(uint32_t blocks, Time due) {
  for (; sizes_.size() > blocks; sizes_.pop_back()) live_bytes_ -= sizes_.back();
  ++truncations_begun_;
  submit({.kind = Change::Kind::kTruncate, .index = blocks}, begin("truncate", due, 0),
         [this, entry = truncations_in_flight_.insert(blocks)](bool) {
           truncations_in_flight_.erase(entry);
         });
}

void Traffic::submit(Change change, Call call, Done done) {
  ++writes_in_flight_;
  handle_->change(std::move(change), kTimeout, [this, call, done](const Result<uint32_t>& index) {
    if (index && client_.now() <= client_.cluster.end) client_.bytes_appended_in_time += call.bytes;
    end(call, index, "");
    plan_is_off_ |= !index;
    const bool differs = plan_is_off_ || sizes_.size() != handle_->log().table().size();
    if (--writes_in_flight_ == 0 && differs) adopt_the_handles_view();
    if (done) done(index.ok());
  });
}

Traffic::Call Traffic::begin(const char* kind, Time due, size_t bytes) {
  Call call{kind, due, bytes};
  if (mix(plan_.seed, to_ns(due)) % client_.cluster.calls_per_sample == 0) record(call, "load");
  return call;
}

void Traffic::record(Call& call, const char* purpose) {
  call.id = client_.history.call(
      client_.now(), call.kind, session(),
      fmt::format(R"(,"for":"{}","due":{},"bytes":{})", purpose, to_ns(call.due), call.bytes));
}

template <typename T>
void Traffic::end(Call call, const Result<T>& result, std::string keys) {
  if (result.is(ErrorCode::kFenced)) stop();
  if (call.id == 0 && !result) record(call, "unsampled");
  if (call.id != 0) client_.history.answer(client_.now(), call.id, keys + History::keys_of(result));
}

void Traffic::adopt_the_handles_view() {
  const Table& table = handle_->log().table();
  sizes_.resize(table.size());
  live_bytes_ = 0;
  for (uint32_t i = 0; i < table.size(); ++i) live_bytes_ += sizes_[i] = table.info(i).size;
  plan_is_off_ = false;
}

uint32_t Traffic::settled_blocks() const {
  const uint32_t blocks = std::min<size_t>(handle_->log().table().size(), sizes_.size());
  return truncations_in_flight_.empty() ? blocks
                                        : std::min(blocks, *truncations_in_flight_.begin());
}

uint32_t Traffic::draw_block_bytes() {
  return write_choices_.log_uniform(plan_.min_block_bytes, plan_.max_block_bytes);
}

}  // namespace shardkeep::fleet
