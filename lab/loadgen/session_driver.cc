#include "session_driver.h"

#include <stdexcept>

namespace shardkeep::load {
namespace {

constexpr size_t kPreloadAppendsInFlight = 2;  // For each session.
constexpr std::chrono::milliseconds kRetryDelay{200};
constexpr std::chrono::milliseconds kDrainPollPeriod{2};

void throw_on_failure(const Status& status, const std::string& what) {
  if (!status) throw std::runtime_error("cannot " + what + ": " + status.error().message);
}

}  // namespace

void SessionDriver::preload(std::function<void()> done) {
  create([this, done](const Status& status) {
    throw_on_failure(status, "create " + plan_.name);
    fill(plan_.draw_preload(), done);
  });
}

void SessionDriver::fill(std::vector<uint32_t> sizes, std::function<void()> done) {
  const size_t pinned = plan_.pinned_blocks(sizes.size());
  append_next_ = [this, sizes = std::move(sizes), pinned, done] {
    const size_t index = owner().sizes().size();
    if (index == sizes.size()) {
      if (owner().idle()) done();
      return;
    }
    Payload block = backend_.make_payload(sizes[index]);
    owner().append(std::move(block), index < pinned, {"preload", backend_.now()},
                   [this](const Status& status) {
                     throw_on_failure(status, "preload " + plan_.name);
                     append_next_();
                   });
  };
  append_next_();
  for (size_t i = 1; i < kPreloadAppendsInFlight && !owner().idle(); ++i) append_next_();
}

void SessionDriver::adopt(std::unique_ptr<OwnedSession> session) {
  generations_.emplace_back(backend_, plan_, std::move(session), generation_);
}

void SessionDriver::start() { start_traffic(backend_.start); }

void SessionDriver::resume(Time due, bool read_all) {
  generation_ = plan_.generation_at(backend_.seconds_at(due));
  take_over([this, due, read_all](const Status& status) {
    if (stopped_) return;
    if (!status) return retry([this, due, read_all] { resume(due, read_all); });
    read_after_resume(due, read_all);
  });
}

// Both streams are opened before the append, which may move the critical window. That way each
// block is in exactly one of them.
void SessionDriver::read_after_resume(Time due, bool read_all) {
  const auto critical = owner().session().open_stream(Blocks::kCritical);
  const auto bulk = read_all ? owner().session().open_stream(Blocks::kBulk) : nullptr;
  const auto both_done = [this, due, waiting = std::make_shared<int>(2)](const auto&...) {
    if (--*waiting == 0) start_traffic(due);
  };
  critical([bulk, both_done] { bulk ? bulk(both_done) : both_done(); });
  Rng rng(plan_.seed, 5);
  Payload block =
      backend_.make_payload(rng.log_uniform(plan_.min_block_bytes, plan_.max_block_bytes));
  owner().append(std::move(block), plan_.critical_last == 0, {"resume", due}, both_done);
}

void SessionDriver::depose(bool zombie) {
  deposed_ = true;
  if (zombie) return;
  stopped_ = true;
  if (generations_.empty()) return;
  generations_.back().traffic.stop();
  owner().session().close();
}

bool SessionDriver::is_finished() const {
  return stopped_ || (deposed_ && (generations_.empty() || generations_.back().owner.fenced()));
}

const Owner* SessionDriver::current_owner() const {
  const bool is_open = !generations_.empty() && generations_.back().number == generation_;
  return is_open ? &generations_.back().owner : nullptr;
}

void SessionDriver::start_traffic(Time turns_from) {
  if (stopped_) return;
  generations_.back().traffic.start(std::max(backend_.start, backend_.now()), turns_from);
  if (generation_ < plan_.recreated_at_s.size()) {
    backend_.at(backend_.time_at(plan_.recreated_at_s[generation_]), [this] { end_generation(); });
  }
}

void SessionDriver::end_generation() {
  if (deposed_ || backend_.now() >= backend_.end) return;
  generations_.back().traffic.stop();
  if (!owner().idle()) {
    return backend_.at(backend_.now() + kDrainPollPeriod, [this] { end_generation(); });
  }
  backend_.remove(plan_.name_of(generation_), std::nullopt, [this] {
    owner().session().close();
    ++generation_;
    begin_generation();
  });
}

// A creation that failed may have taken effect, so the next attempt is to resume.
void SessionDriver::begin_generation() {
  if (deposed_) return;
  create([this](const Status& created) {
    if (created) return start_traffic(backend_.now());
    retry([this] {
      take_over([this](const Status& resumed) {
        resumed ? start_traffic(backend_.now()) : retry([this] { begin_generation(); });
      });
    });
  });
}

void SessionDriver::create(Done done) {
  // The previous owner may have created this generation just before we took over.
  const auto expected = generation_ > 0 ? std::optional(ErrorCode::kExists) : std::nullopt;
  backend_.create(plan_.name_of(generation_), plan_, expected, [=, this](auto session) {
    if (session) adopt(*std::move(session));
    if (expected && session.is(*expected) && !deposed_) return take_over(done);
    done(status_of(session));
  });
}

void SessionDriver::take_over(Done done) {
  // The previous owner may have died before it could create this generation, or delete the last.
  const auto expected = generation_ > 0 ? std::optional(ErrorCode::kNotFound) : std::nullopt;
  backend_.resume(plan_.name_of(generation_), plan_, expected, [=, this](auto session) {
    if (session) adopt(*std::move(session));
    if (!expected || !session.is(*expected) || deposed_) return done(status_of(session));
    backend_.remove(plan_.name_of(generation_ - 1), ErrorCode::kNotFound, [] {});
    create(done);
  });
}

void SessionDriver::retry(std::function<void()> attempt) {
  backend_.at(backend_.now() + kRetryDelay, [this, attempt] {
    if (!deposed_ && backend_.now() < backend_.end) attempt();
  });
}

}  // namespace shardkeep::load
