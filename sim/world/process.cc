#include "sim/world/process.h"

#include "base/check.h"
#include "sim/world/call.h"
#include "sim/world/world.h"

namespace shardkeep::sim {
namespace {

constexpr int64_t kMillion = 1'000'000;
__extension__ using Wide = __int128;

}  // namespace

Process::Process(World& world, Host& host, int64_t skew_ppm)
    : world_(world),
      host_(host),
      random_(world.random().next()),
      runtime_{*this, random_, world.counters(), world.buffers(), *this},
      epoch_(1s * (1 + random_.below(kMillion))),
      ticks_per_million_(kMillion + skew_ppm) {}

void Process::listen(Service& service) {
  check(host_.listener == nullptr, "one process listens on a host");
  host_.listener = this;
  service_for_ = [&service](const Host& /*caller*/) -> Service& { return service; };
}

void Process::pause() {
  ++pauses_;
  world_.scheduler().stop(timers_);
}

void Process::resume() {
  check(pauses_ > 0, "only a paused process is resumed");
  if (--pauses_ > 0 || !alive_) return;
  // Overdue timers fire before the replies that arrived during the pause are delivered, because
  // that order is the harder one to handle.
  world_.scheduler().restart(timers_);
  for (auto& work : std::exchange(after_pause_, {})) {
    world_.scheduler().post(world_.network().draw_delay(),
                            [this, work = std::move(work)] { when_running(work); });
  }
}

void Process::kill() {
  alive_ = false;
  world_.scheduler().stop(timers_);
  if (host_.listener == this) host_.listener = nullptr;
  after_pause_.clear();
  for (const auto& [number, call] : std::exchange(serving_, {})) call->lose_server();
}

void Process::when_running(std::function<void()> work) {
  if (is_running()) return work();
  if (alive_) after_pause_.push_back(std::move(work));
}

Time Process::now() const {
  return epoch_ + Duration(Wide{world_.now().count()} * ticks_per_million_ / kMillion);
}

Pending Process::after(Duration delay, std::function<void()> fire) {
  constexpr Duration kNever = 24h * 365 * 50;
  const Wide ticks = (now() - epoch_ + std::clamp(delay, Duration(0), kNever)).count();
  const Duration due((ticks * kMillion + ticks_per_million_ - 1) / ticks_per_million_);
  return world_.scheduler().at(due, std::move(fire), &timers_);
}

Pending Process::run(size_t bytes, std::function<void()> work, std::function<void()> done) {
  const bool has_workers = world_.defers_jobs() && epoch_.time_since_epoch() / 1s % 2 == 0;
  if (!has_workers) return inline_executor().run(bytes, std::move(work), std::move(done));
  return after(20us, [work = std::move(work), done = std::move(done)] {
    work();
    done();
  });
}

Pending Process::call(const Address& to, const wire::Request& request, CallBuffers buffers,
                      ReplyHandler on_reply) {
  ++host_.requests_sent;
  return Call::start(*this, to, request, buffers, std::move(on_reply));
}

Pending Process::call_node(const Address& to, NodeId node, ClusterId cluster,
                           const wire::Request& request, CallBuffers buffers,
                           ReplyHandler on_reply) {
  ++host_.requests_sent;
  return Call::start(*this, to, addressed(request, node, cluster), buffers, std::move(on_reply));
}

Time Process::last_arrival(const Address& from) const {
  const auto found = last_replies_.find(world_.network().find(from));
  return found == last_replies_.end() ? Time::min() : found->second;
}

}  // namespace shardkeep::sim
