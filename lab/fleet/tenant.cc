#include "lab/fleet/tenant.h"

#include <fmt/format.h>

#include "base/check.h"
#include "session/sessions.h"

namespace shardkeep::fleet {
namespace {

constexpr Duration kRetryGap = 200ms;
constexpr Duration kDrainGap = 2ms;

std::string describe(const Table& table) {
  uint64_t bytes = 0;
  uint64_t critical_bytes = 0;
  for (uint32_t index = 0; index < table.size(); ++index) {
    const BlockInfo block = table.info(index);
    bytes += block.size;
    critical_bytes += block.critical ? block.size : 0;
  }
  return fmt::format(R"(,"bytes":{},"critical_bytes":{})", bytes, critical_bytes);
}

std::string expected(bool is) { return is ? R"(,"expected":true)" : ""; }

}  // namespace

// It claims the session for the owner that the marks name already, so this counts as no resume.
void Tenant::take_up(std::function<void(const wire::SessionView&)> done) {
  const auto on_open = [this, done](const Status& status) {
    if (!status) check(false, "cannot open a preloaded session: " + status.error().message);
    traffic_ = std::make_unique<Traffic>(client_, plan_, life_, std::move(opening_));
    done(traffic_->handle().log().view());
    // The steward overhears this, and so takes the session for one that is in use.
    const Change nothing{Change::Kind::kTruncate, traffic_->handle().log().table().size()};
    traffic_->handle().change(nothing, kTimeout, [](const auto&) {});
  };
  Context& context = *client_.context;
  step_ = context.directory.lookup(plan_.name, Freshness::kMaybeStale, [=, this](auto view) {
    const HandleId owner{open_extent(view->manifest()).mark().owner()};
    opening_ = std::make_unique<Handle>(*client_.context);
    step_ = opening_->start(*std::move(view), {Intent::Kind::kClaim, owner}, on_open);
  });
}

void Tenant::resume(Time due, bool read_all) {
  life_ = plan_.life_at(std::chrono::duration<double>(due - client_.cluster.start).count());
  take_over([=, this](bool ok) {
    ok ? warm_up(due, read_all) : retry([=, this] { resume(due, read_all); });
  });
}

void Tenant::warm_up(Time due, bool read_all) {
  const Streamed critical = open_stream(Blocks::kCritical);
  const auto bulk = read_all ? std::optional(open_stream(Blocks::kBulk)) : std::nullopt;
  const auto both_done = [this, due, waiting = std::make_shared<int>(2)](auto...) {
    if (--*waiting == 0) carry_on(due);
  };
  drain(critical, [=, this] { bulk ? drain(*bulk, both_done) : both_done(); });
  traffic_->append_after_resume(due, both_done);
}

Tenant::Streamed Tenant::open_stream(Blocks which) {
  const char* keys = which == Blocks::kCritical ? R"(,"which":"critical")" : R"(,"which":"bulk")";
  return {traffic_->handle().open_stream(which, {.skip_lost = true}), begin("stream", keys)};
}

void Tenant::drain(Streamed streamed, std::function<void()> done) {
  traffic_->handle().next(streamed.stream, kTimeout, [=, this](Result<std::optional<Block>> next) {
    if (!next || !*next) {
      end(streamed.call, next);
      traffic_->handle().close_stream(streamed.stream);
      return done();
    }
    const Block& block = **next;
    if (block.lost) {
      client_.history.lost_block(client_.now(), streamed.call, block.info.index);
      traffic_->note_lost(block.info.index);
    }
    client_.bytes_read += block.data.size();
    if (client_.now() <= client_.cluster.end) client_.bytes_read_in_time += block.data.size();
    drain(streamed, done);
  });
}

void Tenant::carry_on(Time turns_from) {
  traffic_->start(turns_from);
  if (life_ == plan_.rebirths_s.size()) return;
  const Time death = client_.cluster.start + from_seconds(plan_.rebirths_s[life_]);
  step_ = client_.process.after(death - client_.now(), [this] { end_life(); });
}

void Tenant::end_life() {
  if (deposed_ || client_.now() >= client_.cluster.end) return;
  traffic_->stop();
  if (!traffic_->is_idle()) {
    step_ = client_.process.after(kDrainGap, [this] { end_life(); });
    return;
  }
  step_ = delete_session(*client_.context, plan_.name_in_life(life_), false, kTimeout,
                         [this, call = begin("delete")](const Status& status) {
                           end(call, status);
                           traffic_ = nullptr;
                           ++life_;
                           begin_life();
                         });
}

void Tenant::begin_life() {
  if (deposed_) return;
  create([this](bool ok) { ok ? carry_on(client_.now()) : retry([this] { begin_life(); }); });
}

void Tenant::create(Then then) {
  const CreateOptions options{plan_.critical_first, plan_.critical_last};
  const auto on_created = [this, then, call = begin("create")](auto handle) {
    const bool raced = handle.is(ErrorCode::kExists);
    end(call, handle, expected(raced));
    if (handle) traffic_ = std::make_unique<Traffic>(client_, plan_, life_, *std::move(handle));
    raced && !deposed_ ? take_over(then) : then(handle.ok());
  };
  step_ =
      create_session(*client_.context, plan_.name_in_life(life_), options, kTimeout, on_created);
}

void Tenant::take_over(Then then) {
  const auto on_resumed = [this, then, call = begin("resume")](auto handle) {
    // The last owner may have died before it could begin this life.
    const bool unborn = life_ > 0 && handle.is(ErrorCode::kNotFound);
    end(call, handle, handle ? describe((*handle)->log().table()) : expected(unborn));
    if (handle) traffic_ = std::make_unique<Traffic>(client_, plan_, life_, *std::move(handle));
    unborn && !deposed_ ? create(then) : then(handle.ok());
  };
  step_ = resume_session(*client_.context, plan_.name_in_life(life_), kTimeout, on_resumed);
}

void Tenant::retry(std::function<void()> attempt) {
  step_ = client_.process.after(kRetryGap, [this, attempt] {
    if (!deposed_ && client_.now() < client_.cluster.end) attempt();
  });
}

uint64_t Tenant::begin(const char* kind, std::string_view keys) {
  ++calls_;
  return client_.history.call(client_.now(), kind, plan_.name_in_life(life_), keys);
}

template <typename T>
void Tenant::end(uint64_t call, const Result<T>& result, const std::string& keys) {
  --calls_;
  client_.history.answer(client_.now(), call, keys + History::keys_of(result));
}

}  // namespace shardkeep::fleet
