#include "tenant.h"

#include <stdexcept>

#include "streamer.h"

namespace shardkeep::load {
namespace {

constexpr size_t kPreloadWindow = 2;  // Appends in flight for each session.
constexpr std::chrono::milliseconds kRetryGap{200};
constexpr std::chrono::milliseconds kDrainGap{2};

}  // namespace

void Tenant::preload(std::function<void()> done) {
  create([this, done](bool ok) {
    if (!ok) throw std::runtime_error("cannot create " + plan_.name + ": " + context_.last_error);
    fill_up(plan_.draw_preload(), done);
  });
}

void Tenant::fill_up(std::vector<uint32_t> sizes, std::function<void()> done) {
  const size_t pinned = plan_.pinned_blocks(sizes.size());
  append_next_ = [this, sizes = std::move(sizes), pinned, done] {
    const size_t index = owner().sizes().size();
    if (index == sizes.size()) {
      if (owner().idle()) done();
      return;
    }
    owner().append(
        make_fresh(context_, sizes[index]), index < pinned, {"preload", Clock::now()},
        [this](bool ok) {
          if (ok) return append_next_();
          throw std::runtime_error("cannot preload " + plan_.name + ": " + context_.last_error);
        });
  };
  append_next_();
  for (size_t i = 1; i < kPreloadWindow && !owner().idle(); ++i) append_next_();
}

void Tenant::start() { carry_on(context_.start); }

void Tenant::resume(Time due, bool read_all) {
  life_ = plan_.life_at(context_.seconds_at(due));
  take_over([this, due, read_all](bool ok) {
    if (stopped_) return;
    if (!ok) return retry([this, due, read_all] { resume(due, read_all); });
    warm_up(due, read_all);
  });
}

// Both streams are made before the append, which may move the critical window: that way each block
// is in exactly one of them.
void Tenant::warm_up(Time due, bool read_all) {
  const Handle& handle = owner().handle();
  auto critical = std::make_shared<Streamer>(context_, handle, Blocks::kCritical, true);
  auto bulk =
      read_all ? std::make_shared<Streamer>(context_, handle, Blocks::kBulk, false) : nullptr;
  auto both_done = [this, due, waiting = std::make_shared<int>(2)](auto) {
    if (--*waiting == 0) carry_on(due);
  };
  critical->run([bulk, both_done](Time time) { bulk ? bulk->run(both_done) : both_done(time); });
  Dice dice(plan_.seed, 5);
  Fresh block =
      make_fresh(context_, dice.log_uniform(plan_.min_block_bytes, plan_.max_block_bytes));
  owner().append(std::move(block), plan_.critical_last == 0, {"resume", due}, both_done);
}

void Tenant::depose(bool zombie) {
  deposed_ = true;
  if (zombie) return;
  stopped_ = true;
  if (lives_.empty()) return;
  lives_.back().traffic.stop();
  owner().close();
}

bool Tenant::has_left() const {
  return stopped_ || (deposed_ && (lives_.empty() || lives_.back().owner.fenced()));
}

void Tenant::carry_on(Time turns_from) {
  if (stopped_) return;
  lives_.back().traffic.start(std::max(context_.start, Clock::now()), turns_from);
  if (life_ < plan_.rebirths_s.size()) {
    context_.at(context_.time_at(plan_.rebirths_s[life_]), [this] { end_life(); });
  }
}

void Tenant::end_life() {
  if (deposed_ || Clock::now() >= context_.end) return;
  lives_.back().traffic.stop();
  if (!owner().idle()) return context_.at(Clock::now() + kDrainGap, [this] { end_life(); });
  remove(life_, [this] {
    owner().close();
    ++life_;
    begin_life();
  });
}

void Tenant::begin_life() {
  if (deposed_) return;
  create([this](bool ok) {
    if (ok) return carry_on(Clock::now());
    retry([this] {
      take_over([this](bool ok) { ok ? carry_on(Clock::now()) : retry([this] { begin_life(); }); });
    });
  });
}

void Tenant::create(Then then) {
  const std::string name = plan_.name_in_life(life_);
  const CallId call = context_.history.call("create", {{"session", name},
                                                       {"critical_first", plan_.critical_first},
                                                       {"critical_last", plan_.critical_last}});
  context_.client->create_async(
      name, {.critical_first = plan_.critical_first, .critical_last = plan_.critical_last},
      context_.on_answer<Session>([this, call, then](Result<Session> session, Time time) {
        // The owner that we took over from may have got there first.
        const bool raced = life_ > 0 && session.is(ErrorCode::kExists);
        context_.record(call, session, time, {{"expected", raced}});
        if (session) lives_.emplace_back(context_, plan_, Handle{*session, call}, life_);
        if (raced && !deposed_) return take_over(then);
        then(session.ok());
      }));
}

void Tenant::take_over(Then then) {
  const std::string name = plan_.name_in_life(life_);
  const CallId call = context_.history.call("resume", {{"session", name}});
  context_.client->resume_async(
      name, {}, context_.on_answer<Session>([this, call, then](Result<Session> session, Time time) {
        // The last owner may have died before it could begin this life.
        const bool unborn = life_ > 0 && session.is(ErrorCode::kNotFound);
        boost::json::object keys{{"expected", unborn}};
        if (session) {
          lives_.emplace_back(context_, plan_, Handle{*session, call}, life_);
          keys = describe(*session);
        }
        context_.record(call, session, time, std::move(keys));
        if (!unborn || deposed_) return then(session.ok());
        remove(life_ - 1, [] {});
        create(then);
      }));
}

void Tenant::remove(size_t life, std::function<void()> then) {
  const std::string name = plan_.name_in_life(life);
  const CallId call = context_.history.call("delete", {{"session", name}});
  context_.client->remove_async(
      name, {}, context_.on_answer<Ok>([this, call, life, then](Status status, Time time) {
        context_.record(call, status, time,
                        {{"expected", life < life_ && status.is(ErrorCode::kNotFound)}});
        then();
      }));
}

void Tenant::retry(std::function<void()> attempt) {
  context_.at(Clock::now() + kRetryGap, [this, attempt] {
    if (!deposed_ && Clock::now() < context_.end) attempt();
  });
}

}  // namespace shardkeep::load
